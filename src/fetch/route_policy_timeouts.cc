// The rules of RoutePolicy for when a caller fails.
#include <algorithm>

#include "fetch/route_policy.h"
#include "http/fetch_protocol.h"

namespace zenith {

using namespace fetch_tuning;  // NOLINT(google-build-using-namespace)

// After several attempts have failed despite progress, only bytes that none of them had count.
MonotonicTime RoutePolicy::GetNewProgressTime(const RouteAttempt& attempt,
                                              MonotonicTime now) const {
  const bool is_repetition = failed_progress_count_ >= kMaxFailedProgressCount &&
                             !attempt.is_verifying &&
                             attempt.call->GetProgress().body_bytes <= max_failed_body_bytes_;
  return is_repetition ? MonotonicTime() : attempt.GetProgressTime(now);
}

// Returns when a source last made progress towards this transfer.
MonotonicTime RoutePolicy::GetProgressTime(MonotonicTime now) const {
  MonotonicTime time = is_running_ ? past_progress_time_ : context_.GetQueueProgressTime(now);
  // Hits in a proxy's cache do not advance a transfer that has already missed.
  if (is_displaced_) time = std::max(past_progress_time_, context_.upstream_progress_time());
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
  // A proxy that only holds other requests may have these bytes, so it is asked first. That wait is
  // bounded, because each held transfer gives its slot to the queue.
  if (!has_started_ && is_demand_)
    earliest_timeout_ = context_.proxy_report_time() + 2 * kStallTime;
  if (now < earliest_timeout_) return false;
  const MonotonicTime progress_time = std::max(GetProgressTime(now), lock_probe_time_);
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
