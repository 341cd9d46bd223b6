// Runs a RoutePolicy on a simulated clock, with requests whose progress and results a test sets.
#pragma once

#include <gtest/gtest.h>

#include "fetch/route_policy.h"
#include "http/protocol.h"

namespace zenith {

struct FakeHttpCall final : HttpCall {
  void Cancel() override { is_cancelled = true; }
  const HttpProgress& GetProgress() const override { return progress; }
  void Suspend() override {}
  void Resume() override {}
  bool CheckPacketLoss() override { return false; }
  void LimitReceiveRate(double /*bytes_per_second*/) override {}

  HttpClientRequest request;
  HttpProgress progress;
  bool is_cancelled = false;
};

// By default there are two replicas and two primary proxies. Both rank in the order of their
// indexes. Of more proxies, the first ranks first.
class RoutePolicyFixture : public ::testing::Test, public RouteDriver {
 protected:
  static constexpr Duration kTimeout = std::chrono::seconds(20);

  explicit RoutePolicyFixture(const std::vector<std::string>& backup_proxy_urls = {},
                              int proxy_count = 2, int replica_count = 2, bool allow_direct = false)
      : selector_(MakeNames("replica", replica_count), MakeNames("proxy", proxy_count),
                  allow_direct, backup_proxy_urls) {
    do {
      key_ = ComputeHash(key_.ToHex());
    } while (selector_.RankProxies(key_).front() != 0);
  }

  static std::vector<std::string> MakeNames(const std::string& prefix, int count) {
    std::vector<std::string> names;
    while (std::ssize(names) < count) names.push_back(prefix + std::to_string(names.size()));
    return names;
  }

  // Replaces the transfer with a queued one. The state that transfers share remains.
  void QueueTransfer(TransferRequest request = {}) {
    request.key = key_;
    request.max_bytes = kMiB;
    request.timeout = kTimeout;
    policy_.emplace(context_, *this, std::move(request));
    attempts_.clear();
    start_time_ = now_;
  }

  void StartTransfer(TransferRequest request = {}) {
    QueueTransfer(std::move(request));
    policy_->PromoteToDemand();
    policy_->Start();
  }

  // Calls `on_step` and then HandleTimer after every kCheckInterval of `duration`.
  void AdvanceTime(
      Duration duration, const std::function<void()>& on_step = [] {}) {
    for (const MonotonicTime end_time = now_ + duration; now_ < end_time;) {
      now_ += fetch_tuning::kCheckInterval;
      on_step();
      policy_->HandleTimer();
    }
  }

  // Advances the time until the transfer's first caller fails, for an hour at most. Sets `error_`,
  // and returns how long that caller has waited.
  Duration RunUntilFailure(const std::function<void()>& on_step = [] {}) {
    while ((error_ = policy_->CheckCaller(start_time_)).ok() &&
           now_ - start_time_ < std::chrono::hours(1)) {
      AdvanceTime(fetch_tuning::kCheckInterval, on_step);
    }
    return now_ - start_time_;
  }

  // Below, `index` counts the requests of the transfer in the order of their start.
  FakeHttpCall& GetCall(size_t index) {
    return static_cast<FakeHttpCall&>(*attempts_.at(index)->call);
  }

  void ReceiveBytes(size_t index, uint64_t byte_count) {
    GetCall(index).progress.body_bytes += byte_count;
    GetCall(index).progress.body_time = link_.receive_time = now_;
  }

  void ReportProgress(size_t index, uint64_t upstream_bytes_per_second) {
    HttpHeaders headers;
    headers.Add(kUpstreamRateHeader, std::to_string(upstream_bytes_per_second));
    policy_->HandleProgressReport(*attempts_.at(index), headers);
  }

  // A response that the policy accepts passes verification.
  void Respond(size_t index, const StatusOr<HttpClientResponse>& response) {
    const AttemptPointer attempt = attempts_.at(index);
    ASSERT_FALSE(attempt->has_ended);
    if (!policy_->HandleResponse(attempt, response)) return;
    policy_->HandleSuccess(*attempt, *response);
    policy_->Stop();
  }
  void Respond(size_t index, int status) { Respond(index, HttpClientResponse{.status = status}); }

  // Gives `status` to every request in flight, and to those that start as a result.
  void RespondToAll(int status) {
    for (size_t index = 0; index < attempts_.size(); ++index) {
      if (!attempts_[index]->has_ended) Respond(index, status);
    }
  }

  std::vector<Route> ListStartedRoutes() const {
    std::vector<Route> routes;
    for (const AttemptPointer& attempt : attempts_) routes.push_back(attempt->route);
    return routes;
  }

  std::vector<std::string> ListDemotedSources() const {
    std::vector<std::string> urls;
    for (const auto& statuses : {selector_.GetProxyStatuses(), selector_.GetReplicaStatuses()}) {
      for (const SourceStatus& status : statuses) {
        if (!status.is_healthy) urls.push_back(status.url);
      }
    }
    return urls;
  }

  void RecordReportOfOtherTransfer() { context_.RecordProxyReport(now_); }
  bool HasObjectToProbe(int proxy) const { return context_.FindFailedRequest(proxy) != nullptr; }

  MonotonicTime now_ = MonotonicTime() + std::chrono::hours(1);
  LinkState link_{
      .is_idle = false, .bytes_per_second = 1e9, .max_connection_pause = 2 * kStallTime};
  SourceSelector selector_;
  std::optional<RoutePolicy> policy_;
  MonotonicTime start_time_;  // Of the first caller of `policy_`.
  Status error_;
  std::vector<AttemptPointer> attempts_;
  std::vector<Route> promoted_routes_;

 private:
  std::shared_ptr<HttpCall> StartRequest(const AttemptPointer& attempt,
                                         HttpClientRequest request) override {
    attempts_.push_back(attempt);
    auto call = std::make_shared<FakeHttpCall>();
    call->request = std::move(request);
    return call;
  }
  void SendPromotion(Route route) override { promoted_routes_.push_back(route); }
  void ScheduleTimer(Duration /*delay*/) override {}

  Hash key_;
  const FetcherOptions options_;
  FetchCounters counters_;
  RouteContext context_{
      options_,  selector_, counters_, [this] { return now_; }, [this] { return link_; },
      /*seed=*/1};
};

}  // namespace zenith
