// Copies the bytes of a pack that retained files use, and no others, to a new pack.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <tuple>
#include <vector>

#include "catalog/block_ranges.h"
#include "catalog/purge_list.h"
#include "origin/purge/content_scanner.h"

namespace zenith {

bool OverlapsRange(const Extent& extent, const BlockRanges& ranges);

// For each block of one pack, the offset and length of each extent with its file's content hash.
using BlockUsers = std::map<BlockRef, std::set<std::tuple<uint32_t, uint64_t, Hash>>>;

// By the content hash of a file, the most purged bytes that one of its extents holds.
using SharedBytesByContent = std::map<Hash, uint64_t>;

// Adds the `users` whose extents hold one of `fingerprints`. See CountSharedBytes.
Status AddSharingUsers(std::string_view pack, const BlockUsers& users,
                       const Fingerprints& fingerprints, SharedBytesByContent& shared_bytes);

// Writes the blocks of `used_ranges` with zeros for their unused bytes, and returns where each
// range is now. A fully used block keeps its hash, and thus its copies in workers' caches. Returns
// nullopt, and writes nothing, if no byte of `purged_ranges` is unused, and no block with unused
// bytes holds one of `fingerprints`.
StatusOr<std::optional<std::vector<Relocation>>> RewritePack(std::string_view pack,
                                                             const BlockRanges& used_ranges,
                                                             const BlockRanges& purged_ranges,
                                                             const Fingerprints& fingerprints,
                                                             const ObjectWriter& writer);

}  // namespace zenith
