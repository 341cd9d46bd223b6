#include "proxy/miss_collapser.h"

#include <algorithm>

#include "base/logging.h"
#include "http/protocol.h"
#include "proxy/metrics.h"
#include "proxy/upstream_error.h"

namespace zenith {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr uint64_t kDemandRank = 0;
constexpr uint64_t kBackgroundRank = UINT64_MAX;
// Hints are dropped beyond this. Requests are bounded by the server's connections.
constexpr size_t kMaxPendingObjects = 32768;
constexpr size_t kMaxQueueSizeForBackground = 1024;
constexpr uint64_t kTypicalMetadataBytes = 32 * kKiB;
constexpr uint64_t kMaxMetadataHintBytes = 128 * kKiB;
constexpr size_t kMaxIdleSources = 64;
// An attempt no longer holds back those for other routes once it has received less than
// kMinProgressBytes in one kProgressInterval.
constexpr milliseconds kProgressInterval{1'500};
constexpr uint64_t kMinProgressBytes = 32 * kKiB;
constexpr seconds kUpstreamStallTimeout{10};
constexpr seconds kSiblingStallTimeout{2};
constexpr seconds kFetchTimeout{300};

HttpClientRequest MakeObjectRequest(const Hash& hash, const FetchRoute& route) {
  HttpClientRequest request{
      .url = route.upstream_url + MakeObjectUrlPath(hash),
      .proxy_url = route.sibling_url,
      .max_response_bytes = kMaxObjectBytes,
      .stall_timeout = route.sibling_url.empty() ? kUpstreamStallTimeout : kSiblingStallTimeout,
      .total_timeout = kFetchTimeout};
  if (route.bypasses_caches) request.headers.Add("Cache-Control", "no-cache");
  return request;
}

Status VerifyResult(const Hash& hash, const FetchRoute& route,
                    const StatusOr<HttpClientResponse>& result) {
  ProxyMetrics& metrics = ProxyMetrics::Get();
  const std::string url = route.upstream_url + MakeObjectUrlPath(hash);
  ZENITH_RETURN_IF_ERROR(CheckUpstreamResult(url, result));
  if (route.sibling_url.empty()) {
    metrics.upstream_bytes.Increment(static_cast<double>(result->body.size()));
  }
  if (ComputeHash(result->body) != hash) {
    metrics.verification_failures.Increment();
    return DataLossError("{}: the {} bytes received do not match the hash", url,
                         result->body.size());
  }
  metrics.fetch_seconds.Observe(ToSeconds(result->total_time));
  return OkStatus();
}

}  // namespace

struct MissCollapser::Attempt {
  enum class State { kDeferred, kQueued, kRunning, kStalled, kEnded };

  SourceKey GetSourceKey() const {
    return {route.sibling_url.empty() ? route.upstream_url : route.sibling_url, object_class};
  }

