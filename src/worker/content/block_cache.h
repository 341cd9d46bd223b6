// Decompressed blocks in memory.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <atomic>
#include <condition_variable>
#include <memory>
#include <span>
#include <vector>

#include "base/lru_cache.h"
#include "base/mutex.h"
#include "base/shared_bytes.h"
#include "base/thread_pool.h"
#include "format/block.h"

namespace zenith {

struct StoredBlock {
  BlockRef block;
  SharedBytes bytes;  // Verified.
};

struct DecodedBlock {
  std::unique_ptr<char[]> content;  // BlockRef::content_size bytes.
  std::atomic<uint64_t> consumed_bytes = 0;
};
using DecodedBlockPtr = std::shared_ptr<DecodedBlock>;

// The kernel's page cache holds what was read, so this cache only bridges the time from
// decompressing a block until all its files and pages have been read. Thread-safe.
class BlockCache {
 public:
  // The capacity may change over time.
  explicit BlockCache(std::function<uint64_t()> get_capacity_bytes);

  // Returns null unless `block` is in memory.
  DecodedBlockPtr Find(const BlockRef& block) {
    return decoded_.Find(MakeKey(block)).value_or(nullptr);
  }

  // Waits if another thread is decompressing the same block.
  StatusOr<DecodedBlockPtr> Decode(const StoredBlock& stored);

  // Decompresses those of `blocks` that have bytes on other cores, in order. Best effort.
  void StartDecoding(std::span<const StoredBlock> blocks);

  // Records that `byte_count` bytes were copied out, and drops the block once all of it has been.
  void Consume(const BlockRef& block, DecodedBlock& decoded, uint64_t byte_count);

 private:
  // A raw block and a compressed one may have the same stored bytes.
  using Key = std::pair<Hash, uint32_t>;
  static Key MakeKey(const BlockRef& block) { return {block.hash, block.content_size}; }

  void DecodeQueued(std::span<const StoredBlock> blocks);

  const std::function<uint64_t()> get_capacity_bytes_;
  LruCache<Key, DecodedBlockPtr> decoded_;

  Mutex mutex_;
  std::condition_variable decoding_ended_;
  absl::flat_hash_set<Key> decoding_ ABSL_GUARDED_BY(mutex_);
  // Awaiting the pool. A reader that gets there first removes its key.
  absl::flat_hash_set<Key> queued_ ABSL_GUARDED_BY(mutex_);
  ThreadPool decoder_pool_;
};

}  // namespace zenith
