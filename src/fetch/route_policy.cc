#include "fetch/route_policy.h"

#include <algorithm>
#include <utility>

#include "http/protocol.h"

namespace zenith {
namespace {

using namespace fetch_tuning;

// After this many timeouts with only progress reports, other routes are tried too.
constexpr int kTimeoutsPerOverdueBody = 4;

MonotonicTime GetAttemptProgressTime(const RouteAttempt& attempt, MonotonicTime now) {
  if (attempt.is_verifying) return now;
  return std::max(attempt.upstream_progress_time, attempt.call->GetProgress().body_time);
}

double GetBytesPerSecond(const RouteAttempt& attempt, MonotonicTime now) {
  const auto body_bytes = static_cast<double>(attempt.call->GetProgress().body_bytes);
  return attempt.upstream_bytes_per_second.value_or(body_bytes /
                                                    ToSeconds(now - attempt.start_time));
}

// True if `attempt` held nginx's cache lock until a timeout. Any other failure can reach all
// waiting workers: Squid shares a response, and nginx passes its lock on after each immediate 502.
bool HasTimedOutInNginx(const RouteAttempt& attempt, const HttpClientResponse& response) {
  return response.status == 504 && attempt.is_stalled &&
         attempt.cache_bypass == CacheBypass::kNone && !HasPassedCache(response.headers) &&
         response.headers.Get("Server").value_or("").starts_with("nginx");
}

}  // namespace

// Requests.

void RoutePolicy::Start() {
  SetSuspended(false);
  StartRound();
}

void RoutePolicy::SetSuspended(bool is_suspended) {
  const MonotonicTime now = context_.GetTime();
  past_progress_time_ = GetProgressTime(now);
  is_running_ = !is_suspended;
  comparison_.reset();
  stall_time_.reset();
  for (const AttemptPointer& attempt : attempts_) {
    is_suspended ? attempt->call->Suspend() : attempt->call->Resume();
    attempt->start_time = now;
  }
}

void RoutePolicy::PromoteToDemand() {
  if (!std::exchange(is_demand_, true)) demand_time_ = context_.GetTime();
  for (const AttemptPointer& attempt : attempts_) {
    // Only a miss is queued at the proxy, and a miss gets a report at once.
    if (attempt->upstream_bytes_per_second && std::exchange(attempt->is_speculative, false)) {
      driver_.SendPromotion(attempt->route);
    }
  }
}

void RoutePolicy::Stop() {
  next_round_time_.reset();
  while (!attempts_.empty()) RemoveAttempt(attempts_.front());
}

HttpCall* RoutePolicy::GetLeadingCall() const {
  const auto leader = std::ranges::max_element(attempts_, {}, [](const AttemptPointer& attempt) {
    return attempt->call->GetProgress().body_bytes;
  });
  return leader == attempts_.end() ? nullptr : (*leader)->call.get();
}

void RoutePolicy::StartRound() {
  round_start_time_ = context_.GetTime();
  next_round_time_.reset();
  round_attempt_count_ = 0;
  round_had_transient_error_ = false;
  denying_replicas_.clear();
  StartNextAttempt(planner_.RankProxies(), planner_.RankReplicas());
}

bool RoutePolicy::StartNextAttempt(std::span<const int> proxies, std::span<const int> replicas) {
  std::vector<Route> busy_routes;
  for (const AttemptPointer& attempt : attempts_) busy_routes.push_back(attempt->route);
  const std::optional<Route> route = planner_.TakeNextRoute(proxies, replicas, busy_routes);
  if (!route) return false;
  ++round_attempt_count_;
  StartAttempt(*route);
  return true;
}

void RoutePolicy::StartAttempt(Route route) {
  HttpClientRequest request = MakeHttpRequest(selector_, route, request_);
  const auto attempt = std::make_shared<RouteAttempt>(
      RouteAttempt{.route = route,
                   .cache_bypass = request_.cache_bypass,
                   .is_range = request.range.has_value(),
                   .may_spread = request.headers.Contains(kMaySpreadHeader),
                   .start_time = context_.GetTime() + request_.server_wait});
  if (request_.IsObject()) context_.counters().requests.Add();
  if (request_.IsObject() && route.proxy != kDirect) {
    // Another cache passes the header on to a Zenith parent, but neither reports nor promotions.
    const bool is_zenith_proxy = selector_.IsZenithProxy(route.proxy);
    attempt->is_speculative = is_zenith_proxy && !is_demand_;
    AddFetchHeader(
        {request_.max_bytes, context_.worker_id(), attempt->is_speculative, is_zenith_proxy,
         context_.options().needs_whole_packs ? PackNeed::kWhole : PackNeed::kRange},
        request.headers);
  }
  if (request_.IsAuxiliary()) driver_.ScheduleTimer(kAuxiliaryHedgeDelay);
  if (selector_.proxy_count() > 1 && !selector_.HasProxyAnswered(route.proxy))
    driver_.ScheduleTimer(kFirstResponseTimeout);
  attempt->call = driver_.StartRequest(attempt, std::move(request));
  attempts_.push_back(attempt);
  asked_replicas_.insert(route.replica);
  asked_proxies_.insert(route.proxy);
}

// `attempt` is a copy, because the argument may be the element that this erases.
void RoutePolicy::RemoveAttempt(AttemptPointer attempt) {
  attempt->has_ended = true;
  if (!attempt->is_verifying) attempt->call->Cancel();
  if (comparison_ && comparison_->route == attempt->route) comparison_.reset();
  attempts_.erase(std::ranges::find(attempts_, attempt));
}

// Responses.

void RoutePolicy::HandleProgressReport(RouteAttempt& attempt, const HttpHeaders& headers) {
  if (!request_.IsObject() || attempt.route.proxy == kDirect) return;
  attempt.report_time = context_.GetTime();
  attempt.upstream_bytes_per_second = headers.GetNumber(kUpstreamRateHeader).value_or(0);
  if (attempt.upstream_bytes_per_second > 0) {
    attempt.upstream_progress_time = attempt.report_time;
    context_.RecordUpstreamProgress(attempt.report_time);
  }
  if (is_demand_) PromoteToDemand();
}

bool RoutePolicy::HandleResponse(const AttemptPointer& attempt,
                                 const StatusOr<HttpClientResponse>& response) {
  if (!response.ok()) {
    HandleTransportError(attempt, response.status());
    return false;
  }
  const Route route = attempt->route;
  context_.RecordResponse(route.proxy);
  if (route.proxy != kDirect)
    selector_.ReportProxyKind(route.proxy, IsFromZenithProxy(response->headers));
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
  if (HasTimedOutInNginx(*attempt, response)) BypassCacheLock(route);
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
  const auto blocked = std::ranges::find_if(attempts_, [&](const AttemptPointer& attempt) {
    return attempt->route.proxy == proxy && attempt->is_stalled &&
           attempt->cache_bypass == CacheBypass::kNone &&
           !attempt->call->GetProgress().time_to_first_byte;
  });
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
  request_.cache_bypass =
      std::max(request_.cache_bypass, EscalateCacheBypass(attempt->cache_bypass));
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
  if (request_.IsObject()) context_.EndOutage();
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
  const MonotonicTime progress_time = GetAttemptProgressTime(*attempt, context_.GetTime());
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

// Hedges.

void RoutePolicy::HandleTimer() {
  const MonotonicTime now = context_.GetTime();
  if (next_round_time_ && now >= *next_round_time_) StartRound();
  if (!is_running_) return;
  for (const AttemptPointer& attempt : attempts_) {
    const bool was_stalled = std::exchange(attempt->is_stalled, IsStalled(*attempt, now));
    // If `attempt` had only paused, its hedges would download the object again over the same link.
    if (was_stalled && !attempt->is_stalled && attempts_.size() > 1 && !comparison_ &&
        now - GetAttemptProgressTime(*attempt, now) < kStallTime) {
      comparison_ = MakeComparison(*attempt, now);
    }
    // Keep the highest rate, since a single reading is too low during slow start or a burst of
    // loss.
    if (comparison_ && comparison_->route == attempt->route) {
      comparison_->bytes_per_second =
          std::max(comparison_->bytes_per_second, MakeComparison(*attempt, now).bytes_per_second);
    }
    if (!attempt->is_hedged && !attempt->is_verifying) HedgeIfNeeded(*attempt, now);
  }
  if (request_.IsObject()) HedgeAtUnaskedReplica();
  if (selector_.HasBackupProxies()) HedgeAtBackupProxyIfDue(now);
  if (comparison_ && now >= comparison_->end_time) EndComparison(comparison_->route, now);
}

// True if a proxy has reported a fast upstream for long, but sent no byte. CompareIfSlow covers
// lower rates.
bool RoutePolicy::HasOverdueBody(const RouteAttempt& attempt, MonotonicTime now) const {
  return is_demand_ && attempt.upstream_bytes_per_second >= kSlowSourceBytesPerSecond &&
         attempt.call->GetProgress().body_bytes == 0 &&
         now - std::max(attempt.start_time, demand_time_) >=
             kTimeoutsPerOverdueBody * request_.timeout;
}

bool RoutePolicy::IsStalled(const RouteAttempt& attempt, MonotonicTime now) const {
  if (HasOverdueBody(attempt, now)) return true;
  const Duration idle_time =
      now - std::max(attempt.start_time, GetAttemptProgressTime(attempt, now));
  if (idle_time < kStallTime || request_.IsAuxiliary()) return false;
  // On a congested link, single connections pause while others receive.
  const LinkState link = context_.GetLinkState();
  const bool may_be_congested =
      now - attempt.report_time >= kStallTime && now - link.receive_time < kStallTime;
  return idle_time >= (may_be_congested ? link.max_connection_pause : kStallTime) +
                          kStallRoundTrips * selector_.GetReplicaLatency(attempt.route.replica);
}

// A Zenith proxy responds at once, also during a miss. Any other may have to ask the replica first.
bool RoutePolicy::HasSilentProxy(const RouteAttempt& attempt, MonotonicTime now) const {
  const auto [proxy, replica] = attempt.route;
  const int round_trip_count = selector_.IsZenithProxy(proxy) ? 0 : kStallRoundTrips;
  return selector_.IsProxySilent(proxy) && !attempt.call->GetProgress().time_to_first_byte &&
         now - attempt.start_time >=
             kFirstResponseTimeout + round_trip_count * selector_.GetReplicaLatency(replica);
}

void RoutePolicy::HedgeIfNeeded(RouteAttempt& attempt, MonotonicTime now) {
  if (HasSilentProxy(attempt, now)) {
    selector_.ReportProxySilence(attempt.route.proxy, now);
    attempt.is_hedged = true;
    return StartHedge(std::array{planner_.RankProxies().front()}, {&attempt.route.replica, 1});
  }
  if (request_.IsAuxiliary()) {
    attempt.is_hedged = now - attempt.start_time >= kAuxiliaryHedgeDelay;
    return RetryOrFail();
  }
  if (now - attempt.start_time < kMinHedgeDelay) return;
  if (const std::optional<Route> route = planner_.FindHealthierRoute(attempt.route)) {
    attempt.is_hedged = true;
    return StartHedge({&route->proxy, 1}, {&route->replica, 1});
  }
  if (!attempt.is_stalled) return CompareIfSlow(attempt, now);
  attempt.is_hedged = true;
  BypassTruncatedCopy(attempt);
  StartHedge({&attempt.route.proxy, 1}, planner_.RankReplicas());
  StartHedge(planner_.RankProxies(), {&attempt.route.replica, 1});
}

void RoutePolicy::StartHedge(std::span<const int> proxies, std::span<const int> replicas) {
  if (attempts_.size() < (is_demand_ ? kMaxDemandAttempts : kMaxSpeculativeAttempts))
    StartUnlimitedHedge(proxies, replicas);
}

void RoutePolicy::HedgeAtUnaskedReplica() {
  if (attempts_.empty() || !std::ranges::all_of(attempts_, &RouteAttempt::is_stalled)) return;
  std::vector<int> replicas = planner_.RankReplicas();
  std::erase_if(replicas, [&](int replica) { return asked_replicas_.contains(replica); });
  if (replicas.empty()) return;
  const AttemptPointer oldest = attempts_.front();
  planner_.AddSuspectRoute(oldest->route, MakeStallError(oldest->route));
  past_progress_time_ = GetProgressTime(context_.GetTime());
  RemoveAttempt(oldest);
  StartUnlimitedHedge(planner_.RankProxies(), replicas);
}

bool RoutePolicy::StartUnlimitedHedge(std::span<const int> proxies, std::span<const int> replicas) {
  if (!StartNextAttempt(proxies, replicas)) return false;
  context_.counters().hedged_requests.Add();
  return true;
}

// A stall first asks all primaries at once, so the takeover time is independent of their number.
void RoutePolicy::HedgeAtBackupProxyIfDue(MonotonicTime now) {
  const auto stalled = std::ranges::find_if(attempts_, &RouteAttempt::is_stalled);
  const bool has_only_overdue_reports =
      std::ranges::all_of(attempts_, &RouteAttempt::is_stalled) &&
      std::ranges::any_of(attempts_, [&](const auto& item) { return HasOverdueBody(*item, now); });
  if (stalled == attempts_.end() ||
      (now - GetProgressTime(now) < kStallTime && !has_only_overdue_reports)) {
    return stall_time_.reset();
  }
  const std::array replica{(*stalled)->route.replica};
  if (!stall_time_) {
    stall_time_ = now;
    std::vector<int> primaries = planner_.RankProxies();
    std::erase_if(primaries,
                  [&](int proxy) { return proxy == kDirect || selector_.IsBackupProxy(proxy); });
    while (StartUnlimitedHedge(primaries, replica)) {
    }
  }
  // Wait for an attempt whose `report_time` is recent: its primary works, and may need several
  // round trips to another replica.
  const auto is_awaited = [&, stall_time = *stall_time_](const AttemptPointer& attempt) {
    return !attempt->is_stalled && attempt->start_time <= stall_time + kCheckInterval &&
           now - attempt->report_time < kStallTime;
  };
  if (now - *stall_time_ >= kBackupProxyDelay && std::ranges::none_of(attempts_, is_awaited))
    StartUnlimitedHedge(planner_.AllowBackupProxies(), replica);
}

RoutePolicy::Comparison RoutePolicy::MakeComparison(const RouteAttempt& attempt,
                                                    MonotonicTime now) const {
  const bool is_waiting_for_upstream = attempt.call->GetProgress().body_bytes == 0;
  const double rate = is_waiting_for_upstream ? GetBytesPerSecond(attempt, now)
                                              : context_.GetLinkState().bytes_per_second;
  return {attempt.route, std::max(rate, 1.0), is_waiting_for_upstream, now + kComparisonTime};
}

void RoutePolicy::CompareIfSlow(const RouteAttempt& attempt, MonotonicTime now) {
  const Route route = attempt.route;
  if (!request_.IsObject() || !is_demand_ || attempts_.size() > 1 ||
      now - GetAttemptProgressTime(attempt, now) > 2 * kProgressReportInterval ||
      now - attempt.start_time <
          kMinHedgeDelay + kSlowStartRoundTrips * selector_.GetReplicaLatency(route.replica)) {
    return;
  }
  const Comparison comparison = MakeComparison(attempt, now);
  if (comparison.bytes_per_second >= kSlowSourceBytesPerSecond || !context_.RecordSlowWait(now)) {
    return;
  }
  comparison_ = comparison;
  std::vector<int> proxies = planner_.RankProxies();
  std::erase(proxies, kDirect);
  StartHedge({&route.proxy, 1}, planner_.RankReplicas());
  StartHedge(proxies, {&route.replica, 1});
}

// Returns true, and demotes a hop of the route of `comparison_`, if `other_route` is much faster.
bool RoutePolicy::DemoteIfSlower(Route other_route, double other_bytes_per_second) {
  if (!comparison_ || other_route == comparison_->route ||
      other_bytes_per_second < kFasterRouteRatio * comparison_->bytes_per_second) {
    return false;
  }
  context_.ResetComparisonBudget();
  const Route route = comparison_->route;
  const Status cause =
      UnavailableError("only {:.0f} bytes per second", comparison_->bytes_per_second);
  planner_.DemoteFailedHop(route, other_route, MakeRouteError(route, cause), FailureKind::kSlow);
  return true;
}

// Keeps the first much faster attempt, or else the slow one, and cancels the others.
void RoutePolicy::EndComparison(Route slow_route, MonotonicTime now) {
  const auto faster = std::ranges::find_if(attempts_, [&](const AttemptPointer& attempt) {
    return DemoteIfSlower(attempt->route, GetBytesPerSecond(*attempt, now));
  });
  const Route best_route = faster == attempts_.end() ? slow_route : (*faster)->route;
  comparison_.reset();
  for (const AttemptPointer& attempt : std::list(attempts_)) {
    attempt->is_hedged = attempt->route != best_route;
    if (attempt->is_hedged && !attempt->is_verifying) RemoveAttempt(attempt);
  }
}

// Timeouts.

// After several attempts have failed despite progress, only bytes that none of them had count.
MonotonicTime RoutePolicy::GetNewProgressTime(const RouteAttempt& attempt,
                                              MonotonicTime now) const {
  const bool is_repetition = failed_progress_count_ >= kMaxFailedProgressCount &&
                             !attempt.is_verifying &&
                             attempt.call->GetProgress().body_bytes <= max_failed_body_bytes_;
  return is_repetition ? MonotonicTime() : GetAttemptProgressTime(attempt, now);
}

// Returns when a source last made progress towards this transfer.
MonotonicTime RoutePolicy::GetProgressTime(MonotonicTime now) const {
  MonotonicTime time = is_running_ ? past_progress_time_ : context_.GetQueueProgressTime(now);
  for (const AttemptPointer& attempt : attempts_)
    time = std::max(time, GetNewProgressTime(*attempt, now));
  return time;
}

// True if an attempt that began by `latest_start_time` still receives bytes, even repeated ones.
bool RoutePolicy::IsAttemptReceiving(MonotonicTime latest_start_time, MonotonicTime now) const {
  return std::ranges::any_of(attempts_, [&](const AttemptPointer& attempt) {
    const HttpProgress& progress = attempt->call->GetProgress();
    return attempt->start_time <= latest_start_time && progress.body_bytes > 0 &&
           now - progress.body_time < request_.timeout / 4;
  });
}

bool RoutePolicy::HasTimedOut(MonotonicTime start_time, MonotonicTime now) {
  if (request_.IsAuxiliary()) return false;  // Its requests have timeouts.
  if (!request_.IsObject())
    return now - round_start_time_ >= request_.server_wait + request_.timeout;
  const MonotonicTime progress_time = GetProgressTime(now);
  const Duration idle_time = now - std::max(start_time, progress_time);
  // Only an attempt from before the deadline may finish, so restarts cannot multiply the timeout.
  if (IsAttemptReceiving(now - idle_time + request_.timeout, now)) return false;
  if (idle_time >= request_.timeout) {
    context_.RecordTimeout(now);
    return true;
  }
  const bool has_seen_whole_round =
      next_round_time_ && attempts_.empty() && start_time <= round_start_time_;
  return context_.IsInOutage(start_time) && progress_time < start_time &&
         (idle_time >= kOutageTimeout || has_seen_whole_round);
}

Status RoutePolicy::CheckCaller(MonotonicTime start_time) {
  if (start_time <= failure_time_) return failure_;
  const MonotonicTime now = context_.GetTime();
  if (!HasTimedOut(start_time, now)) return OkStatus();
  Status error = error_;
  for (const AttemptPointer& attempt : attempts_) {
    const Status stall_error = MakeStallError(attempt->route);
    if (error.ok() || absl::IsNotFound(error)) error = stall_error;
    if (!attempt->is_stalled && attempt != attempts_.front()) continue;
    // A Zenith proxy that works sends reports while it waits for a replica.
    if (request_.IsObject() && selector_.IsZenithProxy(attempt->route.proxy) &&
        now - attempt->report_time >= kStallTime) {
      planner_.DemoteProxy(attempt->route.proxy, stall_error);
    } else {
      planner_.AddSuspectRoute(attempt->route, stall_error);
    }
  }
  planner_.DemoteSuspectReplicas();
  if (error.ok())
    return MakeStallError({planner_.RankProxies().front(), planner_.RankReplicas().front()});
  // Callers take kNotFound and kDataLoss as the answer of every source, which a timeout has not
  // shown.
  return absl::IsNotFound(error) || absl::IsDataLoss(error) ? UnavailableError("{}", error) : error;
}

Status RoutePolicy::MakeRouteError(Route route, const Status& cause) const {
  const HttpClientRequest request = MakeRouteRequest(selector_, route, request_.url_path);
  return AddContext(
      cause, route.proxy == kDirect ? request.url : request.url + " via " + request.proxy_url);
}

Status RoutePolicy::MakeStallError(Route route) const {
  return MakeRouteError(route, DeadlineExceededError("no response"));
}

}  // namespace zenith
