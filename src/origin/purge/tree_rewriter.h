// Rewrites trees without the purged files, and with the other files in their new blocks.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <set>
#include <string>

#include "catalog/purge_list.h"
#include "origin/purge/pack_rewriter.h"
#include "origin/purge/sharing_paths.h"

namespace zenith {

// Everything else stays as it is, including directories' mtimes and the boundaries of catalogs.
// Rewrites each catalog once, over all calls. The arguments must outlive it. Not thread-safe.
class TreeRewriter {
 public:
  struct Result {
    std::optional<Shard> shard;  // Of the new catalog; unset if it has become empty.
    bool has_removed_file = false;
    std::optional<uint64_t> max_shared_bytes;  // Of its files that are in `shared_bytes`.
  };

  TreeRewriter(const TreeReader& reader, const ObjectWriter& writer,
               const std::set<Hash>& content_hashes, const SharedBytesByContent& shared_bytes);

  // Must not change the relocations of a block that a rewritten catalog uses.
  void SetRelocations(const PurgedPacks& packs);

  StatusOr<Result> RewriteCatalog(const ObjectRef& root);

  // Adds the paths below the rewritten catalog `root`, each after a '/', to removed_paths() and
  // `sharing_paths`, which must be the same in each call. Reads only the catalogs that can add one.
  Status CollectPaths(const ObjectRef& root, SharingPaths& sharing_paths);
  // At most kMaxReportedPathCount.
  const std::set<std::string>& removed_paths() const { return removed_paths_; }

  // The catalogs and extent pages that the results no longer reach.
  const std::set<ObjectRef>& replaced_objects() const { return replaced_objects_; }
  absl::flat_hash_set<ObjectRef> ListUnchangedCatalogs() const;

 private:
  // These two need the results of the catalogs that the listing references.
  Status AddResult(const ObjectRef& catalog, const ListingPtr& old_listing);
  StatusOr<ListingPtr> RewriteListing(const ListingPtr& listing, Result& result);
  Status RewriteFile(Entry& file);
  // Returns whether any of `extents` has changed.
  bool RelocateExtents(std::span<Extent> extents) const;

  const TreeReader& reader_;
  const ObjectWriter& writer_;
  const std::set<Hash>& content_hashes_;
  const SharedBytesByContent& shared_bytes_;
  std::map<BlockRef, BlockRef> new_blocks_;
  absl::flat_hash_map<ObjectRef, Result> results_;
  std::set<ObjectRef> replaced_objects_;
  std::set<std::string> removed_paths_;
  // The catalogs whose paths are collected, each with the hash of its directory's path.
  absl::flat_hash_set<std::pair<Hash, Hash>> collected_catalogs_;
};

}  // namespace zenith
