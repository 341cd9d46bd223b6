#include "fetch/route_policy.h"

#include <algorithm>
#include <utility>

#include "fetch/site_shard.h"
#include "http/protocol.h"

namespace zenith {

using namespace fetch_tuning;  // NOLINT(google-build-using-namespace)

MonotonicTime RouteAttempt::GetProgressTime(MonotonicTime now) const {
  return is_verifying ? now : std::max(upstream_progress_time, call->GetProgress().body_time);
}

double RouteAttempt::GetBytesPerSecond(MonotonicTime now) const {
  const auto body_bytes = static_cast<double>(call->GetProgress().body_bytes);
  return upstream_bytes_per_second.value_or(body_bytes / ToSeconds(now - start_time));
}

void RoutePolicy::Start() {
  has_started_ = true;
  SetSuspended(false);
  StartRound();
}

void RoutePolicy::SetSuspended(bool is_suspended) {
  const MonotonicTime now = context_.GetTime();
  past_progress_time_ = GetProgressTime(now);
  is_running_ = !is_suspended;
  is_displaced_ = false;
  comparison_.reset();
  stall_time_.reset();
  CancelLockProbes();
  for (const AttemptPointer& attempt : attempts_) {
    is_suspended ? attempt->call->Suspend() : attempt->call->Resume();
    attempt->start_time = now;
  }
}

bool RoutePolicy::SuspendIfStalled() {
  const MonotonicTime now = context_.GetTime();
  const auto is_waiting = [&](const AttemptPointer& attempt) {
    const bool is_held = attempt->report_time >= attempt->start_time &&
                         attempt->upstream_bytes_per_second == 0 &&
                         now - std::max(attempt->start_time, attempt->GetProgressTime(now)) >=
                             kProgressReportInterval;
    return is_held || (attempt->is_stalled && IsStalled(*attempt, now));
  };
  if (!std::ranges::all_of(attempts_, is_waiting)) return false;
  SetSuspended(true);
  is_displaced_ = true;
  return true;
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
  CancelLockProbes();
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
  CacheBypass cache_bypass = request_.cache_bypass;
  if (const auto found = proxy_cache_bypasses_.find(route.proxy);
      found != proxy_cache_bypasses_.end()) {
    cache_bypass = std::max(cache_bypass, found->second);
  }
  const CacheBypass common_bypass = std::exchange(request_.cache_bypass, cache_bypass);
  HttpClientRequest request = MakeHttpRequest(selector_, route, request_);
  request_.cache_bypass = common_bypass;
  const auto attempt = std::make_shared<RouteAttempt>(
      RouteAttempt{.route = route,
                   .cache_bypass = cache_bypass,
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
         context_.options().needs_whole_packs ? PackNeed::kWhole : PackNeed::kRange,
         context_.options().is_inspection},
        request.headers);
    // A request for a trace bundle starts a push, and can be the proxy's first from this site.
    if (!request.range) AddShardHeader(context_.options().proxy_urls, route.proxy, request.headers);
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

}  // namespace zenith
