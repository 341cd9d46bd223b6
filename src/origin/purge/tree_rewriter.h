// Rewrites trees without the purged files, and with the other files in their new blocks.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <set>
#include <string>

#include "catalog/purge_list.h"
#include "origin/purge/pack_rewriter.h"
#include "origin/purge/sharing_paths.h"

namespace zenith {

// Everything else stays as it is, including directories' mtimes and the boundaries of catalogs.
// Reads each catalog once, over all calls. The arguments must outlive it. Not thread-safe.
class TreeRewriter {
 public:
  struct Result {
    std::optional<Shard> shard;           // Of the new catalog; unset if it has become empty.
    std::set<std::string> removed_paths;  // At most kMaxReportedPathCount, each after a '/'.
    SharingPaths sharing_paths;           // Likewise, of the files in `shared_bytes`.
  };

  TreeRewriter(const TreeReader& reader, const ObjectWriter& writer,
               const std::set<Hash>& content_hashes, const SharedBytesByContent& shared_bytes);

  // Must not change the relocations of a block that a rewritten catalog uses.
  void SetRelocations(const PurgedPacks& packs);

  StatusOr<Result> RewriteCatalog(const ObjectRef& root);

  // The catalogs and extent pages that the results no longer reach.
  const std::set<ObjectRef>& replaced_objects() const { return replaced_objects_; }
  absl::flat_hash_set<ObjectRef> ListUnchangedCatalogs() const;

 private:
  // These two need the results of the catalogs that the listing references.
  Status AddResult(const ObjectRef& catalog, const ListingPtr& old_listing);
  StatusOr<ListingPtr> RewriteListing(const ListingPtr& listing, const std::string& path,
                                      Result& result);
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
};

}  // namespace zenith