  Hash hash;
  FetchRoute route;
  uint64_t rank = kDemandRank;
  ObjectClass object_class = ObjectClass::kPack;
  State state = State::kDeferred;
  std::vector<Callback> callbacks;
  std::shared_ptr<HttpCall> call;  // Set while bytes are expected.
  MonotonicTime queue_time;        // When it got its present rank.
  FetchWindow::Fetch fetch;
  uint64_t watched_bytes = 0;
  MonotonicTime creation_time = GetMonotonicTime();
};

MissCollapser::MissCollapser(ProxyCache* cache, HttpClient* pack_client,
                             HttpClient* metadata_client)
    : cache_(*cache),
      pack_client_(*pack_client),
      metadata_client_(*metadata_client),
      pool_("proxy-store", std::max(4, GetCoreCount()), SIZE_MAX) {}

void MissCollapser::Fetch(const Hash& hash, ObjectClass object_class, const FetchRoute& route,
                          Callback callback) {
  const std::lock_guard lock(mutex_);
  const auto [object, is_new] = pending_objects_.try_emplace(hash, PendingObject{object_class});
  if (is_new && object_class == ObjectClass::kMetadata)
    object->second.expected_size = kTypicalMetadataBytes;
  if (is_new && cache_.Contains(hash)) {
    object->second.is_loading = true;
    pool_.Submit([this, hash] { LoadFromDisk(hash); });
  }
  JoinAttempt(hash, route, kDemandRank)->callbacks.push_back(std::move(callback));
  StartQueuedAttempts();
}

void MissCollapser::Prefetch(const std::string& upstream_url, std::span<const ObjectRef> objects,
                             HintPriority priority) {
  std::vector<ObjectRef> absent_objects(objects.begin(), objects.end());
  const auto is_cached = [this](const ObjectRef& object) { return cache_.Contains(object.hash); };
  std::erase_if(absent_objects, is_cached);  // In a storm that is usually all of them.
  if (absent_objects.empty()) return;
  const std::lock_guard lock(mutex_);
  const bool is_background = priority == HintPriority::kBackground;
  const bool is_metadata =
      std::ranges::max(absent_objects, {}, &ObjectRef::size).size <= kMaxMetadataHintBytes;
  const ObjectClass object_class = is_metadata ? ObjectClass::kMetadata : ObjectClass::kPack;
  const Source& source = FindOrAddSource({upstream_url, object_class});
  if (is_background && source.queue.size() >= kMaxQueueSizeForBackground) return;
  uint64_t rank = source.current_rank;
  for (const ObjectRef& object : absent_objects) {
    if (is_cached(object)) continue;
    if (const auto found = pending_objects_.find(object.hash); found != pending_objects_.end()) {
      for (const AttemptPointer& attempt : found->second.attempts) {
        if (!is_background && attempt->rank == kBackgroundRank) PromoteAttempt(attempt, ++rank);
      }
    } else if (pending_objects_.size() < kMaxPendingObjects) {
      pending_objects_[object.hash] = {object_class, object.size};
      JoinAttempt(object.hash, {upstream_url}, is_background ? kBackgroundRank : ++rank);
    } else {
      ProxyMetrics::Get().dropped_hints.Increment();
    }
  }
  StartQueuedAttempts();
}

void MissCollapser::Stop() {
  const std::lock_guard lock(mutex_);
  is_stopped_ = true;
}

MissCollapser::Source& MissCollapser::FindOrAddSource(const SourceKey& key) {
  return sources_
      .try_emplace(key, Source{.window = FetchWindow(GetWarmConnectionCount(key.second))})
      .first->second;
}

MissCollapser::AttemptPointer MissCollapser::JoinAttempt(const Hash& hash, const FetchRoute& route,
                                                         uint64_t rank) {
  PendingObject& object = pending_objects_.at(hash);
  std::vector<AttemptPointer>& attempts = object.attempts;
  const auto found = std::ranges::find(attempts, route, &Attempt::route);
  if (found == attempts.end()) {
    attempts.push_back(std::make_shared<Attempt>(Attempt{hash, route, rank, object.object_class}));
    Enqueue(attempts.back());
    return attempts.back();
  }
  if (rank < (*found)->rank) PromoteAttempt(*found, rank);
  return *found;
}

void MissCollapser::PromoteAttempt(const AttemptPointer& attempt, uint64_t rank) {
  attempt->rank = rank;
  // Whichever of its queue entries is reached first starts it.
  if (attempt->state == Attempt::State::kQueued) Enqueue(attempt);
}

void MissCollapser::Enqueue(const AttemptPointer& attempt) {
  if (MustDefer(*attempt)) {
    attempt->state = Attempt::State::kDeferred;
    return;
  }
  attempt->state = Attempt::State::kQueued;
  attempt->queue_time = GetMonotonicTime();
  FindOrAddSource(attempt->GetSourceKey()).queue.emplace(attempt->rank, attempt);
}

void MissCollapser::ResumeDeferredAttempts(const PendingObject& object) {
  for (const AttemptPointer& attempt : object.attempts) {
    if (attempt->state == Attempt::State::kDeferred) Enqueue(attempt);
  }
  StartQueuedAttempts();
}

bool MissCollapser::MustDefer(const Attempt& attempt) const {
  const PendingObject& object = pending_objects_.at(attempt.hash);
  return object.is_loading ||
         std::ranges::any_of(object.attempts, [&](const AttemptPointer& other) {
           return other->state == Attempt::State::kRunning &&
                  (other->route.sibling_url.empty() || !attempt.route.sibling_url.empty());
         });
}

void MissCollapser::StartQueuedAttempts() {
  if (is_stopped_) return;
  MonotonicTime wakeup_time = MonotonicTime::max();
  for (auto& [key, source] : sources_)
    wakeup_time = std::min(wakeup_time, StartDueAttempts(source));
  if (wakeup_time < wakeup_time_) {
    wakeup_time_ = wakeup_time;
    pack_client_.Schedule(std::chrono::ceil<milliseconds>(wakeup_time - GetMonotonicTime()),
                          [this, wakeup_time] {
                            const std::lock_guard lock(mutex_);
                            if (wakeup_time_ != wakeup_time)
                              return;  // An earlier timer has replaced this one.
                            wakeup_time_ = MonotonicTime::max();
                            StartQueuedAttempts();
                          });
  }
  if (sources_.size() > kMaxIdleSources) {
    std::erase_if(sources_, [](const auto& item) {
      return item.second.queue.empty() && item.second.window.IsIdle();
    });
  }
  ProxyMetrics::Get().pending_objects.Set(static_cast<double>(pending_objects_.size()));
}

MonotonicTime MissCollapser::StartDueAttempts(Source& source) {
  for (; !source.queue.empty(); source.queue.erase(source.queue.begin())) {
    const auto& [rank, weak_attempt] = *source.queue.begin();
    const AttemptPointer attempt = weak_attempt.lock();
    if (!attempt || attempt->state != Attempt::State::kQueued) continue;
    const MonotonicTime start_time = source.window.GetEarliestStartTime(
        rank == kDemandRank ? MissPriority::kDemand : MissPriority::kHint, attempt->queue_time);
    if (start_time > GetMonotonicTime()) return start_time;
    if (rank != kBackgroundRank) source.current_rank = std::max(source.current_rank, rank);
    StartAttempt(attempt, source);
  }
  return MonotonicTime::max();
}

void MissCollapser::StartAttempt(const AttemptPointer& attempt, Source& source) {
  if (MustDefer(*attempt)) {
    attempt->state = Attempt::State::kDeferred;
    return;
  }
  ProxyMetrics& metrics = ProxyMetrics::Get();
  (attempt->route.sibling_url.empty() ? metrics.upstream_fetches : metrics.sibling_fetches)
      .Increment();
  attempt->fetch = source.window.RecordStart(pending_objects_.at(attempt->hash).expected_size,
                                             attempt->queue_time, GetMonotonicTime());
  attempt->state = Attempt::State::kRunning;
  HttpClient& client =
      attempt->object_class == ObjectClass::kPack ? pack_client_ : metadata_client_;
  attempt->call =
      client.Start(MakeObjectRequest(attempt->hash, attempt->route),
                   [this, attempt](StatusOr<HttpClientResponse> result) {
                     pool_.Submit([this, attempt, result = std::move(result)]() mutable {
                       FinishAttempt(attempt, std::move(result));
                     });
                   });
  client.Schedule(kProgressInterval, [this, weak = std::weak_ptr(attempt)] { WatchAttempt(weak); });
}

void MissCollapser::LoadFromDisk(const Hash& hash) {
  if (const std::optional<HttpBody> body = cache_.Load(hash))
    return DeliverObject(hash, *body, true);
  const std::lock_guard lock(mutex_);
  const auto found = pending_objects_.find(hash);
  if (found == pending_objects_.end()) return;
  found->second.is_loading = false;
  ResumeDeferredAttempts(found->second);
}

// The window stays occupied until the object is stored, so a slow disk slows the fetches down.
void MissCollapser::FinishAttempt(const AttemptPointer& attempt,
                                  StatusOr<HttpClientResponse> result) {
  const MonotonicTime end_time = GetMonotonicTime();
  const uint64_t size = result.ok() ? result->body.size() : 0;
  const Status status = VerifyResult(attempt->hash, attempt->route, result);
  if (status.ok()) {
    LogDebug(
        "fetched {} of {} bytes: queued {:.3f} s, connect {:.3f} s, first byte {:.3f} s, total "
        "{:.3f} s",
        attempt->hash, size, ToSeconds(attempt->fetch.start_time - attempt->creation_time),
        ToSeconds(result->connect_time), ToSeconds(result->time_to_first_byte),
        ToSeconds(result->total_time));
    DeliverObject(attempt->hash, cache_.Store(attempt->hash, std::move(result->body)), false);
  } else {
    FailAttempt(attempt, status);
  }
  const std::lock_guard lock(mutex_);
  FetchWindow& window = sources_.at(attempt->GetSourceKey()).window;
  if (status.ok())
    window.RecordDelivery(attempt->fetch, size, result->time_to_first_byte, end_time);
  window.RecordFinish(attempt->fetch);
  StartQueuedAttempts();
}

void MissCollapser::DeliverObject(const Hash& hash, const HttpBody& body, bool is_hit) {
  std::vector<Callback> callbacks;
  {
    const std::lock_guard lock(mutex_);
    const auto node = pending_objects_.extract(hash);
    if (!node) return;
    for (const AttemptPointer& attempt : node.mapped().attempts) {
      attempt->state = Attempt::State::kEnded;
      if (attempt->call) attempt->call->Cancel();
      std::ranges::move(attempt->callbacks, std::back_inserter(callbacks));
    }
  }
  for (const Callback& callback : callbacks) callback(body, is_hit);
}

void MissCollapser::FailAttempt(const AttemptPointer& attempt, const Status& error) {
  std::unique_lock lock(mutex_);
  if (std::exchange(attempt->state, Attempt::State::kEnded) == Attempt::State::kEnded) return;
  if (!is_stopped_ && GetMonotonicTime() - last_warning_time_ > seconds(1)) {
    last_warning_time_ = GetMonotonicTime();
    LogWarning("{}", error);
  }
  ProxyMetrics::Get().fetch_failures.Increment();
  std::vector<Callback> callbacks = std::move(attempt->callbacks);
  std::erase(pending_objects_.at(attempt->hash).attempts, attempt);
  if (!attempt->route.sibling_url.empty()) {
    const AttemptPointer fallback =
        JoinAttempt(attempt->hash, {attempt->route.upstream_url}, attempt->rank);
    std::ranges::move(callbacks, std::back_inserter(fallback->callbacks));
    callbacks.clear();
  }
  const PendingObject& object = pending_objects_.at(attempt->hash);
  ResumeDeferredAttempts(object);
  if (object.attempts.empty()) pending_objects_.erase(attempt->hash);
  lock.unlock();
  for (const Callback& callback : callbacks) callback(error, false);
}

void MissCollapser::WatchAttempt(const std::weak_ptr<Attempt>& weak_attempt) {
  const std::lock_guard lock(mutex_);
  const AttemptPointer attempt = weak_attempt.lock();
  if (!attempt || attempt->state != Attempt::State::kRunning) return;
  const uint64_t received_bytes = attempt->call->GetProgress().body_bytes;
  if (received_bytes - std::exchange(attempt->watched_bytes, received_bytes) >= kMinProgressBytes) {
    return (attempt->object_class == ObjectClass::kPack ? pack_client_ : metadata_client_)
        .Schedule(kProgressInterval, [this, weak_attempt] { WatchAttempt(weak_attempt); });
  }
  attempt->state = Attempt::State::kStalled;
  ResumeDeferredAttempts(pending_objects_.at(attempt->hash));
}

}  // namespace zenith
