// Whole objects on a worker: catalogs, and packs from sources that are not asked for ranges.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "base/lru_cache.h"
#include "base/thread_pool.h"
#include "catalog/tree_reader.h"
#include "fetch/fetcher.h"
#include "store/disk_cache.h"
#include "worker/content/error_log.h"
#include "worker/content/fetch_mode.h"

namespace zenith {

// Reads through the disk cache, and writes to it in the background. An object stays in memory
// until it is written, or for as long as memory allows if the disk refuses it.
//
// Cached blocks are unreachable without their catalogs, which a restarted process can read only
// from disk during an outage. So a catalog is written before its first use, and is not evicted
// while it is in use. Thread-safe.
class ObjectCache {
 public:
  using BytesPtr = std::shared_ptr<const std::string>;

  // `decoded_catalogs` are those in use. Stop `fetcher` before destroying this object.
  ObjectCache(Fetcher& fetcher, DiskCache& disk, const CatalogCache& decoded_catalogs,
              ErrorLog& errors);

  // Returns the verified bytes of the catalog `object`.
  StatusOr<std::string> Load(const ObjectRef& object, FetchMode mode);

  // Fetches `object` unless it is cached. `on_done` may be empty; it runs on any thread.
  void StartFetch(const ObjectRef& object, FetchPriority priority,
                  std::function<void(const Status&)> on_done = {});

  bool Contains(const Hash& hash) const {
    return unwritten_.Contains(hash) || disk_.Contains(hash);
  }

  // Returns a part of a cached object, NOT verified.
  std::optional<std::string> ReadRange(const Hash& hash, uint64_t offset, uint64_t size);

  // `bytes` are verified. Never blocks.
  void Insert(const Hash& hash, const BytesPtr& bytes);

  // Runs `write` on a writer thread, holding `byte_count` bytes of memory until then. Returns
  // false, and drops it, if the disk is too far behind.
  bool SubmitWrite(uint64_t byte_count, std::function<void()> write);
  // For use inside such a write. A failure costs only a later fetch, so it is just reported.
  bool WriteToDisk(const Hash& hash, std::string_view bytes);
  void WaitForWrites();

  DiskCache& disk() { return disk_; }

 private:
  void StartWriteBatch();
  void WriteObject(const Hash& hash, std::string_view bytes);
  void RetainDecodedCatalogs(uint64_t max_bytes);

  Fetcher& fetcher_;
  DiskCache& disk_;
  const CatalogCache& decoded_catalogs_;
  ErrorLog& errors_;
  LruCache<Hash, BytesPtr> unwritten_;
  std::atomic<uint64_t> queued_write_bytes_ = 0;
  std::atomic<uint64_t> bytes_since_retention_ = 0;  // Written since RetainDecodedCatalogs.
  std::mutex batch_mutex_;                           // Guards the next two members.
  std::vector<std::function<void()>> batch_;
  uint64_t batch_bytes_ = 0;
  ThreadPool writer_pool_{"cache-writer", 2};
};

}  // namespace zenith
