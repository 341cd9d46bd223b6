// The part of Transfer that watches its routes. A failure on a route through a proxy may lie at
// either hop, so it tries routes that differ in one hop, and blames the hop whose replacement
// works.
#include <algorithm>

#include "fetch/transfer.h"
#include "http/protocol.h"

namespace zenith {
namespace {

using std::chrono::milliseconds;

constexpr milliseconds kMinHedgeDelay{300};
constexpr milliseconds kComparisonTime{2500};  // Enough for TCP slow start between continents.
constexpr size_t kMaxConcurrentAttempts = 8;

}  // namespace

void TransferContext::CheckTransfers() {
  const MonotonicTime now = GetMonotonicTime();
  for (const auto& transfer : std::vector(transfers.begin(), transfers.end())) {
    transfer->CheckProgress(now);
  }
  if (!transfers.empty()) check_timer.RunAfter(kProgressCheckInterval);
}

MonotonicTime Transfer::Attempt::GetProgressTime() const {
  if (is_verifying) return GetMonotonicTime();
  return std::max(upstream_progress_time, call->GetProgress().body_time);
}

double Transfer::Attempt::GetBytesPerSecond(MonotonicTime now) const {
  if (upstream_bytes_per_second) return static_cast<double>(*upstream_bytes_per_second);
  return static_cast<double>(call->GetProgress().body_bytes) / ToSeconds(now - start_time);
}

MonotonicTime Transfer::GetProgressTime() const {
  // A queued transfer advances with those ahead of it. If there are none, it waits for no source.
  if (!is_running_ && context_.scheduler.active_count() == 0) return GetMonotonicTime();
  MonotonicTime time = is_running_ ? past_progress_time_
                                   : std::max(context_.scheduler.estimator().last_receive_time(),
                                              context_.upstream_progress_time);
  for (const Attempt& attempt : attempts_) time = std::max(time, attempt.GetProgressTime());
  return time;
}

void Transfer::CheckProgress(MonotonicTime now) {
  if (!callback_ || !is_running_) return;
  if (request_.IsManifest() && now - round_start_time_ >= request_.server_wait + request_.timeout) {
    return Finish(ReportTimeout());
  }
  for (Attempt& attempt : attempts_) {
    const bool was_stalled = std::exchange(attempt.is_stalled, IsStalled(attempt, now));
    // After a mere pause, its hedges would download the object a second time over the same link.
    if (was_stalled && !attempt.is_stalled && attempts_.size() > 1 && !comparison_ &&
        now - attempt.GetProgressTime() < kStallTime) {
      comparison_ = MakeComparison(attempt, now);
    }
    // One reading is too low if it falls on slow start or a burst of loss.
    if (comparison_ && comparison_->route == attempt.route) {
      comparison_->bytes_per_second =
          std::max(comparison_->bytes_per_second, MakeComparison(attempt, now).bytes_per_second);
    }
    HedgeIfNeeded(attempt, now);
  }
  if (comparison_ && now >= comparison_->end_time) EndComparison(comparison_->route, now);
}

bool Transfer::IsStalled(const Attempt& attempt, MonotonicTime now) const {
  const Duration idle_time = now - std::max(attempt.start_time, attempt.GetProgressTime());
  if (idle_time < kStallTime) return false;
  // On a congested link, single connections pause while others receive.
  const bool may_be_congested =
      now - attempt.report_time >= kStallTime &&
      now - context_.scheduler.estimator().last_receive_time() < kStallTime;
  return idle_time >= (may_be_congested ? context_.scheduler.GetMaxConnectionPause() : kStallTime) +
                          3 * context_.selector.GetReplicaLatency(attempt.route.replica);
}

void Transfer::HedgeIfNeeded(Attempt& attempt, MonotonicTime now) {
  if (attempt.is_hedged || attempt.is_verifying || now - attempt.start_time < kMinHedgeDelay)
    return;
  const SourceSelector& selector = context_.selector;
  const auto [proxy, replica] = attempt.route;
  const std::vector<int> proxies = RankProxies();
  const std::vector<int> replicas = RankReplicas();
  Route better_route = attempt.route;  // Without the hops that other transfers have found faulty.
  if (!selector.IsProxyHealthy(proxy) && selector.IsProxyHealthy(proxies.front())) {
    better_route.proxy = proxies.front();
  }
  if (!selector.IsReplicaHealthy(replica) && selector.IsReplicaHealthy(replicas.front())) {
    better_route.replica = replicas.front();
  }
  if (better_route != attempt.route && !planner_.HasTried(better_route)) {
    attempt.is_hedged = true;
    return StartHedge({&better_route.proxy, 1}, {&better_route.replica, 1});
  }
  if (!attempt.is_stalled) return CompareIfSlow(attempt, now);
  attempt.is_hedged = true;
  StartHedge({&proxy, 1}, replicas);
  StartHedge(proxies, {&replica, 1});
}

void Transfer::StartHedge(std::span<const int> proxies, std::span<const int> replicas) {
  const size_t max_count = priority() == FetchPriority::kDemand ? kMaxConcurrentAttempts : 3;
  if (attempts_.size() < max_count && StartNextAttempt(proxies, replicas)) {
    context_.counters.hedged_requests.Add();
  }
}

Transfer::Comparison Transfer::MakeComparison(const Attempt& attempt, MonotonicTime now) const {
  const bool is_waiting_for_upstream = attempt.call->GetProgress().body_bytes == 0;
  const double rate = is_waiting_for_upstream
                          ? attempt.GetBytesPerSecond(now)
                          : context_.scheduler.estimator().GetRecentBytesPerSecond();
  return {attempt.route, std::max(rate, 1.0), is_waiting_for_upstream, now + kComparisonTime};
}

void Transfer::CompareIfSlow(const Attempt& attempt, MonotonicTime now) {
  const Route route = attempt.route;
  if (request_.IsManifest() || priority() != FetchPriority::kDemand || attempts_.size() > 1 ||
      now - attempt.GetProgressTime() > 2 * kProgressReportInterval ||
      now - attempt.start_time <
          kMinHedgeDelay + 6 * context_.selector.GetReplicaLatency(route.replica)) {
    return;
  }
  const Comparison comparison = MakeComparison(attempt, now);
  if (comparison.bytes_per_second >= kSlowSourceBytesPerSecond ||
      !context_.comparison_budget.RecordWait(kProgressCheckInterval, now)) {
    return;
  }
  comparison_ = comparison;
  std::vector<int> proxies = RankProxies();
  std::erase(proxies, kDirect);
  StartHedge({&route.proxy, 1}, RankReplicas());
  StartHedge(proxies, {&route.replica, 1});
}

// A route that shares the bottleneck cannot exceed the total rate of the slow one.
bool Transfer::JudgeComparison(Route route, double bytes_per_second) {
  if (!comparison_ || route == comparison_->route ||
      bytes_per_second < 2 * comparison_->bytes_per_second) {
    return false;
  }
  const Comparison comparison = *comparison_;
  context_.comparison_budget.RecordFasterRoute();
  BlameDifferingHop(comparison.route, route,
                    UnavailableError("{}: only {:.0f} bytes per second",
                                     DescribeRoute(comparison.route), comparison.bytes_per_second),
                    FailureKind::kSlow);
  return true;
}

void Transfer::EndComparison(Route slow_route, MonotonicTime now) {
  Route best_route = slow_route;
  for (const Attempt& attempt : attempts_) {
    if (!JudgeComparison(attempt.route, attempt.GetBytesPerSecond(now))) continue;
    best_route = attempt.route;
    break;
  }
  comparison_.reset();
  for (Attempt& attempt : attempts_) {
    attempt.is_hedged = attempt.route != best_route;
    if (attempt.route != best_route) attempt.call->Cancel();
  }
}

void Transfer::RecordSuccess(const Attempt& attempt, const HttpClientResponse& response) {
  SourceSelector& selector = context_.selector;
  const MonotonicTime now = GetMonotonicTime();
  // A proxy answers every request for an object as soon as any replica has delivered it.
  Route route = attempt.route;
  const std::optional<int> upstream =
      selector.FindReplica(response.headers.Get(kUpstreamHeader).value_or(""));
  if (upstream && selector.IsZenithProxy(route.proxy)) route.replica = *upstream;
  if (request_.IsManifest()) {
    if (route.proxy != kDirect) selector.ReportProxyAlive(route.proxy, now);
    selector.ReportReplicaAlive(route.replica, now);
    // Another proxy's cached manifest says little, so a proxy is judged by the replica in use only.
    if (route.replica != selector.RankReplicas().front()) return;
  } else {
    if (route.proxy != kDirect) selector.ReportProxyDelivery(route.proxy);
    if (route.proxy == kDirect || upstream) selector.ReportReplicaDelivery(route.replica);
  }
  for (const Attempt& other : attempts_) {
    if (other.is_stalled) suspect_routes_[other.route] = MakeStallError(other.route);
    // A hit in another proxy does not show that its WAN is faster.
    if (comparison_ && other.route == route &&
        (upstream || !comparison_->is_waiting_for_upstream)) {
      const uint64_t size = upstream ? request_.max_bytes : response.body.size();
      JudgeComparison(route, static_cast<double>(size) / ToSeconds(now - other.start_time));
    }
  }
  for (const auto& [failed_route, error] : suspect_routes_) {
    BlameDifferingHop(failed_route, route, error, FailureKind::kError);
  }
}

void Transfer::BlameDifferingHop(Route failed_route, Route working_route, const Status& error,
                                 FailureKind kind) {
  const bool has_same_proxy = failed_route.proxy == working_route.proxy;
  const bool has_same_replica = failed_route.replica == working_route.replica;
  const MonotonicTime now = GetMonotonicTime();
  if (has_same_proxy && !has_same_replica) {
    context_.selector.ReportReplicaFailure(failed_route.replica, error, now, kind);
  } else if (has_same_replica && !has_same_proxy && failed_route.proxy != kDirect) {
    context_.proxy_monitor.RecordFailedRequest(failed_route.proxy, request_);
    context_.selector.ReportProxyFailure(failed_route.proxy, error, now, kind);
    context_.selector.RetractManifestFailures(failed_route.proxy);
  }
}

Status Transfer::ReportTimeout() {
  Status error = error_;
  const MonotonicTime now = GetMonotonicTime();
  for (const Attempt& attempt : attempts_) {
    const Status stall_error = MakeStallError(attempt.route);
    if (error.ok() || absl::IsNotFound(error)) error = stall_error;
    if (!attempt.is_stalled && &attempt != &attempts_.front()) continue;
    if (!request_.IsManifest() && context_.selector.IsZenithProxy(attempt.route.proxy) &&
        now - attempt.report_time >= kStallTime) {
      RecordProxyFailure(attempt.route.proxy, stall_error);
    } else {
      suspect_routes_[attempt.route] = stall_error;
    }
  }
  BlameSuspectReplicas();
  if (error.ok()) return MakeStallError({RankProxies().front(), RankReplicas().front()});
  // These two codes are for answers that are definite at every source.
  return absl::IsNotFound(error) || absl::IsDataLoss(error) ? UnavailableError("{}", error) : error;
}

// No proxy has done better, so the replicas are the common cause.
void Transfer::BlameSuspectReplicas() {
  for (const auto& [route, error] : suspect_routes_) RecordReplicaFailure(route, error);
  suspect_routes_.clear();
}

void Transfer::RecordRouteFailure(Route route, const Status& error) {
  planner_.PenalizeReplica(route.replica);
  if (route.proxy == kDirect) return RecordReplicaFailure(route, error);
  suspect_routes_[route] = error;
}

void Transfer::RecordProxyFailure(int proxy, const Status& error) {
  planner_.PenalizeProxy(proxy);
  context_.selector.ReportProxyFailure(proxy, error, GetMonotonicTime());
}

void Transfer::RecordReplicaFailure(Route route, const Status& error) {
  SourceSelector& selector = context_.selector;
  // A proxy that is known to be worse than another is the likelier cause.
  if (!selector.IsProxyHealthy(route.proxy) && selector.IsProxyHealthy(RankProxies().front()))
    return;
  if (request_.IsManifest())
    return selector.ReportManifestFailure(route.replica, route.proxy, error);
  selector.ReportReplicaFailure(route.replica, error, GetMonotonicTime());
}

std::string Transfer::DescribeRoute(Route route) const {
  const HttpClientRequest request = MakeRouteRequest(context_.selector, route, request_.url_path);
  return route.proxy == kDirect ? request.url : request.url + " via " + request.proxy_url;
}

Status Transfer::MakeStallError(Route route) const {
  return DeadlineExceededError("{}: no response", DescribeRoute(route));
}

}  // namespace zenith
