// The rules of RoutePolicy for stalled and slow attempts.
#include <algorithm>
#include <utility>

#include "fetch/route_policy.h"
#include "http/fetch_protocol.h"

namespace zenith {
namespace {

using namespace fetch_tuning;

// After this many timeouts with only progress reports, other routes are tried too.
constexpr int kTimeoutsPerOverdueBody = 4;

}  // namespace

void RoutePolicy::HandleTimer() {
  const MonotonicTime now = context_.GetTime();
  if (!is_running_) return;
  if (next_round_time_ && now >= *next_round_time_) StartRound();
  for (const AttemptPointer& attempt : attempts_) {
    const bool was_stalled = std::exchange(attempt->is_stalled, IsStalled(*attempt, now));
    // If `attempt` had only paused, its hedges would download the object again over the same link.
    if (was_stalled && !attempt->is_stalled && attempts_.size() > 1 && !comparison_ &&
        now - attempt->GetProgressTime(now) < kStallTime) {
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
  HedgeAtUnaskedSources(now);
  StartLockProbes(now);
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
  const Duration idle_time = now - std::max(attempt.start_time, attempt.GetProgressTime(now));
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
  const std::set<int> unresponsive_proxies = ListUnresponsiveProxies();
  if (!unresponsive_proxies.contains(attempt.route.proxy))
    StartHedge({&attempt.route.proxy, 1}, planner_.RankReplicas());
  std::vector<int> proxies = planner_.RankProxies();
  std::erase_if(proxies, [&](int proxy) { return unresponsive_proxies.contains(proxy); });
  StartHedge(proxies, {&attempt.route.replica, 1});
}

// A Zenith proxy that works sends reports while it waits for a replica.
bool RoutePolicy::HasUnresponsiveProxy(const RouteAttempt& attempt, MonotonicTime now) const {
  return attempt.is_stalled && request_.IsObject() && now - attempt.report_time >= kStallTime &&
         selector_.IsZenithProxy(attempt.route.proxy);
}

std::set<int> RoutePolicy::ListUnresponsiveProxies() const {
  std::set<int> proxies;
  for (const AttemptPointer& attempt : attempts_) {
    if (HasUnresponsiveProxy(*attempt, context_.GetTime())) proxies.insert(attempt->route.proxy);
  }
  return proxies;
}

// An attempt at an unresponsive proxy does not count. Such a proxy gets no further hedges, so the
// number of sources bounds those attempts.
bool RoutePolicy::IsAtAttemptLimit() const {
  const size_t attempt_count = std::ranges::count_if(attempts_, [&](const AttemptPointer& attempt) {
    return !HasUnresponsiveProxy(*attempt, context_.GetTime());
  });
  return attempt_count >= (is_demand_ ? kMaxDemandAttempts : kMaxSpeculativeAttempts);
}

void RoutePolicy::StartHedge(std::span<const int> proxies, std::span<const int> replicas) {
  if (!IsAtAttemptLimit()) StartUnlimitedHedge(proxies, replicas);
}

// Asks all remaining proxies at once, so that the time to reach one that works is independent of
// their number. An object may cost each of them a WAN fetch, so one failed proxy is not enough.
void RoutePolicy::HedgeAtUnaskedSources(MonotonicTime now) {
  if (std::ranges::none_of(attempts_, &RouteAttempt::is_stalled)) return;
  const bool are_all_stalled = std::ranges::all_of(attempts_, &RouteAttempt::is_stalled);
  const bool needs_all_proxies =
      are_all_stalled || !request_.IsObject() ||
      (ListUnresponsiveProxies().size() >= 2 && now - GetProgressTime(now) >= kStallTime);
  if (is_demand_ && needs_all_proxies && HedgeAtUnaskedProxies(/*includes_direct=*/false)) return;
  if (!are_all_stalled || (is_demand_ && HedgeAtUnaskedProxies(/*includes_direct=*/true))) return;
  if (request_.IsObject()) HedgeAtUnaskedReplica();
}

bool RoutePolicy::HedgeAtUnaskedProxies(bool includes_direct) {
  // With the same replica, a success shows that the stalled proxies are at fault.
  const std::array replica{attempts_.front()->route.replica};
  bool has_started_attempt = false;
  for (const int proxy : planner_.RankProxies()) {
    if (asked_proxies_.contains(proxy) || selector_.IsBackupProxy(proxy)) continue;
    if (proxy != kDirect || includes_direct)
      has_started_attempt |= StartUnlimitedHedge({&proxy, 1}, replica);
  }
  return has_started_attempt;
}

// At the limit, the new attempt replaces the oldest.
void RoutePolicy::HedgeAtUnaskedReplica() {
  std::vector<int> replicas = planner_.RankReplicas();
  std::erase_if(replicas, [&](int replica) { return asked_replicas_.contains(replica); });
  if (replicas.empty()) return;
  std::vector<int> proxies = planner_.RankProxies();
  const std::set<int> unresponsive_proxies = ListUnresponsiveProxies();
  std::stable_partition(proxies.begin(), proxies.end(),
                        [&](int proxy) { return !unresponsive_proxies.contains(proxy); });
  if (IsAtAttemptLimit()) {
    const AttemptPointer oldest = attempts_.front();
    planner_.AddSuspectRoute(oldest->route, MakeStallError(oldest->route));
    past_progress_time_ = GetProgressTime(context_.GetTime());
    RemoveAttempt(oldest);
  }
  StartUnlimitedHedge(proxies, replicas);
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
  const double rate = is_waiting_for_upstream ? attempt.GetBytesPerSecond(now)
                                              : context_.GetLinkState().bytes_per_second;
  return {attempt.route, std::max(rate, 1.0), is_waiting_for_upstream, now + kComparisonTime};
}

void RoutePolicy::CompareIfSlow(const RouteAttempt& attempt, MonotonicTime now) {
  const Route route = attempt.route;
  if (!request_.IsObject() || !is_demand_ || attempts_.size() > 1 ||
      now - attempt.GetProgressTime(now) > 2 * kProgressReportInterval ||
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
    return DemoteIfSlower(attempt->route, attempt->GetBytesPerSecond(now));
  });
  const Route best_route = faster == attempts_.end() ? slow_route : (*faster)->route;
  comparison_.reset();
  for (const AttemptPointer& attempt : std::list(attempts_)) {
    attempt->is_hedged = attempt->route != best_route;
    if (attempt->is_hedged && !attempt->is_verifying) RemoveAttempt(attempt);
  }
}

}  // namespace zenith
