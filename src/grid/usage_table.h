// Which directories jobs have read, and when. Workers, proxies and the origin each keep a table.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

namespace zenith {

// A usage key is a directory's path from the root, without a leading slash, and stands for the
// files directly in it. With a trailing slash it stands for some file at any depth below it.
inline constexpr size_t kMaxUsageKeyBytes = 512;
inline constexpr size_t kMaxUsageKeyDepth = 16;

// Returns a prefix of `file_path`. It ends at a directory such as "lib", which is inside a release.
std::string_view GetUsageKey(std::string_view file_path);
bool IsValidUsageKey(std::string_view key);

struct LastUse {
  int64_t unix_seconds = 0;
  std::string site_name;  // Only at the origin.

  friend bool operator==(const LastUse&, const LastUse&) = default;
};

// Beyond `max_key_count` it merges keys into their ancestors. So it may report a use that did not
// happen, but never loses one. Not thread-safe.
class UsageTable {
 public:
  using UseMap = std::map<std::string, LastUse, std::less<>>;

  explicit UsageTable(size_t max_key_count) : max_key_count_(max_key_count) {}

  // Keeps the later of `use` and the recorded one. `key` must be valid.
  void RecordUse(std::string_view key, const LastUse& use);
  // Removes and returns up to `max_count` keys.
  UseMap TakeUses(size_t max_count);

  // Returns the last use that may have been in or below `directory_path`, or null.
  const LastUse* FindLastUse(std::string_view directory_path) const;

  const UseMap& uses() const { return uses_; }

 private:
  void MergeDeepestKeys();

  size_t max_key_count_;
  UseMap uses_;
};

}  // namespace zenith
