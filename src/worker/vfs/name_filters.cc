#include "worker/vfs/name_filters.h"

#include <absl/hash/hash.h>

#include <algorithm>

#include "worker/inode/tree_view.h"

namespace zenith {
namespace {

// With more names, over 3% of the absent ones would share a hash with one of them.
constexpr uint64_t kMaxNameCount = 2048;
constexpr uint64_t kFilterOverheadBytes = 192;

uint16_t HashName(std::string_view name) { return static_cast<uint16_t>(absl::HashOf(name)); }

// The key of a directory may cover only the number of its revision.
NodeKey GetFilterKey(const Node& node) {
  return {node.key[0], node.key[1] ^ node.revision.root.hash.GetPrefix()};
}

}  // namespace

void NameFilters::AddDirectory(const Node& node, const Entry& directory, const TreeReader& reader) {
  // The root and the reserved directories have names that no catalog holds.
  if (node.is_live() || node.path.empty() || IsReservedPath(node.path) ||
      directory.listing->name_count() > kMaxNameCount) {
    return;
  }
  std::vector<uint16_t> hashes;
  hashes.reserve(directory.listing->name_count());
  const Status status = reader.ListDirectory(directory, 0, [&](const Entry& entry) {
    hashes.push_back(HashName(entry.name));
    return true;
  });
  if (!status.ok()) return;
  std::ranges::sort(hashes);
  const uint64_t cost_bytes = kFilterOverheadBytes + hashes.size() * sizeof(uint16_t);
  hashes_.Insert(GetFilterKey(node),
                 std::make_shared<const std::vector<uint16_t>>(std::move(hashes)), cost_bytes);
}

bool NameFilters::IsKnownAbsent(const Node& node, std::string_view name) const {
  if (node.is_live()) return false;
  const auto hashes = hashes_.Find(GetFilterKey(node));
  return hashes && !std::ranges::binary_search(**hashes, HashName(name));
}

}  // namespace zenith
