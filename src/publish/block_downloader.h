// Reads published content back from the origin.
#pragma once

#include <functional>
#include <set>
#include <span>

#include "catalog/tree_reader.h"
#include "publish/origin_client.h"

namespace zenith {

// Passes each of `blocks` and its stored bytes, which it must verify, to `consume`, on up to
// `thread_count` threads. Blocks that are near each other in a pack share a request.
Status DownloadBlocks(OriginClient& origin, const std::set<BlockRef>& blocks, int thread_count,
                      const std::function<Status(const BlockRef&, std::string_view)>& consume);

// Likewise for the `file_offset` and the verified content of each of `extents`, which have blocks.
Status DownloadExtents(OriginClient& origin, std::span<const FileExtent> extents, int thread_count,
                       const std::function<Status(uint64_t, std::string_view)>& consume);

}  // namespace zenith
