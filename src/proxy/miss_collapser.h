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
#include "http/message.h"
#include "proxy/object_fetch.h"
#include "proxy/proxy_cache.h"
#include "proxy/siblings/shared_object_log.h"
#include "proxy/siblings/sibling_set.h"
#include "proxy/tuning.h"
#include "proxy/upstream_balancer.h"

namespace zenith {

// Returns the flow of the worker that has sent `request`.
uint64_t GetWorkerFlowId(const HttpRequest& request);

struct MissResult {
  HttpBody body;
  bool has_crossed_wan = false;  // It was in no cache of the site.
  bool is_range = false;         // `body` is only MissWaiter::range, and is not verified.
  std::string upstream_url;      // Set if this proxy has fetched it from there.
};

// Neither function may block.
struct MissWaiter {
  std::function<void(const StatusOr<MissResult>&)> on_result;
  // Optional; see kUpstreamRateHeader. Returns false if the waiter is gone.
  std::function<bool(uint64_t bytes_per_second)> report_progress;
  // Set if the waiter needs only this part now, and verifies it. See FetchRangeEarly.
  std::optional<ByteRange> range;
};

// Requests for one object are grouped by route into attempts, of which normally one runs at a time.
// Its success answers them all. Its failure answers only its own, since another replica may have
// the object. The next attempt also starts if the running one is stalled. If that is only slow,
// both may share the bottleneck, so such comparisons are rare unless they find a faster upstream.
//
// An attempt first goes to the sibling that `siblings` selects, and to its upstream if that fails.
// Only a forwarded attempt waits for a forwarded one, so proxies cannot wait in a cycle.
//
// Thread-safe; no method blocks. Stop `client` before destroying it.
class MissCollapser {
 public:
  MissCollapser(ProxyCache* cache, HttpClient* client, SiblingSet* siblings,
                SharedObjectLog* shared_objects, const ManifestCache* manifests);

  // Verifies the cached copy if there is one, and fetches the object otherwise.
  void Fetch(MissRequest request, MissWaiter waiter);

  // Queues the objects that are not cached, until the queue is full, and raises the priority of
  // those that are pending. Without `flow_id`, the call is a flow of its own.
  void Prefetch(const std::string& upstream_url, std::span<const ObjectRef> objects,
                FetchPriority priority, std::optional<uint64_t> flow_id = std::nullopt);

  // Has a sibling copy `object`, once it is cached.
  void ShareObject(const ObjectRef& object) { shared_objects_.RecordSharing(object); }

 private:
  struct Attempt {
    void Promote(const MissRequest& other);
    const FetchRoute& route() const { return request.route; }
    bool HasOtherUpstream() const {
      return route().is_balanced && fetch && fetch->source_url() != route().upstream_url;
    }

    MissRequest request;
    std::vector<MissWaiter> waiters;
    bool is_hinted = false;              // It goes on without waiters.
    std::unique_ptr<ObjectFetch> fetch;  // Null while it is deferred.
    std::unique_ptr<ObjectFetch> range_fetch;
    uint64_t early_bytes = 0;  // Of all its range fetches.
    bool is_comparison = false;
    MonotonicTime fetch_time;  // When `fetch` was created.
  };

  struct PendingObject {
    bool is_loading = false;  // From the disk; attempts wait for the result.
    std::list<Attempt> attempts;
  };

  // These run on the client's thread.
  void AddWaiter(const MissRequest& request, MissWaiter waiter);
  void AddHint(const MissRequest& request);
  MissRequest PlanFirstAttempt(const PendingObject& object, MissRequest request) const;
  FetchRoute PlanUpstreamRoute(const PendingObject& object, const MissRequest& request) const;
  void MoveWaitersToNamedUpstream(PendingObject& object);
  Attempt& JoinAttempt(PendingObject& object, const MissRequest& request,
                       std::vector<MissWaiter> waiters = {});
  void StartDeferredAttempts(PendingObject& object);
  std::unique_ptr<ObjectFetch> StartFetch(const MissRequest& request);
  void StartRangeFetch(Attempt& attempt, const MissWaiter& waiter);
  static void DeliverRange(Attempt& attempt, ByteRange range, std::optional<std::string> bytes);
  // Returns the attempt for which `attempt` should wait, if any.
  static Attempt* FindBlockingAttempt(PendingObject& object, const Attempt& attempt,
                                      double min_bytes_per_second);
  static uint64_t GetProgressRate(PendingObject& object, const Attempt& attempt);
  void CheckPendingObjects();
  std::shared_ptr<UpstreamLink> GetLink(const FetchRoute& route);
  void StartLoading(const Hash& hash, PendingObject& object);
  bool IsLoadingStalled() const;
  void VerifyAndStore(const Hash& hash, const FetchRoute& route, uint64_t inventory_count,
                      const std::string& source_url, StatusOr<HttpClientResponse> result);
  void DeliverObject(const Hash& hash, const MissResult& result);
  void FailAttempt(const Hash& hash, const FetchRoute& route, const Status& error);

  ProxyCache& cache_;
  HttpClient& client_;
  SiblingSet& siblings_;
  SharedObjectLog& shared_objects_;
  std::atomic<size_t> posted_hint_count_ = 0;
  std::atomic<uint64_t> prefetch_call_count_ = 0;

  // Used on the client's thread only.
  UpstreamBalancer balancer_;
  // By origin and FetchRoute::is_forwarded, so that lookups never queue behind held requests.
  std::map<std::pair<std::string, bool>, std::shared_ptr<UpstreamLink>> links_;
  absl::flat_hash_map<Hash, PendingObject> pending_objects_;
  LoopTimer check_timer_;
  TokenBucket comparison_tokens_{proxy_tuning::kComparisonBurstCount,
                                 proxy_tuning::kComparisonInterval};
  size_t load_count_ = 0;  // In progress.
  MonotonicTime load_progress_time_;
  LogThrottle log_throttle_{std::chrono::seconds(1), 1};

  // Destroyed first. Separate, so that a hung disk does not stop the fetches.
  ThreadPool load_pool_;
  ThreadPool verification_pool_;
};

}  // namespace zenith
