// What the predictors observe and what they work with.
#pragma once

#include <vector>

#include "base/thread_pool.h"
#include "catalog/tree_reader.h"
#include "worker/content/file_reader.h"
#include "worker/prefetch/prefetcher.h"
#include "worker/prefetch/preload_queue.h"

namespace zenith {

// A read that touched blocks which no recent read had touched.
struct ReadEvent {
  std::vector<BlockRef> ListUsedBlocks() const {
    std::vector<BlockRef> blocks = implied_blocks;
    blocks.insert(blocks.end(), new_blocks.begin(), new_blocks.end());
    return blocks;
  }

  ObjectRef root;
  TreePath path;
  EntryPtr file;
  uint64_t offset = 0;
  uint64_t end_offset = 0;  // Of the last extent that the read overlaps.
  std::vector<BlockRef> new_blocks;
  // Preloaded blocks, of any file, that count as read with `new_blocks`. See PreloadSampler.
  std::vector<BlockRef> implied_blocks;
  std::vector<ObjectRef> new_packs;
  bool is_unpredicted = false;  // One of `new_packs` was not prefetched.
  bool is_first_read = false;   // Of this file.
  bool is_executed = false;     // The file was opened by execve.
  // A job is running: another file was read shortly before. Until then, nothing but the file itself
  // may be fetched.
  bool is_in_job = false;
  // The number of names in the deepest directory that holds both this file and the files read just
  // before it. Speculation stays inside that directory.
  size_t job_depth = 0;
};

struct SpeculationContext {
  // Blocks.
  StatusOr<std::string> ReadRange(const Entry& file, uint64_t offset, uint64_t size) const {
    StatusOr<std::string> bytes;
    RunSynchronously(FetchPriority::kSpeculative, [&](LoadContext& loads) {
      bytes = files.ReadRange(file, offset, size, loads);
      return bytes.status();
    }).IgnoreError();
    return bytes;
  }
  bool IsCached(const ObjectRef& object) const {
    return blocks.Locate(MakeWholeObjectBlock(object)) == BlockStore::Location::kLocal;
  }

  const TreeReader& blocking_reader;
  const TreeReader& non_blocking_reader;
  CatalogStore& catalogs;
  FileReader& files;
  BlockStore& blocks;
  BlockCache& block_cache;
  Prefetcher& prefetcher;
  PrefetchExecutor& executor;
  PreloadQueue& preloads;
  ErrorLog& errors;
  // For work that waits for the network. Use TrySubmit.
  ThreadPool& pool;
  // The most that may be fetched ahead without being evicted from the disk cache before its use.
  uint64_t max_lookahead_bytes = 0;
};

}  // namespace zenith
