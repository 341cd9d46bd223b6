// Serves a worker's verified blocks to the other workers of its site.
#pragma once

#include <atomic>
#include <memory>

#include "base/mutex.h"
#include "base/recent_map.h"
#include "base/thread_pool.h"
#include "fetch/peer_fetcher.h"
#include "fetch/peer_inventory.h"
#include "fetch/recent_blocks.h"
#include "http/server.h"

namespace zenith {

// Uploads use two threads, a bounded amount of memory and a bounded rate, past which a request is
// refused at once. Each downloaded block is sent at most kMaxUploadsPerBlock times, except to
// workers that have no other source. The latest
// downloads are served from memory, so a block is available before it is in the cache.
//
// The cache may hold purged content, and a purge list does not name its blocks. So only recent
// downloads are served, and none that began before the last adopted purge. Nor is any from a purged
// pack, as when a block was fetched again because the cache disk failed to return it. The adopted
// root catalog is served although its download has preceded the adoption. Thread-safe.
class PeerServer {
 public:
  static StatusOr<std::unique_ptr<PeerServer>> Start(const PeerOptions& options, DiskCache* cache,
                                                     PurgeRevisionGetter get_purge_revision,
                                                     PurgePredicate may_be_purged = nullptr,
                                                     RootPredicate is_adopted_root = nullptr);

  PeerServer(const PeerOptions& options, DiskCache* cache, PurgeRevisionGetter get_purge_revision,
             PurgePredicate may_be_purged, RootPredicate is_adopted_root);
  ~PeerServer();

  // Ends all uploads. Idempotent.
  void Stop();

  uint16_t port() const { return server_->port(); }

  uint64_t GetPurgeRevision() const { return get_purge_revision_(); }

  // Offers `blocks` of `object` to peers. `bytes` is their verified concatenation, and
  // `purge_revision` the result of GetPurgeRevision at the start of the download.
  void RecordDownload(const Hash& object, std::span<const BlockRange> blocks,
                      const SharedBytes& bytes, uint64_t purge_revision);

 private:
  struct Offer {
    Hash object;
    uint64_t purge_revision = 0;
    MonotonicTime download_time;
    int upload_count = 0;
  };
  struct InventoryWaiter {
    uint64_t id = 0;
    uint64_t from_index = 0;
    HttpResponder responder;
  };

  // Returns false unless `block` may be sent, and else counts an upload of it.
  bool TakeUpload(const Hash& block, bool is_required);
  void HandleRequest(const HttpRequest& request, const HttpResponder& responder);
  void HandleInventoryRequest(const HttpRequest& request, const HttpResponder& responder);
  HttpResponse ServeInventory(uint64_t from_index);
  void HandleBlocksRequest(const HttpRequest& request, const HttpResponder& responder);
  // Sets the digit of `included` to '0' for each of `blocks` that it cannot read. May block.
  HttpBody ReadBlocks(std::span<const ObjectRef> blocks, std::string& included);
  std::optional<HttpBody> FindContiguousBlocks(std::span<const ObjectRef> blocks);
  bool AppendBlock(const ObjectRef& block, std::string& output);
  // While it exists, the result counts toward `buffered_bytes_`.
  HttpBody MakeCountedBody(const SharedBytes& bytes);
  HttpResponse MakeResponse(HttpBody body);
  // Returns false if the rate limit is reached.
  bool ReserveUpload(uint64_t size);

  DiskCache& cache_;
  const PurgeRevisionGetter get_purge_revision_;
  const PurgePredicate may_be_purged_;
  const RootPredicate is_adopted_root_;
  const uint64_t max_buffered_bytes_;
  const double upload_bytes_per_second_;
  std::atomic<uint64_t> buffered_bytes_{0};  // In responses that are not fully sent.

  Mutex mutex_;
  // By the prefix of a block's hash. The capacity covers 7 GB of full blocks.
  RecentMap<uint64_t, Offer> offers_ ABSL_GUARDED_BY(mutex_){57'000};
  InventoryLog inventory_ ABSL_GUARDED_BY(mutex_);
  std::vector<InventoryWaiter> inventory_waiters_ ABSL_GUARDED_BY(mutex_);
  uint64_t last_waiter_id_ ABSL_GUARDED_BY(mutex_) = 0;
  RecentBlocks recent_blocks_ ABSL_GUARDED_BY(mutex_);
  MonotonicTime download_time_ ABSL_GUARDED_BY(mutex_);
  double allowance_bytes_ ABSL_GUARDED_BY(mutex_) = 0;  // A token bucket for the rate.
  MonotonicTime allowance_time_ ABSL_GUARDED_BY(mutex_);

  ThreadPool reader_{"peer-upload", 1, 256};
  std::unique_ptr<HttpServer> server_;
};

}  // namespace zenith
