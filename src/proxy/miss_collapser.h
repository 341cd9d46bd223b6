// Turns any number of concurrent cache misses for one object into one fetch.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <span>
#include <string>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "base/clock.h"
#include "base/status.h"
#include "base/thread_pool.h"
#include "format/object_ref.h"
#include "http/client.h"
#include "http/protocol.h"
#include "proxy/fetch_window.h"
#include "proxy/proxy_cache.h"

namespace zenith {

// The source from which a request expects its object.
struct FetchRoute {
  std::string upstream_url;
  std::string sibling_url;  // If set, that proxy is asked first.
  bool bypasses_caches = false;

  bool operator==(const FetchRoute&) const = default;
};

// Each class has its own connections and its own window. A burst of catalogs would otherwise occupy
// the connections whose congestion windows fit a pack. A wrong class only costs time.
enum class ObjectClass { kPack, kMetadata };

// The number of connections that the proxy keeps open to each distant upstream.
constexpr int GetWarmConnectionCount(ObjectClass object_class) {
  return object_class == ObjectClass::kPack ? 12 : 32;
}

// Requests for one object are grouped by route into attempts, of which one runs at a time. Its
// success answers them all. Its failure answers only its own, since another replica may have the
// object, and the next attempt starts. It also starts if the running one stalls.
//
// An attempt at an upstream never waits for an attempt at a sibling, and a request to a sibling
// names no further sibling. So proxies cannot wait for each other in a cycle.
//
// Thread-safe. Call Stop, then stop both clients, before destroying it.
class MissCollapser {
 public:
  // `is_hit` is true if the object was on disk after all. Must not block.
  using Callback = std::function<void(const StatusOr<HttpBody>& object, bool is_hit)>;

  MissCollapser(ProxyCache* cache, HttpClient* pack_client, HttpClient* metadata_client);

  // Verifies the cached copy if there is one, and fetches the object otherwise. Never blocks.
  void Fetch(const Hash& hash, ObjectClass object_class, const FetchRoute& route,
             Callback callback);

  // Queues the objects that are not cached, until the queue is full. Never blocks.
  void Prefetch(const std::string& upstream_url, std::span<const ObjectRef> objects,
                HintPriority priority);

  void Stop();

 private:
  struct Attempt;
  using AttemptPointer = std::shared_ptr<Attempt>;
  using SourceKey = std::pair<std::string, ObjectClass>;

  struct PendingObject {
    ObjectClass object_class = ObjectClass::kPack;
    uint64_t expected_size = FetchWindow::kTypicalObjectBytes;
    bool is_loading = false;  // From the disk; attempts wait for the result.
    std::vector<AttemptPointer> attempts;
  };

  // The attempts at one upstream or sibling. A failing source cannot use up another's window.
  struct Source {
    // By rank. Demand has rank 0. The hints of one request are numbered on from `current_rank`, so
    // they keep their order and take turns with those of other requests. Background hints come
    // last.
    std::multimap<uint64_t, std::weak_ptr<Attempt>> queue;
    uint64_t current_rank = 0;
    FetchWindow window;
  };

  // These require `mutex_`.
  Source& FindOrAddSource(const SourceKey& key);
  AttemptPointer JoinAttempt(const Hash& hash, const FetchRoute& route, uint64_t rank);
  void PromoteAttempt(const AttemptPointer& attempt, uint64_t rank);
  void Enqueue(const AttemptPointer& attempt);
  void ResumeDeferredAttempts(const PendingObject& object);
  bool MustDefer(const Attempt& attempt) const;
  void StartQueuedAttempts();
  // Returns when the next queued attempt is due.
  MonotonicTime StartDueAttempts(Source& source);
  void StartAttempt(const AttemptPointer& attempt, Source& source);

  void LoadFromDisk(const Hash& hash);
  void FinishAttempt(const AttemptPointer& attempt, StatusOr<HttpClientResponse> result);
  void DeliverObject(const Hash& hash, const HttpBody& body, bool is_hit);
  void FailAttempt(const AttemptPointer& attempt, const Status& error);
  void WatchAttempt(const std::weak_ptr<Attempt>& weak_attempt);

  ProxyCache& cache_;
  HttpClient& pack_client_;
  HttpClient& metadata_client_;

  std::mutex mutex_;  // Guards the members below, except for `pool_`, and every Attempt.
  absl::flat_hash_map<Hash, PendingObject> pending_objects_;
  std::map<SourceKey, Source> sources_;
  MonotonicTime wakeup_time_ = MonotonicTime::max();  // Of the timer for StartQueuedAttempts.
  MonotonicTime last_warning_time_;
  bool is_stopped_ = false;

  ThreadPool pool_;  // Hashing and disk I/O. Destroyed first.
};

}  // namespace zenith
