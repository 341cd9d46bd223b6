// Turns any number of concurrent cache misses for one object into one fetch.
#pragma once

#include <atomic>
#include <list>
#include <map>
#include <span>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "base/log_throttle.h"
#include "base/thread_pool.h"
#include "proxy/proxy_cache.h"
#include "proxy/upstream_fetch.h"

namespace zenith {

struct MissRequest {
  ObjectRef object;  // A wrong size only costs time.
  FetchRoute route;
  FetchPriority priority = FetchPriority::kDemand;
  uint64_t flow_id = 0;  // The flows of one priority take turns on the link.
};

// Returns the flow of the worker that has sent `request`.
uint64_t GetWorkerFlowId(const HttpRequest& request);

struct MissResult {
  HttpBody body;
  std::string upstream_url;  // Empty if the object was on disk after all.
};

// Neither function may block.
struct MissWaiter {
  std::function<void(const StatusOr<MissResult>&)> on_result;
  // Optional; see kUpstreamRateHeader. Returns false if the waiter is gone.
  std::function<bool(uint64_t bytes_per_second)> report_progress;
};

// Requests for one object are grouped by route into attempts, of which normally one runs at a time.
// Its success answers them all. Its failure answers only its own, since another replica may have
// the object. The next attempt also starts if the running one is stalled or slow.
//
// An attempt at an upstream never waits for an attempt at a sibling, and a request to a sibling
// names no further sibling. So proxies cannot wait for each other in a cycle.
//
// Thread-safe; no method blocks. Stop `client` before destroying it.
class MissCollapser {
 public:
  MissCollapser(ProxyCache* cache, HttpClient* client);

  // Verifies the cached copy if there is one, and fetches the object otherwise.
  void Fetch(MissRequest request, MissWaiter waiter);

  // Queues the objects that are not cached, until the queue is full, and raises the priority of
  // those that are pending. Without `flow_id`, the call is a flow of its own.
  void Prefetch(const std::string& upstream_url, std::span<const ObjectRef> objects,
                FetchPriority priority, std::optional<uint64_t> flow_id = std::nullopt);

 private:
  struct Attempt {
    void Promote(const MissRequest& other);
    const FetchRoute& route() const { return request.route; }

    MissRequest request;
    std::vector<MissWaiter> waiters;
    bool is_hinted = false;                // It goes on without waiters.
    std::unique_ptr<UpstreamFetch> fetch;  // Null while it is deferred.
    MonotonicTime fetch_time;              // When `fetch` was created.
  };

  struct PendingObject {
    bool is_loading = false;  // From the disk; attempts wait for the result.
    std::list<Attempt> attempts;
  };

  // These run on the client's thread.
  void AddWaiter(const MissRequest& request, MissWaiter waiter);
  void AddHint(const MissRequest& request);
  Attempt& JoinAttempt(PendingObject& object, const MissRequest& request);
  void StartDeferredAttempts(PendingObject& object);
  // Returns the attempt for which `attempt` should wait, if any.
  static Attempt* FindBlockingAttempt(PendingObject& object, const Attempt& attempt);
  static uint64_t GetProgressRate(PendingObject& object, const Attempt& attempt);
  void CheckPendingObjects();
  std::shared_ptr<UpstreamLink> GetLink(const std::string& url);
  void StartLoading(const Hash& hash, PendingObject& object);
  bool IsLoadingStalled() const;
  void VerifyAndStore(const Hash& hash, const FetchRoute& route,
                      StatusOr<HttpClientResponse> result);
  void DeliverObject(const Hash& hash, const MissResult& result);
  void FailAttempt(const Hash& hash, const FetchRoute& route, const Status& error);

  ProxyCache& cache_;
  HttpClient& client_;
  std::atomic<size_t> posted_hint_count_ = 0;
  std::atomic<uint64_t> prefetch_call_count_ = 0;

  // Used on the client's thread only.
  std::map<std::string, std::shared_ptr<UpstreamLink>> links_;
  absl::flat_hash_map<Hash, PendingObject> pending_objects_;
  LoopTimer check_timer_;
  size_t load_count_ = 0;  // In progress.
  MonotonicTime load_progress_time_;
  LogThrottle log_throttle_{std::chrono::seconds(1), 1};

  // Destroyed first. Separate, so that a hung disk does not stop the fetches.
  ThreadPool load_pool_;
  ThreadPool verification_pool_;
};

}  // namespace zenith
