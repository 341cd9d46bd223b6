#include "catalog/outer_links.h"

#include <map>
#include <tuple>

#include "catalog/tree_diff.h"
#include "catalog/tree_editor.h"

namespace zenith {

// NOLINTNEXTLINE(misc-no-recursion): bounded by kMaxPathDepth.
StatusOr<uint64_t> AnchorScanner::ScanEntry(const Entry& entry, size_t depth) {
  if (const auto& link = entry.GetMetadata().hard_link) return uint64_t{link->anchor_distance} + 1;
  if (!entry.is_directory()) return 0;
  if (depth > kMaxPathDepth)
    return InvalidArgumentError("a directory is more than {} levels deep", kMaxPathDepth);
  ZENITH_ASSIGN_OR_RETURN(const uint64_t height, ScanListing(*entry.listing, depth));
  return height == 0 ? 0 : height - 1;
}

// NOLINTNEXTLINE(misc-no-recursion): bounded by kMaxPathDepth.
StatusOr<uint64_t> AnchorScanner::ScanListing(const Listing& listing, size_t depth) {
  uint64_t max_height = 0;
  for (const Entry& entry : listing.entries()) {
    ZENITH_ASSIGN_OR_RETURN(const uint64_t height, ScanEntry(entry, depth + 1));
    max_height = std::max(max_height, height);
  }
  for (const Shard& shard : listing.shards()) {
    if (!heights_by_catalog_.contains(shard.catalog)) {
      ZENITH_ASSIGN_OR_RETURN(const ListingPtr part, reader_.LoadShard(shard));
      ZENITH_ASSIGN_OR_RETURN(const uint64_t height, ScanListing(*part, depth));
      heights_by_catalog_[shard.catalog] = height;
    }
    max_height = std::max(max_height, heights_by_catalog_[shard.catalog]);
  }
  return max_height;
}

StatusOr<Entry> DetachOuterLinks(const TreeReader& reader, const ObjectWriter& writer,
                                 const Entry& entry) {
  if (!entry.is_directory()) {
    Entry file = entry;
    file.SetHardLink(std::nullopt);
    return file;
  }
  // By the anchor's height above `entry`, the link's ID and the content.
  std::map<std::tuple<uint64_t, uint64_t, Hash>, std::vector<std::pair<TreePath, Entry>>> files;
  AnchorScanner scanner(reader);
  const auto visit = [&](const TreePath& path, const Entry*, const Entry* child) -> StatusOr<bool> {
    ZENITH_ASSIGN_OR_RETURN(const uint64_t height, scanner.GetAnchorHeight(*child));
    if (height <= path.size()) return false;
    if (const auto& link = child->GetMetadata().hard_link)
      files[{height - path.size(), link->id, child->content_hash}].emplace_back(path, *child);
    return true;
  };
  ZENITH_RETURN_IF_ERROR(DiffTrees(reader, nullptr, &entry, visit));
  TreeEditor editor(reader, writer, /*edit_time=*/std::nullopt);
  Entry result = entry;
  EditBatch batch;
  for (auto& [key, names] : files) {
    for (auto& [path, file] : names) {
      const HardLink link = {static_cast<uint32_t>(path.size() - 1),
                             static_cast<uint32_t>(names.size()),
                             MixBits(std::get<1>(key) + std::get<0>(key))};
      file.SetHardLink(names.size() > 1 ? std::optional(link) : std::nullopt);
      if (batch.CanAdd(path)) {
        batch.AddEdit(path, std::move(file));
      } else {
        ZENITH_ASSIGN_OR_RETURN(result, editor.Put(result, path, file));
      }
    }
  }
  return editor.ApplyBatch(result, batch);
}

}  // namespace zenith
