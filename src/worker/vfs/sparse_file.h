// Shows a file's runs of zeros as holes, so that a copy of a sparse file stays sparse.
#pragma once

#include <cstdint>

#include "catalog/tree_reader.h"
#include "worker/fuse/channel.h"

namespace zenith {

// Returns st_blocks, in sectors of 512 bytes. The holes in extent pages are unknown without a
// fetch, so such a file gets one sector less than its size, which makes cp and tar search for them.
uint64_t CountAllocatedSectors(const Entry& entry);

// Answers LSEEK, for SEEK_DATA or SEEK_HOLE. Sends the reply unless it returns an error.
Status SendSeekReply(const Channel& channel, const Request& request, const TreeReader& reader,
                     const Entry& file);

}  // namespace zenith
