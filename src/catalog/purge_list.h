// The packs that `zenith purge` has withdrawn, and where their remaining content is now.
// docs/format.md describes the stored form.
#pragma once

#include <map>
#include <vector>

#include "catalog/tree_reader.h"
#include "format/manifest.h"

namespace zenith {

// A range of `old_block` that retained files use. `extent` has the same bytes at the same offset.
struct Relocation {
  BlockRef old_block;
  Extent extent;
};

// By the hash of the purged pack. A pack that no retained file uses has no relocations.
using PurgedPacks = std::map<Hash, std::vector<Relocation>>;

// These three read the purge list of `manifest`, and load nothing if it has none.
StatusOr<std::vector<Hash>> ListPurgedPacks(const TreeReader& reader, const Manifest& manifest);
StatusOr<bool> IsPackPurged(const TreeReader& reader, const Manifest& manifest, const Hash& pack);
// Returns an extent with the same bytes as `extent`. That is `extent` itself unless its pack is
// purged and its bytes are not.
StatusOr<Extent> RelocateExtent(const TreeReader& reader, const Manifest& manifest, Extent extent);

// Adds `added_packs` to the purge list of `manifest`, then removes `removed_packs`, and updates
// `manifest.revision_index`. The caller sets `manifest.purge_revision`. `reader` must be able to
// load what `writer` has received.
Status EditPurgeList(const TreeReader& reader, const ObjectWriter& writer,
                     const PurgedPacks& added_packs, std::span<const Hash> removed_packs,
                     Manifest& manifest);

}  // namespace zenith
