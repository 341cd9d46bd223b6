// Decompressed blocks in memory.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <atomic>
#include <condition_variable>
#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "worker/content/block_fetcher.h"

namespace zenith {

struct DecodedBlock {
  std::unique_ptr<char[]> content;  // BlockRef::content_size bytes.
  std::atomic<uint64_t> consumed_bytes = 0;
};
using DecodedBlockPtr = std::shared_ptr<DecodedBlock>;

// The kernel's page cache holds what was read, so this cache only bridges the time from
// decompressing a block until all its files and pages have been read. Thread-safe.
class BlockCache {
 public:
  // The cache shares a memory budget with `catalogs`, and uses what those leave.
  BlockCache(BlockFetcher& fetcher, const CatalogCache& catalogs);

  // Returns null unless `block` is in memory.
  DecodedBlockPtr Find(const BlockRef& block) {
    return decoded_.Find(MakeKey(block)).value_or(nullptr);
  }
  bool Contains(const BlockRef& block) const { return decoded_.Contains(MakeKey(block)); }

  // With kNonBlocking, a block that is not local is a would-block error, and no fetch starts.
  StatusOr<DecodedBlockPtr> Load(const BlockRef& block, FetchMode mode);

  // Decompresses those of `blocks` that are local on other cores, in order. Best effort.
  void StartDecoding(std::span<const BlockRef> blocks);

  // Records that `byte_count` bytes were copied out, and drops the block once all of it has been.
  void Consume(const BlockRef& block, DecodedBlock& decoded, uint64_t byte_count);

 private:
  // A raw block and a compressed one may have the same stored bytes.
  using Key = std::pair<Hash, uint32_t>;
  static Key MakeKey(const BlockRef& block) { return {block.hash, block.content_size}; }

  void DecodeQueued(std::span<const BlockRef> blocks);
  // Uses `fetched` if it is set, and otherwise the local copy.
  StatusOr<DecodedBlockPtr> DecodeOnce(const BlockRef& block, std::optional<StoredBlock> fetched);

  BlockFetcher& fetcher_;
  const CatalogCache& catalogs_;
  LruCache<Key, DecodedBlockPtr> decoded_;

  std::mutex mutex_;  // Guards the two sets.
  std::condition_variable decoding_ended_;
  absl::flat_hash_set<Key> decoding_;
  absl::flat_hash_set<Key>
      queued_;  // Awaiting the pool; a reader that gets there first removes it.
  ThreadPool decoder_pool_;
};

}  // namespace zenith
