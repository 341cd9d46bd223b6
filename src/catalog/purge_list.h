// The packs that `zenith purge` has withdrawn, and where their remaining content is now.
// docs/format.md describes the stored form.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <map>
#include <set>
#include <vector>

#include "catalog/tree_reader.h"
#include "format/manifest.h"
#include "store/hash_prefix.h"

namespace zenith {

// A range of `old_block` that retained files use. `extent` has the same bytes at the same offset.
struct Relocation {
  BlockRef old_block;
  Extent extent;

  bool operator==(const Relocation&) const = default;
};

// By the hash of the purged pack. A pack that no retained file uses has no relocations.
using PurgedPacks = std::map<Hash, std::vector<Relocation>>;

// These three read the purge list of `manifest`, and load nothing if it has none.
StatusOr<std::vector<Hash>> ListPurgedPacks(const TreeReader& reader, const Manifest& manifest);
StatusOr<bool> IsPackPurged(const TreeReader& reader, const Manifest& manifest, const Hash& pack);
// Returns an extent with the same bytes as `extent`. That is `extent` itself unless its pack is
// purged and its bytes are not.
StatusOr<Extent> RelocateExtent(const TreeReader& reader, const Manifest& manifest, Extent extent);
// A publish that writes a purged pack again removes it from the list, and gc may delete it later,
// while older trees still name it. Returns `extent` where that purge had put it, or else unchanged.
// That pack may be deleted too, so this is only for an `extent` that cannot be loaded.
StatusOr<Extent> RelocateUnlistedExtent(const TreeReader& reader, const Manifest& manifest,
                                        const Extent& extent);

// A purge withdraws the catalogs that hold a purged file's attributes like packs. Returns the copy
// of `catalog` without them, or null if it is not withdrawn.
StatusOr<ListingPtr> LoadRedactedCatalog(const TreeReader& reader, const Manifest& manifest,
                                         const ObjectRef& catalog);
// Returns the last result of LoadRedactedCatalog for `catalog` and the purge list of `manifest`, or
// null. A publish of the same catalog changes that list, and so ends the replacement.
ListingPtr FindRedactedCatalog(CatalogCache& cache, const Manifest& manifest,
                               const ObjectRef& catalog);
// Returns FindRedactedCatalog for `earlier` if LoadRedactedCatalog would give the same attributes
// for `manifest`, and caches it for that. Otherwise returns null. Loads only the purge list.
StatusOr<ListingPtr> ReuseRedactedCatalog(const TreeReader& reader, const Manifest& manifest,
                                          const Manifest& earlier, const ObjectRef& catalog);

// The objects that the latest purge has searched or written. It could not search any other, such as
// a pack that it had collected, so each server deletes those once, unless its manifest reaches
// them.
using Inventory = absl::flat_hash_set<HashPrefix>;

// Returns a name that differs for each inventory, or "" if `manifest` has none.
StatusOr<std::string> GetInventoryId(const TreeReader& reader, const Manifest& manifest);
StatusOr<Inventory> LoadInventory(const TreeReader& reader, const Manifest& manifest);

// Whether `bytes` are a catalog, an extent page or a key list, none of which holds file content.
bool IsMetadataObject(std::string_view bytes);
// Whether `bytes` are a pack, or a catalog in which a file has extended attributes.
bool MayHoldPurgedData(std::string_view bytes);

// Adds `added_packs` to the purge list of `manifest`, then removes `removed_packs`, and updates
// `manifest.revision_index`. Replaces the inventory unless `inventory` is empty. The caller sets
// `manifest.purge_revision`. `reader` must be able to load what `writer` has received.
Status EditPurgeList(const TreeReader& reader, const ObjectWriter& writer,
                     const PurgedPacks& added_packs, std::span<const Hash> removed_packs,
                     std::span<const HashPrefix> inventory, Manifest& manifest);

// Identifies purged content in the purge list. Unlike `content_hash`, it addresses no cached block.
Hash ComputePurgedContentId(const Hash& content_hash);
// Records that the purge which follows `manifest.revision` removes the files with
// `content_hashes`. Call EditPurgeList afterwards.
Status RecordPurgedContent(const TreeReader& reader, const ObjectWriter& writer,
                           const std::set<Hash>& content_hashes, Manifest& manifest);
// Returns the IDs of the content that was purged after `revision`. Origins of 0.3.0 recorded none.
StatusOr<std::set<Hash>> ListPurgedContentIds(const TreeReader& reader, const Manifest& manifest,
                                              uint64_t revision);
// Returns the IDs of the purged content that nonempty files of `manifest.root` have again. Reads
// the changes since the first purge, or the whole tree if that revision has expired.
StatusOr<std::set<Hash>> ListRestoredContentIds(const TreeReader& reader, const Manifest& manifest);

// Returns a conflict if `manifest` has a purge after `purge_revision`, the last one when a change
// began. The change may then hold a copy of the purged content, in packs that the purge never saw.
Status CheckNoPurgeSince(uint64_t purge_revision, const Manifest& manifest);

}  // namespace zenith
