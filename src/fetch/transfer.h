// One download, with its retries, failover and hedged requests. Internal to the fetch library.
#pragma once

#include <list>
#include <set>

#include "fetch/transfer_context.h"

namespace zenith {

struct TransferResult {
  HttpClientResponse response;
  Route route;
  bool is_range = false;
};

// Implements the rules of docs/failures.md. A manifest transfer tries each route once, within its
// timeout. An object transfer goes on until every source has twice given a definite refusal, or
// until its owner ends it. Runs on the network thread, and keeps itself alive until it has ended.
class Transfer final : public LinkTransfer, public std::enable_shared_from_this<Transfer> {
 public:
  using Callback = std::function<void(StatusOr<TransferResult>)>;

  // `callback` does not run if the HTTP client stops first.
  Transfer(TransferContext& context, TransferRequest request, Callback callback);

  void Start() override;
  void SetSuspended(bool is_suspended) override;
  HttpCall* GetLeadingCall() const override;

  // Tells the proxies that hold a speculative request of this transfer that it has become demand.
  void AnnouncePromotion();

  // Ends the transfer without running the callback.
  void Cancel();

  // Adds requests on other routes if the present ones are stalled or slow.
  void CheckProgress(MonotonicTime now);

  // When a source last made progress towards this download.
  MonotonicTime GetProgressTime() const;
  // Returns why there is no result, and demotes the sources that are responsible.
  Status ReportTimeout();

  // True while the transfer waits to try its routes again, all of which have failed.
  bool IsBetweenRounds() const { return round_count_ > 0 && attempts_.empty(); }
  MonotonicTime round_start_time() const { return round_start_time_; }

 private:
  struct Attempt {
    MonotonicTime GetProgressTime() const;
    double GetBytesPerSecond(MonotonicTime now) const;

    Route route;
    std::shared_ptr<HttpCall> call;
    CacheBypass cache_bypass = CacheBypass::kNone;
    bool is_range = false;
    bool may_spread = false;
    bool is_speculative = false;  // As far as its proxy knows.
    bool is_hedged = false;       // Other routes were added because of this one.
    bool is_stalled = false;
    bool is_verifying = false;
    MonotonicTime start_time;  // Or when it was resumed, or when its long poll should end.
    // From the progress reports of a Zenith proxy.
    std::optional<uint64_t> upstream_bytes_per_second;
    MonotonicTime upstream_progress_time;
    MonotonicTime report_time;
  };
  using AttemptIterator = std::list<Attempt>::iterator;

  // A slow route, against which the later attempts are measured.
  struct Comparison {
    Route route;
    double bytes_per_second = 0;  // Of all transfers on the route together.
    bool is_waiting_for_upstream = false;
    MonotonicTime end_time;
  };

  // transfer.cc: requests and their results.
  std::vector<int> RankProxies() const;
  std::vector<int> RankReplicas() const;
  bool StartNextAttempt(std::span<const int> proxies, std::span<const int> replicas);
  void StartAttempt(Route route);
  void HandleProgressReport(Attempt& attempt, const HttpHeaders& headers);
  void HandleResponse(AttemptIterator attempt, StatusOr<HttpClientResponse> response);
  void HandleTransportError(AttemptIterator attempt, const Status& error);
  void HandleErrorResponse(AttemptIterator attempt, const HttpClientResponse& response);
  void HandleVerification(AttemptIterator attempt, StatusOr<HttpClientResponse> response);
  void HandleInvalidBody(AttemptIterator attempt, const Status& cause);
  void EndAttempt(AttemptIterator attempt, const Status& error);
  void Continue();
  void StartRound();
  void ScheduleRound();
  void Finish(StatusOr<TransferResult> result);

  // transfer_diagnosis.cc: which routes to add, and which hop to blame.
  bool IsStalled(const Attempt& attempt, MonotonicTime now) const;
  void HedgeIfNeeded(Attempt& attempt, MonotonicTime now);
  void StartHedge(std::span<const int> proxies, std::span<const int> replicas);
  Comparison MakeComparison(const Attempt& attempt, MonotonicTime now) const;
  void CompareIfSlow(const Attempt& attempt, MonotonicTime now);
  bool JudgeComparison(Route route, double bytes_per_second);
  void EndComparison(Route slow_route, MonotonicTime now);
  void RecordSuccess(const Attempt& attempt, const HttpClientResponse& response);
  void BlameDifferingHop(Route failed_route, Route working_route, const Status& error,
                         FailureKind kind);
  void BlameSuspectReplicas();
  void RecordRouteFailure(Route route, const Status& error);
  void RecordProxyFailure(int proxy, const Status& error);
  void RecordReplicaFailure(Route route, const Status& error);
  std::string DescribeRoute(Route route) const;
  Status MakeStallError(Route route) const;

  TransferContext& context_;
  TransferRequest request_;
  Callback callback_;  // Empty once ended.
  RoutePlanner planner_;
  std::list<Attempt> attempts_;  // In flight.
  std::optional<Comparison> comparison_;
  std::map<Route, Status> suspect_routes_;  // Failed for a cause that may lie at either hop.
  bool is_running_ = false;                 // Neither queued nor suspended.
  MonotonicTime past_progress_time_;        // Of the queue, or of attempts that have failed.
  size_t failed_progress_count_ = 0;
  size_t round_count_ = 0;  // Completed passes over the routes.

  // Of the current pass.
  MonotonicTime round_start_time_;
  size_t round_attempt_count_ = 0;
  bool round_had_transient_error_ = false;
  std::set<int> denying_replicas_;
  Status error_;  // The latest error other than kNotFound, if there was one.
};

}  // namespace zenith
