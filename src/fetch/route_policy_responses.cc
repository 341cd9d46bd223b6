// The rules of RoutePolicy for responses and errors: retries, cache bypasses and demotions.
#include <algorithm>
#include <utility>

#include "fetch/route_policy.h"
#include "http/protocol.h"

namespace zenith {
namespace {

using namespace fetch_tuning;

// True if `attempt` held nginx's cache lock until a late failure. Any other failure can reach all
// waiting workers: Squid shares a response, and nginx passes its lock on after each immediate 502.
// The configuration of 0.5.0 lacks kHeldLockHeader, so only its timeouts are known to be late.
bool HasHeldNginxLock(const RouteAttempt& attempt, const HttpClientResponse& response) {
  const bool is_late = response.headers.Contains(kHeldLockHeader)
                           ? response.status >= 500
                           : response.status == 504 && attempt.is_stalled;
  return is_late && attempt.cache_bypass == CacheBypass::kNone &&
         !HasPassedCache(response.headers) &&
         response.headers.Get("Server").value_or("").starts_with("nginx");
}

}  // namespace

void RoutePolicy::HandleProgressReport(RouteAttempt& attempt, const HttpHeaders& headers) {
  if (!request_.IsObject() || attempt.route.proxy == kDirect) return;
  // The hedge at another replica was omitted while the proxy did not respond.
  if (HasUnresponsiveProxy(attempt, context_.GetTime())) attempt.is_hedged = false;
  attempt.report_time = context_.GetTime();
  context_.RecordProxyReport(attempt.report_time);
  attempt.upstream_bytes_per_second = headers.GetNumber(kUpstreamRateHeader).value_or(0);
  if (attempt.upstream_bytes_per_second > 0) {
    attempt.upstream_progress_time = attempt.report_time;
    context_.RecordUpstreamProgress(attempt.report_time);
  }
  if (is_demand_) PromoteToDemand();
}

bool RoutePolicy::HandleResponse(const AttemptPointer& attempt,
                                 const StatusOr<HttpClientResponse>& response) {
  if (attempt->is_lock_probe) {
    HandleLockProbe(*attempt, response);
    return false;
  }
  if (!response.ok()) {
    HandleTransportError(attempt, response.status());
    return false;
  }
  const Route route = attempt->route;
  if (route.proxy != kDirect) {
    selector_.ReportProxyResponse(route.proxy, context_.GetTime());
    selector_.ReportProxyKind(route.proxy, IsFromZenithProxy(response->headers));
    if (response->headers.Contains(kLockProbeHeader)) context_.EnableLockProbes(route.proxy);
  }
  if (request_.IsAuxiliary()) return true;
  request_.has_seen_cache |= HasPassedCache(response->headers);
  if (response->status == 200 || response->status == 206) {
    attempt->is_range &= response->status == 206;
    attempt->is_verifying = true;
    return true;
  }
  if (response->status == kSpreadStatus && attempt->may_spread) {
    selector_.ReportHotObject(request_.key);
    RemoveAttempt(attempt);
    StartAttempt({planner_.RankProxies().front(), route.replica});
  } else {
    HandleErrorResponse(attempt, *response);
  }
  return false;
}

void RoutePolicy::HandleTransportError(const AttemptPointer& attempt, const Status& error) {
  if (request_.IsAuxiliary()) {
    error_ = error;
    RemoveAttempt(attempt);
    return RetryOrFail();
  }
  if (absl::IsOutOfRange(error)) {
    return HandleInvalidBody(attempt,
                             DataLossError("response exceeds {} bytes", request_.max_bytes));
  }
  // A proxy that streams, such as Squid, passes on a replica's stall or truncated body.
  const HttpProgress& progress = attempt->call->GetProgress();
  const bool is_first_hop_at_fault =
      absl::IsUnavailable(error)
          ? !progress.time_to_first_byte || selector_.IsZenithProxy(attempt->route.proxy)
          : !progress.has_connected;
  if (attempt->route.proxy != kDirect && is_first_hop_at_fault) {
    planner_.DemoteProxy(attempt->route.proxy, error);
  } else {
    planner_.RecordRouteFailure(attempt->route, error);
  }
  round_had_transient_error_ |= !absl::IsPermissionDenied(error);
  BypassTruncatedCopy(*attempt);
  FailAttempt(attempt, error);
  RetryOrFail();
}

// A body that ends or stalls twice after the same byte comes from a truncated copy. One such body
// may come from a failing replica, and bypassing the cache for that would defeat its collapsing.
void RoutePolicy::BypassTruncatedCopy(const RouteAttempt& attempt) {
  const uint64_t size = attempt.call->GetProgress().body_bytes;
  if (size == 0 || selector_.IsZenithProxy(attempt.route.proxy)) return;
  if (std::exchange(truncated_sizes_[attempt.route.proxy], size) != size) return;
  request_.cache_bypass =
      std::max(request_.cache_bypass, EscalateCacheBypass(attempt.cache_bypass));
}

void RoutePolicy::HandleErrorResponse(const AttemptPointer& attempt,
                                      const HttpClientResponse& response) {
  const Route route = attempt->route;
  Status error = response.ToStatus();
  if (error.ok()) error = UnavailableError("unexpected HTTP status {}", response.status);
  error = MakeRouteError(route, error);
  if (absl::IsNotFound(error)) {
    planner_.PenalizeReplica(route.replica);
    denying_replicas_.insert(route.replica);
  } else if (response.status == 503 && IsFromZenithProxy(response.headers)) {
    planner_.PenalizeProxy(route.proxy);
  } else {
    planner_.RecordRouteFailure(route, error);
  }
  round_had_transient_error_ |=
      response.status >= 500 || response.status == 429 || response.status == 408;
  FailAttempt(attempt, error);
  // Every other proxy would hold this long poll until its own timeout, while another replica may
  // already serve a newer revision.
  if (response.status == 504 && request_.server_wait > Duration(0)) return FailCallers(error);
  if (HasHeldNginxLock(*attempt, response)) BypassCacheLock(route);
  // If every replica has returned 404, skip the remaining proxies.
  if (absl::IsNotFound(error) && request_.IsObject() &&
      std::ranges::includes(denying_replicas_, selector_.ListReplicasInUse())) {
    if (request_.cache_bypass == CacheBypass::kUniqueUrl) {
      if (!StartAttemptAtUnaskedProxy()) FailCallers(error);
      return;
    }
    request_.cache_bypass = CacheBypass::kUniqueUrl;
    return ScheduleRound();
  }
  RetryOrFail();
}

// nginx holds all requests for an object behind one, whichever replica they name. Only that one
// fails when its replica stalls, so one worker bypasses the lock, and its response releases the
// rest. A single replica is asked again, because nginx gives a bypass a longer timeout.
void RoutePolicy::BypassCacheLock(Route failed_route) {
  const int proxy = failed_route.proxy;
  if (proxy == kDirect || !request_.IsObject()) return;
  const auto is_blocked = [&](const AttemptPointer& attempt) {
    return attempt->route.proxy == proxy && attempt->is_stalled &&
           attempt->cache_bypass == CacheBypass::kNone &&
           !attempt->call->GetProgress().time_to_first_byte;
  };
  auto blocked = std::ranges::find_if(attempts_, [&](const AttemptPointer& attempt) {
    const auto probe = lock_probes_.find(attempt->route);
    return is_blocked(attempt) && probe != lock_probes_.end() && probe->second.has_succeeded;
  });
  if (blocked == attempts_.end()) blocked = std::ranges::find_if(attempts_, is_blocked);
  Route route = failed_route;
  if (blocked != attempts_.end()) {
    route = (*blocked)->route;
    RemoveAttempt(*blocked);
  } else if (selector_.ListReplicasInUse().size() > 1) {
    return;
  }
  const CacheBypass previous_bypass = request_.cache_bypass;
  request_.cache_bypass = std::max(previous_bypass, CacheBypass::kRevalidate);
  StartAttempt(route);
  request_.cache_bypass = previous_bypass;
}

// A proxy that resolves the replicas' names wrongly gets 404 from other servers.
bool RoutePolicy::StartAttemptAtUnaskedProxy() {
  planner_.AllowBackupProxies();
  std::vector<int> proxies = planner_.RankProxies();
  std::erase_if(proxies, [&](int proxy) { return asked_proxies_.contains(proxy); });
  return StartNextAttempt(proxies, planner_.RankReplicas());
}

void RoutePolicy::HandleInvalidBody(const AttemptPointer& attempt, const Status& cause) {
  const Route route = attempt->route;
  const Status error = MakeRouteError(route, cause);
  context_.counters().verification_failures.Add();
  FailAttempt(attempt, error);
  CacheBypass& cache_bypass = request_.IsObject() && selector_.IsZenithProxy(route.proxy)
                                  ? proxy_cache_bypasses_[route.proxy]
                                  : request_.cache_bypass;
  cache_bypass = std::max(cache_bypass, EscalateCacheBypass(attempt->cache_bypass));
  // A Zenith proxy verifies what it serves. Any other may just pass on the replica's bytes.
  if (attempt->cache_bypass != CacheBypass::kNone && selector_.IsZenithProxy(route.proxy)) {
    if (request_.IsObject()) context_.SetFailedRequest(route.proxy, request_);
    planner_.DemoteProxy(route.proxy, error);
  } else if (attempt->cache_bypass == CacheBypass::kUniqueUrl) {
    planner_.RecordRouteFailure(route, error);
  } else {
    return StartAttempt(route);
  }
  RetryOrFail();
}

void RoutePolicy::HandleSuccess(const RouteAttempt& attempt, const HttpClientResponse& response) {
  if (request_.IsAuxiliary()) return;
  // Credit the replica that kUpstreamHeader names, since a proxy answers all waiting requests for
  // an object from whichever replica delivered it first.
  Route route = attempt.route;
  const std::optional<int> upstream =
      selector_.FindReplica(response.headers.Get(kUpstreamHeader).value_or(""));
  if (upstream && selector_.IsZenithProxy(route.proxy)) route.replica = *upstream;
  if (request_.IsObject()) {
    const MonotonicTime now = context_.GetTime();
    context_.EndOutage();
    if (now - attempt.start_time >= kProgressReportInterval) context_.RecordUpstreamProgress(now);
  }
  for (const AttemptPointer& other : attempts_) {
    const bool has_lost_to_backup =
        selector_.IsBackupProxy(route.proxy) && !selector_.IsBackupProxy(other->route.proxy);
    if (other->is_stalled || has_lost_to_backup) {
      planner_.AddSuspectRoute(other->route, MakeStallError(other->route));
    }
    // A hit in another proxy does not show that its WAN is faster.
    if (comparison_ && other->route == route &&
        (upstream || !comparison_->is_waiting_for_upstream)) {
      const auto size =
          static_cast<double>(upstream ? request_.max_bytes : response.GetBody().size());
      DemoteIfSlower(route, size / ToSeconds(context_.GetTime() - other->start_time));
    }
  }
  planner_.RecordWorkingRoute(route, route.proxy == kDirect || upstream);
}

void RoutePolicy::FailAttempt(const AttemptPointer& attempt, const Status& error) {
  context_.counters().failed_requests.Add();
  if (context_.options().on_request_error) context_.options().on_request_error(error);
  if (error_.ok() || !absl::IsNotFound(error)) error_ = error;
  const MonotonicTime progress_time = attempt->GetProgressTime(context_.GetTime());
  if (progress_time > past_progress_time_ && ++failed_progress_count_ <= kMaxFailedProgressCount) {
    past_progress_time_ = progress_time;
  }
  max_failed_body_bytes_ =
      std::max(max_failed_body_bytes_, attempt->call->GetProgress().body_bytes);
  RemoveAttempt(attempt);
}

void RoutePolicy::RetryOrFail() {
  // Wait for any attempt that is not hedged: its failure calls this again, and its stall starts a
  // hedge.
  if (!std::ranges::all_of(attempts_, &RouteAttempt::is_hedged)) return;
  const std::vector<int> proxies = planner_.RankProxies();
  const std::vector<int> replicas = planner_.RankReplicas();
  const size_t round_size =
      std::min(proxies.size() * replicas.size(), std::max(kMaxRoundSize, replicas.size()));
  if (round_attempt_count_ < round_size && StartNextAttempt(proxies, replicas)) return;
  if (attempts_.empty() && StartNextAttempt(planner_.AllowBackupProxies(), replicas)) return;
  if (!request_.IsObject() || (!round_had_transient_error_ && completed_round_count_ > 0)) {
    if (attempts_.empty()) FailCallers(error_);
    return;
  }
  // A cache may have stored an error.
  if (!round_had_transient_error_) request_.cache_bypass = CacheBypass::kUniqueUrl;
  ScheduleRound();
}

// A caller that has joined during this round may be younger than `error`, so it gets new rounds.
void RoutePolicy::FailCallers(Status error) {
  failure_ = std::move(error);
  failure_time_ = round_start_time_;
  error_ = OkStatus();
  completed_round_count_ = 0;
  ScheduleRound();
}

void RoutePolicy::ScheduleRound() {
  planner_.DemoteSuspectReplicas();
  const Duration backoff =
      kFirstRetryDelay * (1 << std::min(completed_round_count_++, kMaxRetryDoublings));
  const Duration delay = backoff / 2 + Duration(context_.GenerateRandomNumber() % backoff.count());
  next_round_time_ = context_.GetTime() + delay;
  driver_.ScheduleTimer(delay);
}

}  // namespace zenith
