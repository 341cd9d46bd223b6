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

// A range of the content of `block`.
struct BlockPart {
  BlockRef block;
  uint64_t offset = 0;
  uint64_t length = 0;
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

  // Keeps `content`, the bytes of `part`, without the rest of its block, so that thousands of pages
  // can wait for their reads.
  void InsertPart(const BlockPart& part, std::string_view content);
  // Returns false unless exactly `part` is in memory. Otherwise moves it to `output`.
  bool TakePart(const BlockPart& part, std::span<char> output);

  // Records that `byte_count` bytes were copied out, and drops the block once all of it has been.
  void Consume(const BlockRef& block, DecodedBlock& decoded, uint64_t byte_count);
  // Drops the content of `block`, but not its parts.
  void Erase(const BlockRef& block) { decoded_.Erase(MakeKey(block)); }

 private:
  // A raw block and a compressed one may have the same stored bytes. A hit must not replace
  // the fetch of another pack with the same block, which the disk cache would then lack.
  using Key = std::tuple<Hash, uint32_t, uint64_t>;
  static Key MakeKey(const BlockRef& block) {
    return {block.hash, block.content_size, block.pack.hash.GetPrefix()};
  }

  using PartKey = std::tuple<Key, uint64_t, uint64_t>;
  static PartKey MakeKey(const BlockPart& part) {
    return {MakeKey(part.block), part.offset, part.length};
  }

  void DecodeQueued(std::span<const StoredBlock> blocks);

  const std::function<uint64_t()> get_capacity_bytes_;
  LruCache<Key, DecodedBlockPtr> decoded_;
  LruCache<PartKey, SharedBytes> parts_;

  Mutex mutex_;
  std::condition_variable decoding_ended_;
  absl::flat_hash_set<Key> decoding_ ABSL_GUARDED_BY(mutex_);
  // Awaiting the pool. A reader that gets there first removes its key.
  absl::flat_hash_set<Key> queued_ ABSL_GUARDED_BY(mutex_);
  ThreadPool decoder_pool_;
};

}  // namespace zenith
