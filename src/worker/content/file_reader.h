// Assembles a range of a file from its blocks.
#pragma once

#include <span>
#include <vector>

#include "fetch/fetch_counters.h"
#include "worker/content/block_cache.h"
#include "worker/content/catalog_store.h"

namespace zenith {

// Returns the blocks of `extents` in order, without immediate repetitions.
std::vector<BlockRef> ListBlocks(std::span<const FileExtent> extents);

struct ReadCounters {
  InstanceCounter reads{"zenith_client_reads_total", "Reads that the kernel's cache passed on."};
  InstanceCounter read_bytes{"zenith_client_read_bytes_total", "Bytes that those reads returned."};
  InstanceCounter read_misses{"zenith_client_read_misses_total",
                              "Reads that waited for the network."};
};

// Both methods return a pending error while `loads` waits. Thread-safe.
class FileReader {
 public:
  FileReader(BlockStore& blocks, CatalogStore& catalogs, BlockCache& cache)
      : blocks_(blocks), catalogs_(catalogs), cache_(cache) {}

  // Fills `output` for the kernel with the bytes of `file` at `offset`, which must all exist.
  Status Read(const Entry& file, uint64_t offset, std::span<char> output, LoadContext& loads);

  // Returns up to `size` bytes of `file`, for prefetching: it is not counted as a read, and leaves
  // the blocks in memory for the job.
  StatusOr<std::string> ReadRange(const Entry& file, uint64_t offset, uint64_t size,
                                  LoadContext& loads);

  const ReadCounters& counters() const { return counters_; }

 private:
  Status CopyRange(const Entry& file, uint64_t offset, std::span<char> output, LoadContext& loads,
                   bool is_for_kernel);

  BlockStore& blocks_;
  CatalogStore& catalogs_;
  BlockCache& cache_;
  ReadCounters counters_;
};

}  // namespace zenith
