// Turns any number of concurrent cache misses for one object, or one part of it, into one fetch.
#pragma once

#include <list>
#include <map>
#include <vector>

#include "base/log_throttle.h"
#include "base/thread_pool.h"
#include "http/message.h"
#include "proxy/object_fetch.h"
#include "proxy/parts/part_cache.h"
#include "proxy/siblings/shared_object_log.h"
#include "proxy/siblings/sibling_set.h"
#include "proxy/tuning.h"
#include "proxy/upstream_balancer.h"

namespace zenith {

// Returns the flow of the worker that has sent `request`.
uint64_t GetWorkerFlowId(const HttpRequest& request);

struct MissResult {
  HttpBody body;                 // The object, or the concatenated ranges of the requested part.
  bool has_crossed_wan = false;  // It was in no cache of the site.
  std::string upstream_url;      // Set if this proxy has fetched it from there.
};

// Neither function may block.
struct MissWaiter {
  std::function<void(const StatusOr<MissResult>&)> on_result;
  // Optional; see kUpstreamRateHeader. Returns false if the waiter is gone.
  std::function<bool(uint64_t bytes_per_second)> report_progress;
};

// Requests for one part are grouped by route into attempts, of which normally one runs at a time.
// Its success answers them all. Its failure answers only its own, since another replica may have
// the object. The next attempt also starts if the running one is stalled. If that is only slow,
// both may share the bottleneck, so such comparisons are rare unless they find a faster upstream.
//
// An attempt first goes to the sibling that `siblings` selects, and to its upstream if that fails.
// Only a forwarded attempt waits for a forwarded one, so proxies cannot wait in a cycle.
//
// For use on the thread of `client` only; no method blocks. Stop `client` before destroying it.
class MissCollapser {
 public:
  MissCollapser(PartCache* cache, HttpClient* client, SiblingSet* siblings,
                SharedObjectLog* shared_objects, const ManifestCache* manifests);

  // Verifies the cached copy if there is one, and fetches the part otherwise.
  void AddWaiter(const MissRequest& request, MissWaiter waiter);
  // Raises the priority of a pending part. Queues any other, unless the queue is full.
  void AddHint(const MissRequest& request);

  // Returns the parts of `object` that are being fetched or loaded. The whole object comes first.
  std::vector<ObjectPart> ListPendingParts(const ObjectRef& object) const;
  // True if the whole `object` is being loaded, or its request has been sent.
  bool IsUnderway(const Hash& object) const;
  std::shared_ptr<UpstreamLink> GetLink(const FetchRoute& route);

 private:
  using PartKey = std::pair<Hash, RangeList>;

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
    bool is_comparison = false;
    MonotonicTime fetch_time;  // When `fetch` was created.
  };

  struct PendingObject {
    bool is_loading = false;  // From the disk; attempts wait for the result.
    MonotonicTime load_queue_time;
    // Set by the thread that reads the disk. Until then, it is MonotonicTime::max().
    std::shared_ptr<std::atomic<MonotonicTime>> load_start_time;
    std::list<Attempt> attempts;
  };

  static PartKey MakeKey(const ObjectPart& part) { return {part.object.hash, part.ranges}; }
  MissRequest PlanFirstAttempt(const PendingObject& object, MissRequest request) const;
  FetchRoute PlanUpstreamRoute(const PendingObject& object, const MissRequest& request) const;
  void MoveWaitersToNamedUpstream(PendingObject& object);
  Attempt& JoinAttempt(PendingObject& object, const MissRequest& request,
                       std::vector<MissWaiter> waiters = {});
  void StartDeferredAttempts(PendingObject& object);
  std::unique_ptr<ObjectFetch> StartFetch(const MissRequest& request);
  // Returns the attempt for which `attempt` should wait, if any.
  static Attempt* FindBlockingAttempt(PendingObject& object, const Attempt& attempt,
                                      double min_bytes_per_second);
  static uint64_t GetProgressRate(PendingObject& object, const Attempt& attempt);
  void CheckPendingObjects();
  void StartLoading(const ObjectPart& part, PendingObject& object);
  bool IsLoadStalled(const PendingObject& object) const;
  void VerifyAndStore(const ObjectPart& part, const FetchRoute& route, uint64_t inventory_count,
                      MonotonicTime start_time, const std::string& source_url,
                      StatusOr<HttpClientResponse> result);
  // Answers the waiters of every part that `result`, which is the whole object, holds.
  void DeliverObject(const Hash& hash, const MissResult& result);
  void DeliverPart(const PartKey& key, const MissResult& result);
  // Discards a result from before a purge. A sibling that has purged may have joined the waiters
  // since, and would store it.
  void RestartAttempt(const PartKey& key, const FetchRoute& route);
  void FailAttempt(const PartKey& key, const FetchRoute& route, const Status& error);

  PartCache& cache_;
  HttpClient& client_;
  SiblingSet& siblings_;
  SharedObjectLog& shared_objects_;
  UpstreamBalancer balancer_;
  // By origin and FetchRoute::is_forwarded, so that lookups never queue behind held requests.
  std::map<std::pair<std::string, bool>, std::shared_ptr<UpstreamLink>> links_;
  std::map<PartKey, PendingObject> pending_objects_;
  LoopTimer check_timer_;
  TokenBucket comparison_tokens_{proxy_tuning::kComparisonBurstCount,
                                 proxy_tuning::kComparisonInterval};
  int load_count_ = 0;  // In progress.
  MonotonicTime load_progress_time_;
  LogThrottle log_throttle_{std::chrono::seconds(1), 1};

  // Destroyed first. Separate, so that a hung disk does not stop the fetches.
  ThreadPool load_pool_;
  ThreadPool verification_pool_;
  ThreadPool demand_verification_pool_;  // Never waits behind prefetches that wait for the disk.
};

}  // namespace zenith
