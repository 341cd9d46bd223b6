#include "proxy/miss_collapser.h"

#include <algorithm>

#include "base/logging.h"
#include "http/protocol.h"
#include "proxy/metrics.h"
#include "proxy/siblings/sibling_fetch.h"
#include "proxy/tuning.h"
#include "proxy/upstream_error.h"
#include "proxy/upstream_fetch.h"

namespace zenith {
namespace {

using namespace proxy_tuning;

// Longer than kStallTime, since concurrent reads of a working disk delay each other.
constexpr Duration kMaxLoadTime = 4 * kStallTime;

int GetPoolThreadCount() {
  static const int kThreadCount = std::max(4, GetCoreCount());
  return kThreadCount;
}

// Returns what `result`, the response to a request for `part`, holds: that part or the whole
// object.
StatusOr<ObjectPart> VerifyResult(const ObjectPart& part, const FetchRoute& route,
                                  const std::string& source_url,
                                  const StatusOr<HttpClientResponse>& result) {
  ProxyMetrics& metrics = ProxyMetrics::Get();
  const std::string url = source_url + MakeObjectUrlPath(part.object.hash);
  const bool is_part =
      result.ok() && !part.IsWhole() &&
      (result->status == 206 || (result->status == 200 && result->headers.Contains(kPartHeader)));
  if (!is_part) ZENITH_RETURN_IF_ERROR(CheckUpstreamResult(url, result));
  const uint64_t size = result->body.size();
  (route.IsSibling() ? metrics.sibling_bytes : metrics.upstream_bytes)
      .Increment(static_cast<double>(size));
  if (is_part ? size != part.CountBytes() : ComputeHash(result->body) != part.object.hash) {
    metrics.verification_failures.Increment();
    return DataLossError("{}: the {} bytes received do not match the {}", url, size,
                         is_part ? "requested ranges" : "hash");
  }
  metrics.fetch_seconds.Observe(ToSeconds(result->total_time));
  if (is_part) metrics.part_fetches.Increment();
  return is_part ? part : ObjectPart{{part.object.hash, size}};
}

// Returns the route to try before `error` is reported, if there is one.
std::optional<FetchRoute> GetFallbackRoute(const MissRequest& request, const Status& error) {
  const FetchRoute& route = request.route;
  if (route.upstream_url.empty()) return std::nullopt;
  if (route.IsSibling() || route.is_balanced) return FetchRoute{route.upstream_url};
  // Only a whole object is fetched past caches, since only that can be verified.
  if (!absl::IsDataLoss(error) || !request.part.IsWhole() ||
      route.cache_bypass == CacheBypass::kUniqueUrl)
    return std::nullopt;
  return FetchRoute{route.upstream_url, "", EscalateCacheBypass(route.cache_bypass)};
}

}  // namespace

uint64_t GetWorkerFlowId(const HttpRequest& request) {
  return std::hash<std::string>()(request.client_address) ^
         ParseFetchHeader(request.headers).worker_id;
}

MissCollapser::MissCollapser(PartCache* cache, HttpClient* client, SiblingSet* siblings,
                             SharedObjectLog* shared_objects, const ManifestCache* manifests)
    : cache_(*cache),
      client_(*client),
      siblings_(*siblings),
      shared_objects_(*shared_objects),
      balancer_(*manifests),
      check_timer_(client_, [this] { CheckPendingObjects(); }),
      load_pool_("proxy-load", GetPoolThreadCount()),
      // The links' windows already bound the number of queued verifications.
      verification_pool_("proxy-verify", GetPoolThreadCount(), SIZE_MAX),
      demand_verification_pool_("proxy-demand", GetPoolThreadCount(), SIZE_MAX) {}

void MissCollapser::AddWaiter(const MissRequest& request, MissWaiter waiter) {
  const auto [found, is_new] = pending_objects_.try_emplace(MakeKey(request.part));
  PendingObject& object = found->second;
  if (is_new && cache_.Contains(request.part)) StartLoading(request.part, object);
  const auto report_progress = waiter.report_progress;
  const Attempt& attempt =
      JoinAttempt(object, PlanFirstAttempt(object, request), {std::move(waiter)});
  if (report_progress) report_progress(GetProgressRate(object, attempt));
}

void MissCollapser::AddHint(const MissRequest& request) {
  const PartKey key = MakeKey(request.part);
  if (const auto found = pending_objects_.find(key); found != pending_objects_.end()) {
    for (Attempt& attempt : found->second.attempts) attempt.Promote(request);
    StartDeferredAttempts(found->second);
  } else if (pending_objects_.size() >= kMaxPendingObjects) {
    ProxyMetrics::Get().dropped_hints.Increment();
  } else if (!cache_.Contains(request.part)) {
    PendingObject& object = pending_objects_[key];
    JoinAttempt(object, PlanFirstAttempt(object, request)).is_hinted = true;
  }
}

std::vector<ObjectPart> MissCollapser::ListPendingParts(const ObjectRef& object) const {
  std::vector<ObjectPart> parts;
  for (auto item = pending_objects_.lower_bound({object.hash, {}});
       item != pending_objects_.end() && item->first.first == object.hash; ++item) {
    parts.push_back({object, item->first.second});
  }
  return parts;
}

bool MissCollapser::IsUnderway(const Hash& object) const {
  const auto found = pending_objects_.find({object, {}});
  return found != pending_objects_.end() &&
         (found->second.is_loading ||
          std::ranges::any_of(found->second.attempts, [](const Attempt& attempt) {
            return !attempt.route().IsLookup() && attempt.fetch && attempt.fetch->HasStarted();
          }));
}

MissRequest MissCollapser::PlanFirstAttempt(const PendingObject& object,
                                            MissRequest request) const {
  FetchRoute& route = request.route;
  if (route.IsSibling() || route.cache_bypass != CacheBypass::kNone) return request;
  const bool has_reached_upstream = std::ranges::any_of(object.attempts, [&](const Attempt& other) {
    return !other.route().IsSibling() && other.route().upstream_url == route.upstream_url;
  });
  if (!has_reached_upstream) {
    route = siblings_.PlanRoute(request.part.object.hash, route.upstream_url, request.may_forward);
  }
  if (!route.IsSibling()) route = PlanUpstreamRoute(object, request);
  return request;
}

FetchRoute MissCollapser::PlanUpstreamRoute(const PendingObject& object,
                                            const MissRequest& request) const {
  FetchRoute route{request.route.upstream_url};
  route.is_balanced = request.priority != FetchPriority::kDemand &&
                      request.part.CountBytes() > kMaxSmallTransferBytes &&
                      std::ranges::count(object.attempts, route, &Attempt::route) == 0 &&
                      balancer_.HasAlternatives(route.upstream_url);
  return route;
}

// A worker cannot hedge around an upstream that it has not named. So its request waits in an
// attempt at the one that it has named, which starts if the balanced attempt is stalled or slow.
void MissCollapser::MoveWaitersToNamedUpstream(PendingObject& object) {
  for (Attempt& attempt : object.attempts) {
    if (!attempt.HasOtherUpstream() || attempt.waiters.empty()) continue;
    MissRequest request = attempt.request;
    request.route.is_balanced = false;
    attempt.is_hinted = true;
    JoinAttempt(object, request, std::exchange(attempt.waiters, {}));
  }
}

void MissCollapser::Attempt::Promote(const MissRequest& other) {
  if (other.priority > request.priority) return;
  request.priority = other.priority;
  if (fetch) fetch->Promote(other.priority, other.flow_id);
}

MissCollapser::Attempt& MissCollapser::JoinAttempt(PendingObject& object,
                                                   const MissRequest& request,
                                                   std::vector<MissWaiter> waiters) {
  auto attempt = std::ranges::find(object.attempts, request.route, &Attempt::route);
  if (attempt == object.attempts.end()) attempt = object.attempts.insert(attempt, {request});
  attempt->Promote(request);
  std::ranges::move(waiters, std::back_inserter(attempt->waiters));
  StartDeferredAttempts(object);
  check_timer_.RunAfter(kProgressReportInterval);
  ProxyMetrics::Get().pending_objects.Set(static_cast<double>(pending_objects_.size()));
  return *attempt;
}

void MissCollapser::StartDeferredAttempts(PendingObject& object) {
  if (object.is_loading) return;
  for (Attempt& attempt : object.attempts) {
    if (attempt.fetch) continue;
    const MissRequest& request = attempt.request;
    const MonotonicTime now = GetMonotonicTime();
    const bool may_compare =
        request.route.IsSibling() ||
        (request.priority == FetchPriority::kDemand && comparison_tokens_.HasToken(now));
    if (Attempt* other =
            FindBlockingAttempt(object, attempt, may_compare ? kSlowSourceBytesPerSecond : 1)) {
      other->Promote(request);
      continue;
    }
    attempt.is_comparison = !request.route.IsSibling() && FindBlockingAttempt(object, attempt, 1);
    if (attempt.is_comparison) comparison_tokens_.TakeToken(now);
    attempt.fetch_time = now;
    attempt.fetch = StartFetch(request);
  }
}

std::unique_ptr<ObjectFetch> MissCollapser::StartFetch(const MissRequest& request) {
  const FetchRoute& route = request.route;
  auto callback = std::bind_front(&MissCollapser::VerifyAndStore, this, request.part, route,
                                  cache_.inventory_count(), GetMonotonicTime());
  if (route.IsSibling()) {
    return std::make_unique<SiblingFetch>(GetLink(route), siblings_, request, std::move(callback));
  }
  return std::make_unique<UpstreamFetch>(GetLink(route), balancer_, request, std::move(callback));
}

MissCollapser::Attempt* MissCollapser::FindBlockingAttempt(PendingObject& object,
                                                           const Attempt& attempt,
                                                           double min_bytes_per_second) {
  const MonotonicTime now = GetMonotonicTime();
  for (Attempt& other : object.attempts) {
    if (!other.fetch || (other.route().is_forwarded && !attempt.route().is_forwarded)) continue;
    const double rate = other.fetch->GetRecentBytesPerSecond(kReconnectDelay, now);
    const Duration min_age = rate > 0 ? kProgressReportInterval / 2 : kReconnectDelay;
    if (now - other.fetch_time < min_age || rate >= min_bytes_per_second) return &other;
  }
  return nullptr;
}

uint64_t MissCollapser::GetProgressRate(PendingObject& object, const Attempt& attempt) {
  if (object.is_loading) return static_cast<uint64_t>(kSlowSourceBytesPerSecond);
  const Attempt* source = attempt.fetch ? &attempt : FindBlockingAttempt(object, attempt, 1);
  if (source == nullptr) return 0;
  return static_cast<uint64_t>(
      source->fetch->GetRecentBytesPerSecond(kProgressReportInterval, GetMonotonicTime()));
}

void MissCollapser::CheckPendingObjects() {
  for (auto next = pending_objects_.begin(); next != pending_objects_.end();) {
    const auto current = next++;
    PendingObject& object = current->second;
    if (object.is_loading && IsLoadStalled(object)) {
      object.is_loading = false;
      if (log_throttle_.ShouldLog())
        LogWarning("the cache disk has not delivered {}, so it is fetched again",
                   current->first.first);
    }
    MoveWaitersToNamedUpstream(object);
    for (Attempt& attempt : object.attempts) {
      if (attempt.fetch) attempt.fetch->Rebalance();
      if (attempt.waiters.empty()) continue;
      const uint64_t rate = GetProgressRate(object, attempt);
      std::erase_if(attempt.waiters, [rate](const MissWaiter& waiter) {
        return waiter.report_progress && !waiter.report_progress(rate);
      });
    }
    object.attempts.remove_if(
        [](const Attempt& attempt) { return attempt.waiters.empty() && !attempt.is_hinted; });
    StartDeferredAttempts(object);
    if (object.attempts.empty()) pending_objects_.erase(current);
  }
  ProxyMetrics::Get().pending_objects.Set(static_cast<double>(pending_objects_.size()));
  if (!pending_objects_.empty()) check_timer_.RunAfter(kProgressReportInterval);
}

std::shared_ptr<UpstreamLink> MissCollapser::GetLink(const FetchRoute& route) {
  constexpr size_t kMaxUnusedLinks = 64;
  const std::pair key(
      std::string(GetUrlOrigin(route.IsSibling() ? route.sibling_url : route.upstream_url)),
      route.is_forwarded);
  if (const auto found = links_.find(key); found != links_.end()) return found->second;
  if (links_.size() >= kMaxUnusedLinks) {
    std::erase_if(links_, [](const auto& item) { return item.second.use_count() == 1; });
  }
  return links_[key] = std::make_shared<UpstreamLink>(client_);
}

void MissCollapser::StartLoading(const ObjectPart& part, PendingObject& object) {
  const MonotonicTime now = GetMonotonicTime();
  const bool are_all_threads_hung =
      load_count_ >= GetPoolThreadCount() && now - load_progress_time_ > kStallTime;
  if (are_all_threads_hung) return;
  object.load_queue_time = now;
  object.load_start_time = std::make_shared<std::atomic<MonotonicTime>>(MonotonicTime::max());
  object.is_loading = load_pool_.TrySubmit([this, part, start_time = object.load_start_time] {
    *start_time = GetMonotonicTime();
    const uint64_t inventory_count = cache_.inventory_count();
    client_.Post([this, key = MakeKey(part), inventory_count, body = cache_.Load(part)] {
      --load_count_;
      load_progress_time_ = GetMonotonicTime();
      if (body && inventory_count == cache_.inventory_count()) return DeliverPart(key, {*body});
      const auto found = pending_objects_.find(key);
      if (found == pending_objects_.end()) return;
      found->second.is_loading = false;
      StartDeferredAttempts(found->second);
    });
  });
  if (object.is_loading && load_count_++ == 0) load_progress_time_ = GetMonotonicTime();
}

// Other loads may come from the page cache, so their progress excuses only the time in the queue.
bool MissCollapser::IsLoadStalled(const PendingObject& object) const {
  const MonotonicTime now = GetMonotonicTime();
  return now - std::max(load_progress_time_, object.load_queue_time) > kStallTime ||
         object.load_start_time->load() < now - kMaxLoadTime;
}

// The attempt keeps its part of the window until the object is stored, so a slow disk slows the
// fetches down.
void MissCollapser::VerifyAndStore(const ObjectPart& part, const FetchRoute& route,
                                   uint64_t inventory_count, MonotonicTime start_time,
                                   const std::string& source_url,
                                   StatusOr<HttpClientResponse> result) {
  const auto found = pending_objects_.find(MakeKey(part));
  const bool is_demand = found != pending_objects_.end() &&
                         std::ranges::any_of(found->second.attempts, [](const Attempt& attempt) {
                           return attempt.request.priority == FetchPriority::kDemand;
                         });
  ThreadPool& pool = is_demand ? demand_verification_pool_ : verification_pool_;
  pool.Submit([this, part, route, inventory_count, start_time, source_url, is_demand,
               result = std::move(result)]() mutable {
    const PartKey key = MakeKey(part);
    const StatusOr<ObjectPart> received = VerifyResult(part, route, source_url, result);
    if (!received.ok()) {
      client_.Post(
          [this, key, route, error = received.status()] { FailAttempt(key, route, error); });
      return;
    }
    const Hash& hash = part.object.hash;
    const bool is_admitted =
        route.IsSibling()
            ? cache_.suspects().AdmitFromSibling(hash, result->headers.Contains(kSuspectHeader))
            : cache_.suspects().AdmitFromUpstream(
                  received->object, received->IsWhole() ? result->body : std::string_view(),
                  source_url, start_time);
    const MissResult stored{
        .body = is_admitted
                    ? cache_.Store(*received, std::move(result->body), inventory_count, is_demand)
                    : HttpBody::FromString(std::move(result->body)),
        .has_crossed_wan = !route.IsSibling() || result->headers.Get(kCacheHeader) == kCacheMiss,
        .upstream_url = route.IsSibling() ? "" : source_url};
    shared_objects_.RecordStore(*received);
    client_.Post([this, key, route, stored, inventory_count, is_whole = received->IsWhole()] {
      if (inventory_count != cache_.inventory_count()) return RestartAttempt(key, route);
      is_whole ? DeliverObject(key.first, stored) : DeliverPart(key, stored);
    });
  });
}

void MissCollapser::DeliverObject(const Hash& hash, const MissResult& result) {
  for (const auto& [object, ranges] : ListPendingParts({hash})) {
    MissResult part_result = result;
    if (!ranges.empty() && ranges.back().GetEndOffset() > result.body.size()) {
      const auto node = pending_objects_.extract({hash, ranges});
      const Status error = InvalidArgumentError("object {} has {} bytes", hash, result.body.size());
      for (const Attempt& attempt : node.mapped().attempts) {
        for (const MissWaiter& waiter : attempt.waiters) waiter.on_result(error);
      }
      continue;
    }
    if (!ranges.empty()) part_result.body = result.body.Select(ranges);
    DeliverPart({hash, ranges}, part_result);
  }
}

void MissCollapser::DeliverPart(const PartKey& key, const MissResult& result) {
  const auto node = pending_objects_.extract(key);
  if (!node) return;
  ProxyMetrics::Get().pending_objects.Set(static_cast<double>(pending_objects_.size()));
  const StatusOr<MissResult> shared_result = result;
  for (const Attempt& attempt : node.mapped().attempts) {
    if (attempt.is_comparison && attempt.route().upstream_url == result.upstream_url) {
      comparison_tokens_.Refill();
    }
    if (attempt.HasOtherUpstream() && result.has_crossed_wan &&
        attempt.fetch->source_url() != result.upstream_url) {
      balancer_.ExcludeUpstream(attempt.fetch->source_url(), kBalancingBackoff);
    }
    for (const MissWaiter& waiter : attempt.waiters) waiter.on_result(shared_result);
  }
}

void MissCollapser::RestartAttempt(const PartKey& key, const FetchRoute& route) {
  const auto found = pending_objects_.find(key);
  if (found == pending_objects_.end()) return;
  for (Attempt& attempt : found->second.attempts) {
    if (attempt.route() == route) attempt.fetch.reset();
  }
  // A hint is dropped like the cached objects, which the inventory erases.
  found->second.attempts.remove_if(
      [](const Attempt& attempt) { return !attempt.fetch && attempt.waiters.empty(); });
  StartDeferredAttempts(found->second);
  if (found->second.attempts.empty()) pending_objects_.erase(found);
}

void MissCollapser::FailAttempt(const PartKey& key, const FetchRoute& route, const Status& error) {
  const auto found = pending_objects_.find(key);
  if (found == pending_objects_.end()) return;
  PendingObject& object = found->second;
  const auto attempt = std::ranges::find(object.attempts, route, &Attempt::route);
  if (attempt == object.attempts.end()) return;
  if (!route.IsLookup() || absl::IsDataLoss(error)) {
    if (log_throttle_.ShouldLog()) LogWarning("{}", error);
    ProxyMetrics::Get().fetch_failures.Increment();
  }
  if (attempt->HasOtherUpstream()) {
    balancer_.ExcludeUpstream(attempt->fetch->source_url(), absl::IsNotFound(error)
                                                                ? kNotFoundBalancingBackoff
                                                                : kBalancingBackoff);
  }
  Attempt failed = std::move(*attempt);
  object.attempts.erase(attempt);
  if (const std::optional<FetchRoute> fallback_route = GetFallbackRoute(failed.request, error)) {
    failed.request.route =
        route.IsSibling() ? PlanUpstreamRoute(object, failed.request) : *fallback_route;
    JoinAttempt(object, failed.request, std::move(failed.waiters)).is_hinted |= failed.is_hinted;
    return;
  }
  StartDeferredAttempts(object);
  if (object.attempts.empty()) pending_objects_.erase(found);
  for (const MissWaiter& waiter : failed.waiters) waiter.on_result(error);
}

}  // namespace zenith
