// Assembles a range of a file from its blocks.
#pragma once

#include <span>
#include <vector>

#include "catalog/tree_reader.h"
#include "fetch/fetch_counters.h"
#include "worker/content/block_cache.h"

namespace zenith {

// Returns the blocks of `extents` in order, without immediate repetitions.
std::vector<BlockRef> ListBlocks(std::span<const FileExtent> extents);

struct ReadCounters {
  InstanceCounter reads{"zenith_client_reads_total", "Reads that the kernel's cache passed on."};
  InstanceCounter read_bytes{"zenith_client_read_bytes_total", "Bytes that those reads returned."};
  InstanceCounter read_misses{"zenith_client_read_misses_total",
                              "Reads that waited for the network."};
};

// Thread-safe.
class FileReader {
 public:
  FileReader(BlockFetcher& fetcher, BlockCache& cache) : fetcher_(fetcher), cache_(cache) {}

  // Requests all that CopyExtents will need at once. Returns a would-block error instead if `mode`
  // is kNonBlocking and a block is not local.
  Status StartLoading(std::span<const FileExtent> extents, FetchMode mode);

  // Fills `output` with the file's bytes from `offset`, which `extents` cover.
  Status CopyExtents(std::span<const FileExtent> extents, uint64_t offset, std::span<char> output,
                     FetchMode mode);

  // Returns up to `size` bytes of `file`, for speculation: it is not counted as a read, and leaves
  // the blocks in memory for the job. Blocks.
  StatusOr<std::string> ReadRange(const TreeReader& reader, const Entry& file, uint64_t offset,
                                  uint64_t size);

  const ReadCounters& counters() const { return counters_; }

 private:
  Status CopyBlocks(std::span<const FileExtent> extents, uint64_t offset, std::span<char> output,
                    FetchMode mode, bool should_consume);

  BlockFetcher& fetcher_;
  BlockCache& cache_;
  ReadCounters counters_;
};

}  // namespace zenith
