// Finds the ranges that new content has in common with its predecessor.
#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

namespace zenith {

// `length` bytes at `offset` in the content equal those at `base_offset` in the base.
struct Match {
  uint64_t offset = 0;
  uint64_t base_offset = 0;
  uint64_t length = 0;

  friend bool operator==(const Match&, const Match&) = default;
};

// Time is linear in the sizes, and memory at most a quarter of the base. Not thread-safe.
class MatchFinder {
 public:
  // A shorter match would cost about as many catalog bytes as it saves. See journal/deltas.md.
  static constexpr uint64_t kMinMatchBytes = 256;

  // `base` must outlive the finder, and be smaller than 1 GiB.
  explicit MatchFinder(std::string_view base) : base_(base) {}

  // Returns disjoint matches in ascending order. Among equal ranges of the base, it prefers the one
  // that continues the previous match or, at first, a match of offset 0 at `expected_base_offset`.
  std::vector<Match> FindMatches(std::string_view content, uint64_t expected_base_offset);

 private:
  // Returns the offset of a window of the base that probably equals `window`, or the base's size.
  uint64_t LookUpWindow(const char* window);

  const std::string_view base_;
  std::vector<uint32_t> slots_;  // Built by the first lookup.
};

}  // namespace zenith
