#include "origin/purge/tree_rewriter.h"

#include <algorithm>
#include <tuple>

#include "format/catalog_codec.h"
#include "format/references.h"
#include "origin/purge/purge_messages.h"

namespace zenith {

TreeRewriter::TreeRewriter(const TreeReader& reader, const ObjectWriter& writer,
                           const std::set<Hash>& content_hashes,
                           const SharedBytesByContent& shared_bytes)
    : reader_(reader),
      writer_(writer),
      content_hashes_(content_hashes),
      shared_bytes_(shared_bytes) {}

void TreeRewriter::SetRelocations(const PurgedPacks& packs) {
  new_blocks_.clear();
  for (const auto& [pack, relocations] : packs) {
    for (const auto& [old_block, extent] : relocations) {
      new_blocks_[old_block] = extent.block.value_or(old_block);
    }
  }
}

// Catalogs may be nested too deeply for recursion, so this keeps its own stack.
StatusOr<TreeRewriter::Result> TreeRewriter::RewriteCatalog(const ObjectRef& root) {
  // The listing is null until the catalog's children are on the stack.
  std::vector<std::pair<ObjectRef, ListingPtr>> stack = {{root, nullptr}};
  while (!stack.empty()) {
    const auto [catalog, loaded_listing] = stack.back();
    if (results_.contains(catalog)) {
      stack.pop_back();
    } else if (loaded_listing != nullptr) {
      ZENITH_RETURN_IF_ERROR(AddResult(catalog, loaded_listing));
    } else {
      ZENITH_ASSIGN_OR_RETURN(stack.back().second, reader_.LoadCatalog(catalog));
      for (const Reference& child : ListReferences(*stack.back().second)) {
        if (child.kind == ObjectKind::kCatalog) stack.emplace_back(child.object, nullptr);
      }
    }
  }
  return results_.at(root);
}

Status TreeRewriter::AddResult(const ObjectRef& catalog, const ListingPtr& old_listing) {
  Result result;
  ZENITH_ASSIGN_OR_RETURN(const ListingPtr listing, RewriteListing(old_listing, result));
  ObjectRef new_catalog = catalog;
  if (listing != old_listing) replaced_objects_.insert(catalog);
  if (listing->name_count() > 0) {
    if (listing != old_listing) {
      ZENITH_ASSIGN_OR_RETURN(new_catalog, WriteObject(writer_, EncodeCatalog(*listing)));
    }
    result.shard = MakeShard(new_catalog, *listing);
  }
  results_[catalog] = std::move(result);
  return OkStatus();
}

Status TreeRewriter::CollectPaths(const ObjectRef& root, SharingPaths& sharing_paths) {
  // Each element is a directory's path, and one of its catalogs or else its inline listing.
  std::vector<std::tuple<std::string, ObjectRef, ListingPtr>> stack = {{"", root, nullptr}};
  while (!stack.empty()) {
    auto [path, catalog, listing] = std::move(stack.back());
    stack.pop_back();
    if (listing == nullptr) {
      const Result& result = results_.at(catalog);
      const bool can_add_path =
          (result.has_removed_file && removed_paths_.size() < kMaxReportedPathCount) ||
          (result.max_shared_bytes && sharing_paths.CanChange(*result.max_shared_bytes));
      if (!can_add_path || !collected_catalogs_.emplace(catalog.hash, ComputeHash(path)).second)
        continue;
      ZENITH_ASSIGN_OR_RETURN(listing, reader_.LoadCatalog(catalog));
    }
    const size_t first_child = stack.size();
    for (const Shard& shard : listing->shards()) stack.emplace_back(path, shard.catalog, nullptr);
    for (const Entry& entry : listing->entries()) {
      if (entry.is_directory())
        stack.emplace_back(path + "/" + entry.name, ObjectRef(), entry.listing);
      if (!entry.is_file()) continue;
      if (content_hashes_.contains(entry.content_hash)) {
        if (removed_paths_.size() < kMaxReportedPathCount)
          removed_paths_.insert(path + "/" + entry.name);
      } else if (const auto shared = shared_bytes_.find(entry.content_hash);
                 shared != shared_bytes_.end()) {
        sharing_paths.AddPath(path + "/" + entry.name, shared->second);
      }
    }
    std::reverse(stack.begin() + static_cast<ptrdiff_t>(first_child), stack.end());
  }
  return OkStatus();
}

absl::flat_hash_set<ObjectRef> TreeRewriter::ListUnchangedCatalogs() const {
  absl::flat_hash_set<ObjectRef> catalogs;
  for (const auto& [catalog, result] : results_) {
    if (!replaced_objects_.contains(catalog)) catalogs.insert(catalog);
  }
  return catalogs;
}

// Returns `listing` itself if nothing in it changes.
StatusOr<ListingPtr> TreeRewriter::RewriteListing(const ListingPtr& listing, Result& result) {
  std::vector<Shard> shards;
  for (const Shard& shard : listing->shards()) {
    const Result& child = results_.at(shard.catalog);
    if (child.shard) shards.push_back(*child.shard);
    result.has_removed_file |= child.has_removed_file;
    result.max_shared_bytes = std::max(result.max_shared_bytes, child.max_shared_bytes);
  }
  std::vector<Entry> entries;
  for (Entry entry : listing->entries()) {
    if (entry.is_file() && content_hashes_.contains(entry.content_hash)) {
      for (const ExtentPageRef& page : entry.extent_pages) replaced_objects_.insert(page.object);
      result.has_removed_file = true;
      continue;
    }
    if (entry.is_file() && shared_bytes_.contains(entry.content_hash)) {
      result.max_shared_bytes = std::max<std::optional<uint64_t>>(
          result.max_shared_bytes, shared_bytes_.at(entry.content_hash));
    }
    if (entry.is_directory()) {
      ZENITH_ASSIGN_OR_RETURN(entry.listing, RewriteListing(entry.listing, result));
    }
    ZENITH_RETURN_IF_ERROR(RewriteFile(entry));
    entries.push_back(std::move(entry));
  }
  if (shards == listing->shards() && entries == listing->entries()) return listing;
  return shards.empty() ? Listing::FromEntries(std::move(entries))
                        : Listing::FromShards(std::move(shards));
}

Status TreeRewriter::RewriteFile(Entry& file) {
  RelocateExtents(file.extents);
  for (ExtentPageRef& page : file.extent_pages) {
    ZENITH_ASSIGN_OR_RETURN(const ExtentPagePtr old_extents, reader_.LoadExtentPage(page));
    std::vector<Extent> extents = *old_extents;
    if (!RelocateExtents(extents)) continue;
    replaced_objects_.insert(page.object);
    ZENITH_ASSIGN_OR_RETURN(page.object, WriteObject(writer_, EncodeExtentPage(extents)));
  }
  return OkStatus();
}

bool TreeRewriter::RelocateExtents(std::span<Extent> extents) const {
  bool has_changed = false;
  for (Extent& extent : extents) {
    const auto found = extent.block ? new_blocks_.find(*extent.block) : new_blocks_.end();
    if (found == new_blocks_.end()) continue;
    extent.block = found->second;
    has_changed = true;
  }
  return has_changed;
}

}  // namespace zenith
