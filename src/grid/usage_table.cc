#include "grid/usage_table.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>
#include <utility>

#include "trace/path_lookup.h"

namespace zenith {
namespace {

constexpr std::string_view kWholeTreeKey = "/";

bool IsStandardDirectoryName(std::string_view name) {
  constexpr auto kNames = std::to_array<std::string_view>(
      {"bin", "etc", "include", "lib", "lib64", "libexec", "sbin", "share", "usr"});
  return std::ranges::count(kNames, name) > 0;
}

size_t GetDepth(std::string_view key) {
  return std::ranges::count(key, '/') + (key.ends_with('/') ? 0 : 1);
}

std::string_view GetTopName(std::string_view key) { return key.substr(0, key.find('/')); }

// `key` has at least two names.
std::string_view GetParentKey(std::string_view key) {
  return key.substr(0, key.rfind('/', key.size() - 2) + 1);
}

void KeepLaterUse(UsageTable::UseMap& uses, std::string_view key, const LastUse& use) {
  const auto position = uses.lower_bound(key);
  if (position == uses.end() || position->first != key) {
    uses.emplace_hint(position, key, use);
  } else if (position->second.unix_seconds < use.unix_seconds) {
    position->second = use;
  }
}

}  // namespace

std::string_view GetUsageKey(std::string_view file_path) {
  size_t begin = 0;
  for (size_t depth = 1;; ++depth) {
    const size_t slash = file_path.find('/', begin);
    if (slash == std::string_view::npos) return GetDirectoryPath(file_path);
    if (slash >= kMaxUsageKeyBytes) return file_path.substr(0, begin);
    const std::string_view name = file_path.substr(begin, slash - begin);
    begin = slash + 1;
    if (depth == kMaxUsageKeyDepth || (depth > 1 && IsStandardDirectoryName(name)))
      return file_path.substr(0, begin);
  }
}

bool IsValidUsageKey(std::string_view key) {
  return key == kWholeTreeKey ||
         (key.size() <= kMaxUsageKeyBytes && GetDepth(key) <= kMaxUsageKeyDepth &&
          !key.starts_with('/') && key.find("//") == std::string_view::npos);
}

void UsageTable::RecordUse(std::string_view key, const LastUse& use) {
  KeepLaterUse(uses_, key, use);
  if (uses_.size() <= max_key_count_) return;
  while (uses_.size() > std::max<size_t>(1, max_key_count_ * 3 / 4)) MergeDeepestKeys();
}

// Only the top-level directories with the most keys lose a level, so that many nightly builds do
// not cost the other releases their precision.
void UsageTable::MergeDeepestKeys() {
  struct Subtree {
    size_t key_count = 0;
    size_t depth = 0;
  };
  const UseMap uses = std::exchange(uses_, {});
  absl::flat_hash_map<std::string_view, Subtree> subtrees;
  size_t max_count = 0;
  for (const auto& [key, use] : uses) {
    Subtree& subtree = subtrees[GetTopName(key)];
    max_count = std::max(max_count, ++subtree.key_count);
    subtree.depth = std::max(subtree.depth, GetDepth(key));
  }
  for (const auto& [key, use] : uses) {
    const Subtree& subtree = subtrees[GetTopName(key)];
    const bool is_merged =
        2 * subtree.key_count > max_count && subtree.depth > 1 && GetDepth(key) == subtree.depth;
    // A top-level directory has two keys of its own.
    if (max_count <= 2) {
      KeepLaterUse(uses_, kWholeTreeKey, use);
    } else {
      KeepLaterUse(uses_, is_merged ? GetParentKey(key) : std::string_view(key), use);
    }
  }
}

UsageTable::UseMap UsageTable::TakeUses(size_t max_count) {
  UseMap taken;
  while (!uses_.empty() && taken.size() < max_count) taken.insert(uses_.extract(uses_.begin()));
  return taken;
}

const LastUse* UsageTable::FindLastUse(std::string_view directory_path) const {
  const LastUse* last = nullptr;
  const auto consider = [&](UseMap::const_iterator item) {
    if (item != uses_.end() && (last == nullptr || item->second.unix_seconds > last->unix_seconds))
      last = &item->second;
  };
  consider(uses_.find(directory_path));
  for (std::string_view path = directory_path; !path.empty();) {
    path = GetDirectoryPath(path);
    consider(uses_.find(std::string(path) + '/'));
  }
  const std::string prefix = directory_path.empty() ? "" : std::string(directory_path) + '/';
  for (auto item = uses_.lower_bound(prefix); item != uses_.end(); ++item) {
    if (!item->first.starts_with(prefix)) break;
    consider(item);
  }
  return last;
}

}  // namespace zenith
