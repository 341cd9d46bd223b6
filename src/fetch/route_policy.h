// The state machine of one transfer: the rules of docs/failures.md, without I/O.
#pragma once

#include <list>
#include <map>
#include <set>

#include "fetch/route_planner.h"

namespace zenith {

// One HTTP request of a transfer. Only RoutePolicy changes it.
struct RouteAttempt {
  MonotonicTime GetProgressTime(MonotonicTime now) const;
  double GetBytesPerSecond(MonotonicTime now) const;

  Route route;
  std::shared_ptr<HttpCall> call;
  CacheBypass cache_bypass = CacheBypass::kNone;
  bool is_range = false;  // Of the request, and then of the response.
  bool may_spread = false;
  bool is_speculative = false;  // As far as its proxy knows.
  bool is_hedged = false;       // Other routes were added because of this one.
  bool is_stalled = false;
  bool is_lock_probe = false;  // It is in RoutePolicy::lock_probes_, and delivers nothing.
  bool is_verifying = false;
  bool has_ended = false;    // No further event may name this attempt.
  MonotonicTime start_time;  // Or when it was resumed, or when its long poll should end.
  // From the progress reports of a Zenith proxy.
  std::optional<double> upstream_bytes_per_second;
  MonotonicTime upstream_progress_time;
  MonotonicTime report_time;
};
using AttemptPointer = std::shared_ptr<RouteAttempt>;

// Carries out the decisions of a RoutePolicy. No method may call the policy before it returns.
class RouteDriver {
 public:
  virtual ~RouteDriver() = default;

  // The policy reads the progress of the returned call, and may cancel, suspend or resume it.
  virtual std::shared_ptr<HttpCall> StartRequest(const AttemptPointer& attempt,
                                                 HttpClientRequest request) = 0;
  // Tells the proxy of `route` that its speculative request has become demand.
  virtual void SendPromotion(Route route) = 0;
  // Calls RoutePolicy::HandleTimer after `delay`.
  virtual void ScheduleTimer(Duration delay) = 0;
};

// Decides when to start, hedge and cancel requests, which source to demote, and when a caller
// fails. It tries the routes in rounds until Stop, and takes the time only from
// RouteContext::GetTime. Not thread-safe.
class RoutePolicy {
 public:
  RoutePolicy(RouteContext& context, RouteDriver& driver, TransferRequest request)
      : context_(context), driver_(driver), request_(std::move(request)) {}

  // Until Start, the transfer is queued.
  void Start();
  void SetSuspended(bool is_suspended);
  // Suspends the transfer and returns true if no source is sending or fetching its bytes. Its
  // timeout keeps running.
  bool SuspendIfStalled();
  // Until then, the transfer is speculative.
  void PromoteToDemand();
  // Cancels every attempt.
  void Stop();

  // Call every kCheckInterval, and when RouteDriver::ScheduleTimer asks for it.
  void HandleTimer();
  void HandleProgressReport(RouteAttempt& attempt, const HttpHeaders& headers);
  // Returns true if `response` is a candidate result. One of the next two methods must follow.
  bool HandleResponse(const AttemptPointer& attempt, const StatusOr<HttpClientResponse>& response);
  void HandleInvalidBody(const AttemptPointer& attempt, const Status& cause);
  void HandleSuccess(const RouteAttempt& attempt, const HttpClientResponse& response);

  // Returns the error with which a caller that has waited since `start_time` must fail now, or OK.
  // Call it for each caller after a timer or a failure. A timeout demotes the stalled sources.
  Status CheckCaller(MonotonicTime start_time);

  // Returns the request that has received the most bytes, or null if none is in flight.
  HttpCall* GetLeadingCall() const;
  const TransferRequest& request() const { return request_; }

 private:
  // A slow route, against which the later attempts are measured.
  struct Comparison {
    Route route;
    double bytes_per_second = 0;  // Of all transfers on the route together.
    bool is_waiting_for_upstream = false;
    MonotonicTime end_time;
  };

  // Shows whether the replica of a request that a cache holds behind its lock works.
  struct LockProbe {
    AttemptPointer attempt;  // The latest.
    MonotonicTime first_start_time;
    bool has_succeeded = false;
  };

  void StartRound();
  bool StartNextAttempt(std::span<const int> proxies, std::span<const int> replicas);
  void StartAttempt(Route route);
  void RemoveAttempt(AttemptPointer attempt);

