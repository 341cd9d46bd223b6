// Moves the used content of sparse packs to new ones, so that gc can remove them once the revisions
// that use them have expired. See journal/compaction.md.
#pragma once

#include "publish/compaction/sparse_packs.h"
#include "publish/pack_writer.h"

namespace zenith {

// Writes the catalogs of `top` with its content in `packs` moved to `pack_writer`, which it
// finishes, and returns the root catalog. Holds about 64 MiB of content. Fails if a block of those
// packs cannot be read.
StatusOr<ObjectRef> CompactTree(const DraftStore& draft, const EntryPtr& top,
                                std::span<const SparsePack> packs, PackWriter& pack_writer,
                                ObjectWriter catalog_writer);

}  // namespace zenith
