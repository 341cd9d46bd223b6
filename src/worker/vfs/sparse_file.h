// Shows a file's runs of zeros as holes, so that a copy of a sparse file stays sparse.
#pragma once

#include <cstdint>
#include <optional>

#include "catalog/tree_reader.h"

namespace zenith {

// Returns st_blocks, in sectors of 512 bytes. The holes in extent pages are unknown without a
// fetch, so such a file gets one sector less than its size, which makes cp and tar search for them.
uint64_t CountAllocatedSectors(const Entry& entry);

// Returns the result of lseek with `whence` SEEK_DATA or SEEK_HOLE, or nullopt for ENXIO.
StatusOr<std::optional<uint64_t>> FindSeekOffset(const TreeReader& reader, const Entry& file,
                                                 uint64_t offset, uint32_t whence);

}  // namespace zenith