  void HandleTransportError(const AttemptPointer& attempt, const Status& error);
  void HandleErrorResponse(const AttemptPointer& attempt, const HttpClientResponse& response);
  bool StartAttemptAtUnaskedProxy();
  void BypassCacheLock(Route failed_route);
  void FailAttempt(const AttemptPointer& attempt, const Status& error);
  void RetryOrFail();
  void FailCallers(Status error);
  void ScheduleRound();

  bool IsStalled(const RouteAttempt& attempt, MonotonicTime now) const;
  bool HasOverdueBody(const RouteAttempt& attempt, MonotonicTime now) const;
  bool HasSilentProxy(const RouteAttempt& attempt, MonotonicTime now) const;
  void HedgeIfNeeded(RouteAttempt& attempt, MonotonicTime now);
  void BypassTruncatedCopy(const RouteAttempt& attempt);
  void StartHedge(std::span<const int> proxies, std::span<const int> replicas);
  bool HasUnresponsiveProxy(const RouteAttempt& attempt, MonotonicTime now) const;
  std::set<int> ListUnresponsiveProxies() const;
  bool IsAtAttemptLimit() const;
  // Reaches the proxies and replicas that the limit on attempts would hide behind stalled ones.
  void HedgeAtUnaskedSources(MonotonicTime now);
  bool HedgeAtUnaskedProxies(bool includes_direct);
  void HedgeAtUnaskedReplica();
  // Ignores the limit on concurrent attempts. Returns false if no route is left.
  bool StartUnlimitedHedge(std::span<const int> proxies, std::span<const int> replicas);
  void HedgeAtBackupProxyIfDue(MonotonicTime now);
  Comparison MakeComparison(const RouteAttempt& attempt, MonotonicTime now) const;
  void CompareIfSlow(const RouteAttempt& attempt, MonotonicTime now);
  bool DemoteIfSlower(Route other_route, double other_bytes_per_second);
  void EndComparison(Route slow_route, MonotonicTime now);

  bool IsBehindCacheLock(const RouteAttempt& attempt) const;
  void StartLockProbes(MonotonicTime now);
  void HandleLockProbe(RouteAttempt& probe, const StatusOr<HttpClientResponse>& response);
  void CancelLockProbes();

  MonotonicTime GetNewProgressTime(const RouteAttempt& attempt, MonotonicTime now) const;
  MonotonicTime GetProgressTime(MonotonicTime now) const;
  bool IsAttemptReceiving(MonotonicTime latest_start_time, MonotonicTime now) const;
  bool HasTimedOut(MonotonicTime start_time, MonotonicTime now);
  Status MakeRouteError(Route route, const Status& cause) const;
  Status MakeStallError(Route route) const;

  RouteContext& context_;
  SourceSelector& selector_ = context_.selector();
  RouteDriver& driver_;
  TransferRequest request_;
  RoutePlanner planner_{context_, request_};
  std::list<AttemptPointer> attempts_;  // In flight.
  std::map<Route, LockProbe> lock_probes_;
  std::optional<Comparison> comparison_;
  // When this stalled transfer began to ask every primary proxy. Used only with backup proxies.
  std::optional<MonotonicTime> stall_time_;
  bool is_demand_ = false;
  MonotonicTime demand_time_;  // When `is_demand_` was set.
  bool is_running_ = false;    // Neither queued nor suspended.
  bool has_started_ = false;
  bool is_displaced_ = false;         // Suspended by SuspendIfStalled.
  MonotonicTime earliest_timeout_;    // See HasTimedOut.
  MonotonicTime past_progress_time_;  // Of the queue, or of attempts that have failed.
  MonotonicTime lock_probe_time_;     // Of the last successful one. Delays timeouts, not hedges.
  size_t failed_progress_count_ = 0;
  std::map<int, uint64_t> truncated_sizes_;  // By proxy, the bytes after which a body last ended.
  // By Zenith proxy that has sent a corrupt object. The other proxies' copies may be intact.
  std::map<int, CacheBypass> proxy_cache_bypasses_;
  std::set<int> asked_replicas_;
  std::set<int> asked_proxies_;
  uint64_t max_failed_body_bytes_ = 0;  // The most that a failed attempt had received.
  Status error_;                        // The latest error other than kNotFound, if there was one.
  // Callers that started up to `failure_time_` fail with `failure_`.
  Status failure_;
  MonotonicTime failure_time_ = MonotonicTime::min();

  // A round is one pass over the routes.
  size_t completed_round_count_ = 0;
  MonotonicTime round_start_time_;
  std::optional<MonotonicTime> next_round_time_;
  size_t round_attempt_count_ = 0;
  bool round_had_transient_error_ = false;
  std::set<int> denying_replicas_;  // Have answered 404 in this round.
};

}  // namespace zenith
