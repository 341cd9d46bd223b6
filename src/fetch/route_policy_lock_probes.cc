// The rules of RoutePolicy for a cache that holds all requests for an object but one, and sends
// them nothing until that one has ended. A slow download and a dead replica look the same to them.
// Bypassing the lock would multiply the WAN traffic, so they ask the replica for the headers only.
#include <algorithm>

#include "fetch/route_policy.h"
#include "http/fetch_protocol.h"

namespace zenith {

using namespace fetch_tuning;  // NOLINT(google-build-using-namespace)

bool RoutePolicy::IsBehindCacheLock(const RouteAttempt& attempt) const {
  return request_.IsObject() && context_.AcceptsLockProbes(attempt.route.proxy) &&
         !attempt.call->GetProgress().time_to_first_byte &&
         (attempt.is_stalled || lock_probes_.contains(attempt.route));
}

void RoutePolicy::StartLockProbes(MonotonicTime now) {
  for (const AttemptPointer& attempt : attempts_) {
    if (!IsBehindCacheLock(*attempt)) continue;
    LockProbe& probe =
        lock_probes_.try_emplace(attempt->route, LockProbe{.first_start_time = now}).first->second;
    const bool is_due =
        probe.attempt == nullptr ||
        (probe.attempt->has_ended && now - probe.attempt->start_time >= request_.timeout / 4);
    if (!is_due || now - probe.first_start_time >= kMaxCacheLockTime) continue;
    HttpClientRequest request = MakeRouteRequest(selector_, attempt->route, request_.url_path);
    request.method = "HEAD";
    request.headers.Add(kLockProbeHeader, "1");
    request.stall_timeout = std::chrono::ceil<std::chrono::milliseconds>(request_.timeout);
    probe.attempt = std::make_shared<RouteAttempt>(
        RouteAttempt{.route = attempt->route, .is_lock_probe = true, .start_time = now});
    probe.attempt->call = driver_.StartRequest(probe.attempt, std::move(request));
  }
}

void RoutePolicy::HandleLockProbe(RouteAttempt& probe,
                                  const StatusOr<HttpClientResponse>& response) {
  probe.has_ended = true;
  if (!response.ok() || response->status != 200) return;
  lock_probes_.at(probe.route).has_succeeded = true;
  lock_probe_time_ = context_.GetTime();
}

void RoutePolicy::CancelLockProbes() {
  for (const auto& [route, probe] : std::exchange(lock_probes_, {})) {
    if (!std::exchange(probe.attempt->has_ended, true)) probe.attempt->call->Cancel();
  }
}

}  // namespace zenith
