#include "fetch/route_policy.h"

#include "base/testing/status_matchers.h"
#include "fetch/testing/route_policy_fixture.h"

namespace zenith {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

using RouteTimeoutTest = RoutePolicyFixture;
using RouteRetryTest = RoutePolicyFixture;
using RouteHedgeTest = RoutePolicyFixture;
using RouteDemotionTest = RoutePolicyFixture;

TEST_F(RouteTimeoutTest, EachCallerHasItsOwnTimeout) {
  StartTransfer();
  const MonotonicTime late_start_time = now_ + 5s;
  EXPECT_EQ(RunUntilFailure(), kTimeout);
  EXPECT_THAT(error_, HasError(StatusCode::kDeadlineExceeded, "replica0 via proxy0: no response"));
  AdvanceTime(4900ms);
  EXPECT_OK(policy_->CheckCaller(late_start_time));
  AdvanceTime(100ms);
  EXPECT_FALSE(policy_->CheckCaller(late_start_time).ok());
}

TEST_F(RouteTimeoutTest, BytesAndProgressReportsPostponeTheTimeout) {
  StartTransfer();
  AdvanceTime(1min, [&] { ReportProgress(0, kGiB); });
  EXPECT_OK(policy_->CheckCaller(start_time_));
  AdvanceTime(1min, [&] { ReceiveBytes(0, 1); });
  EXPECT_EQ(RunUntilFailure([&] { ReportProgress(0, 0); }), 2min + kTimeout);
}

TEST_F(RouteTimeoutTest, SourcesThatAlwaysFailAfterSomeBytesCannotPostponeTheTimeout) {
  StartTransfer();
  const Duration wait_time = RunUntilFailure([&] {
    if (attempts_.back()->has_ended) return;
    ReceiveBytes(attempts_.size() - 1, 1000);
    Respond(attempts_.size() - 1, UnavailableError("truncated"));
  });
  EXPECT_GT(wait_time, kTimeout);
  EXPECT_LT(wait_time, kTimeout + 2s);
  EXPECT_THAT(error_, HasError(StatusCode::kUnavailable, "truncated"));
}

TEST_F(RouteTimeoutTest, SourcesThatAlwaysStallAfterTheSameBytesCannotPostponeTheTimeout) {
  StartTransfer();
  const Duration wait_time = RunUntilFailure([&] {
    for (size_t index = 0; index < attempts_.size(); ++index) {
      if (attempts_[index]->has_ended) continue;
      if (GetCall(index).progress.body_bytes == 0) ReceiveBytes(index, 1000);
      if (now_ - GetCall(index).progress.body_time >= kTimeout / 2)
        Respond(index, DeadlineExceededError("no data"));
    }
  });
  EXPECT_LT(wait_time, 3 * kTimeout);
}

TEST_F(RouteTimeoutTest, NewBytesPostponeTheTimeoutAfterAnyNumberOfFailures) {
  StartTransfer();
  for (int count = 0; count < 10; ++count) {
    AdvanceTime(2s, [&] {
      if (!attempts_.back()->has_ended) ReceiveBytes(attempts_.size() - 1, 1);
    });
    Respond(attempts_.size() - 1, UnavailableError("reset"));
  }
  AdvanceTime(1min, [&] {
    if (!attempts_.back()->has_ended) ReceiveBytes(attempts_.size() - 1, 1000);
    ASSERT_OK(policy_->CheckCaller(start_time_));
  });
}

TEST_F(RouteTimeoutTest, ARepetitionMayOutlastTheTimeoutButEarnsNoFurtherOne) {
  StartTransfer();
  const auto receive_bytes = [&](uint64_t byte_count) {
    while (attempts_.back()->has_ended) AdvanceTime(100ms);
    ReceiveBytes(attempts_.size() - 1, byte_count);
  };
  for (int count = 0; count < 5; ++count) {
    AdvanceTime(100ms, [&] { receive_bytes(500'000); });
    Respond(attempts_.size() - 1, UnavailableError("reset"));
  }
  AdvanceTime(3 * kTimeout, [&] { receive_bytes(100); });
  EXPECT_OK(policy_->CheckCaller(start_time_));
  Respond(attempts_.size() - 1, UnavailableError("reset"));
  receive_bytes(100);
  EXPECT_THAT(policy_->CheckCaller(start_time_), HasError(StatusCode::kUnavailable, "reset"));
}

TEST_F(RouteTimeoutTest, ACopyThatEndsTwiceAfterTheSameByteIsBypassed) {
  StartTransfer();
  for (size_t index = 0; index < 3; ++index) {
    GetCall(index).progress.time_to_first_byte = 1ms;
    EXPECT_EQ(GetCall(index).request.headers.Contains("Cache-Control"), index == 2);
    ReceiveBytes(index, 1000);
    Respond(index, UnavailableError("truncated"));
  }
}

TEST_F(RouteTimeoutTest, AQueuedTransferTimesOutOnlyIfTheTransfersAheadOfItStall) {
  QueueTransfer();
  link_.is_idle = true;
  AdvanceTime(1min);
  EXPECT_OK(policy_->CheckCaller(start_time_));
  link_.is_idle = false;
  link_.receive_time = now_;
  EXPECT_EQ(RunUntilFailure(), 1min + kTimeout);
}

TEST_F(RouteTimeoutTest, CallsFailWithin3SecondsForAMinuteAfterATimeout) {
  StartTransfer();
  RunUntilFailure();
  const MonotonicTime outage_time = now_;
  for (const Duration delay : {0s, 59s}) {
    now_ = outage_time + delay;
    StartTransfer();
    EXPECT_EQ(RunUntilFailure(), 3s);
  }
  StartTransfer();
  EXPECT_EQ(RunUntilFailure(), kTimeout);
}

TEST_F(RouteTimeoutTest, TheTimeoutOfAnOlderCallerDoesNotLengthenThatOfACallInTheOutage) {
  StartTransfer();
  RunUntilFailure();
  const MonotonicTime retry_time = now_;
  AdvanceTime(1s);
  ASSERT_FALSE(policy_->CheckCaller(start_time_ + 1s).ok());
  AdvanceTime(2s);
  EXPECT_FALSE(policy_->CheckCaller(retry_time).ok());
}

TEST_F(RouteTimeoutTest, ACallInAnOutageFailsAfterOneRoundOfErrors) {
  StartTransfer();
  RunUntilFailure();
  StartTransfer();
  RespondToAll(502);
  EXPECT_EQ(RunUntilFailure(), 0s);
  EXPECT_OK(policy_->CheckCaller(now_ + 1ms));
}

TEST_F(RouteTimeoutTest, ACallInAnOutageGetsTheFullTimeoutOnceBytesArrive) {
  StartTransfer();
  RunUntilFailure();
  StartTransfer();
  AdvanceTime(100ms, [&] { ReceiveBytes(0, 1); });
  EXPECT_EQ(RunUntilFailure(), 100ms + kTimeout);
}

TEST_F(RouteTimeoutTest, ADeliveredObjectEndsTheOutage) {
  StartTransfer();
  RunUntilFailure();
  StartTransfer();
  Respond(0, 200);
  StartTransfer();
  EXPECT_EQ(RunUntilFailure(), kTimeout);
}

TEST_F(RouteTimeoutTest, AManifestHasATotalTimeoutThatExcludesItsLongPoll) {
  StartTransfer({.kind = TransferKind::kManifest, .only_replica = 1, .server_wait = 5s});
  AdvanceTime(6s);
  EXPECT_EQ(attempts_.size(), 1);
  EXPECT_EQ(RunUntilFailure([&] { ReceiveBytes(0, 1); }), 5s + kTimeout);
}

TEST_F(RouteRetryTest, ACallerThatJoinsDuringTheLastRoundDoesNotInheritItsFailure) {
  for (const int status : {404, 403}) {
    StartTransfer();
    RespondToAll(status);
    EXPECT_OK(policy_->CheckCaller(start_time_));
    AdvanceTime(300ms);
    const MonotonicTime late_start_time = now_;
    RespondToAll(status);
    EXPECT_THAT(policy_->CheckCaller(start_time_).message(),
                ::testing::HasSubstr(std::to_string(status)));
    EXPECT_OK(policy_->CheckCaller(late_start_time));
    start_time_ = late_start_time;
    EXPECT_LE(RunUntilFailure([&] { RespondToAll(status); }), 500ms);
  }
}

TEST_F(RouteRetryTest, TriesEveryRouteAboutOncePerSecondAfterTransientErrors) {
  StartTransfer();
  RespondToAll(502);
  EXPECT_THAT(ListStartedRoutes(), ElementsAre(Route{0, 0}, Route{0, 1}, Route{1, 0}, Route{1, 1}));
  EXPECT_EQ(RunUntilFailure([&] { RespondToAll(502); }), kTimeout);
  EXPECT_GE(attempts_.size(), 4 * 16);
  EXPECT_LE(attempts_.size(), 4 * 50);
}

TEST_F(RouteRetryTest, RepeatsCorruptDataWithNoCacheThenWithAUniqueUrlThenOnAnotherRoute) {
  StartTransfer();
  for (size_t index = 0; index < 3; ++index) {
    const AttemptPointer attempt = attempts_.at(index);
    ASSERT_TRUE(policy_->HandleResponse(attempt, HttpClientResponse{.status = 200}));
    policy_->HandleInvalidBody(attempt, DataLossError("corrupt"));
    EXPECT_EQ(GetCall(index).request.headers.Contains("Cache-Control"), index > 0);
    EXPECT_EQ(GetCall(index).request.url != "replica0", index == 2);
  }
  EXPECT_THAT(ListStartedRoutes(), ElementsAre(Route{0, 0}, Route{0, 0}, Route{0, 0}, Route{0, 1}));
}

TEST_F(RouteRetryTest, AnnouncesAPromotionOnceTheProxyHasReportedAMiss) {
  selector_.ReportProxyKind(0, true);
  QueueTransfer();
  policy_->Start();
  policy_->PromoteToDemand();
  EXPECT_THAT(promoted_routes_, IsEmpty());
  AdvanceTime(300ms, [&] { ReportProgress(0, kGiB); });
  EXPECT_THAT(promoted_routes_, ElementsAre(Route{0, 0}));
}

TEST_F(RouteHedgeTest, HedgesEachHopAfterTheStallTimeAndThreeRoundTrips) {
  selector_.ReportReplicaLatency(0, 100ms);
  StartTransfer();
  AdvanceTime(1400ms);
  EXPECT_EQ(attempts_.size(), 1);
  AdvanceTime(100ms);
  EXPECT_THAT(ListStartedRoutes(), ElementsAre(Route{0, 0}, Route{0, 1}, Route{1, 0}));
}

HttpClientResponse MakeNginxResponse(int status) {
  HttpClientResponse response{.status = status};
  response.headers.Set("Server", "nginx/1.22.1");
  return response;
}

TEST_F(RouteHedgeTest, BypassesACacheLockOnlyAfterItsOwnRequestHasFailed) {
  StartTransfer();
  AdvanceTime(kTimeout / 2);
  const size_t waiting_count = attempts_.size();
  for (size_t index = 0; index < waiting_count; ++index)
    EXPECT_FALSE(GetCall(index).request.headers.Contains("Cache-Control"));
  Respond(0, MakeNginxResponse(504));
  ASSERT_EQ(attempts_.size(), waiting_count + 1);
  EXPECT_EQ(attempts_.back()->route, (Route{0, 1}));
  EXPECT_EQ(GetCall(waiting_count).request.headers.Get("Cache-Control"), "no-cache");
}

// Failures that every waiting worker can receive.
class RouteSharedFailureTest : public RouteHedgeTest {
 protected:
  void ExpectNoCacheBypass(const StatusOr<HttpClientResponse>& failure) {
    StartTransfer();
    if (!failure.ok()) GetCall(0).progress.time_to_first_byte = 1ms;
    AdvanceTime(kTimeout / 2);
    Respond(0, failure);
    for (const AttemptPointer& attempt : attempts_)
      EXPECT_EQ(attempt->cache_bypass, CacheBypass::kNone);
  }
};

TEST_F(RouteSharedFailureTest, BadGatewayBypassesNoCache) {
  ExpectNoCacheBypass(MakeNginxResponse(502));
}

TEST_F(RouteSharedFailureTest, TimeoutThroughSquidBypassesNoCache) {
  HttpClientResponse response = MakeNginxResponse(504);
  response.headers.Set("Via", "1.1 cache (squid/5.7)");
  ExpectNoCacheBypass(response);
}

TEST_F(RouteSharedFailureTest, TruncatedBodyBypassesNoCache) {
  ExpectNoCacheBypass(UnavailableError("reset"));
}

TEST_F(RouteHedgeTest, WaitsLongerWhileOtherConnectionsReceive) {
  StartTransfer();
  const auto receive_elsewhere = [&] { link_.receive_time = now_; };
  AdvanceTime(link_.max_connection_pause - 100ms, receive_elsewhere);
  EXPECT_EQ(attempts_.size(), 1);
  AdvanceTime(100ms, receive_elsewhere);
  EXPECT_EQ(attempts_.size(), 3);
}

TEST_F(RouteHedgeTest, DoesNotWaitLongerIfTheProxyReportsThatItsUpstreamHasStalled) {
  StartTransfer();
  AdvanceTime(kStallTime, [&] {
    link_.receive_time = now_;
    ReportProgress(0, 0);
  });
  EXPECT_EQ(attempts_.size(), 3);
}

TEST_F(RouteHedgeTest, CancelsTheHedgesOfARequestThatHadOnlyPaused) {
  StartTransfer();
  AdvanceTime(kStallTime);
  ASSERT_EQ(attempts_.size(), 3);
  link_.bytes_per_second = 3e7;
  AdvanceTime(100ms + fetch_tuning::kComparisonTime, [&] {
    for (size_t index = 0; index < 3; ++index) ReceiveBytes(index, 1'000'000);
  });
  EXPECT_FALSE(GetCall(0).is_cancelled);
  EXPECT_TRUE(GetCall(1).is_cancelled);
  EXPECT_TRUE(GetCall(2).is_cancelled);
  EXPECT_THAT(ListDemotedSources(), IsEmpty());
}

TEST_F(RouteHedgeTest, LeavesASourceThatAnotherTransferHasDemotedBeforeItStalls) {
  StartTransfer();
  selector_.ReportProxyFailure(0, UnavailableError("refused"), now_);
  AdvanceTime(300ms);
  EXPECT_THAT(ListStartedRoutes(), ElementsAre(Route{0, 0}, Route{1, 0}));
  selector_.ReportReplicaFailure(0, UnavailableError("refused"), now_);
  AdvanceTime(300ms);
  EXPECT_THAT(ListStartedRoutes(), ElementsAre(Route{0, 0}, Route{1, 0}, Route{1, 1}));
}

TEST_F(RouteHedgeTest, NeitherHedgesNorTimesOutDuringVerification) {
  StartTransfer();
  ASSERT_TRUE(policy_->HandleResponse(attempts_[0], HttpClientResponse{.status = 200}));
  AdvanceTime(1min);
  EXPECT_EQ(attempts_.size(), 1);
  EXPECT_OK(policy_->CheckCaller(start_time_));
}

TEST_F(RouteHedgeTest, DoesNotHedgeASuspendedTransfer) {
  StartTransfer();
  policy_->SetSuspended(true);
  AdvanceTime(10s);
  policy_->SetSuspended(false);
  AdvanceTime(kStallTime - 100ms);
  EXPECT_EQ(attempts_.size(), 1);
}

TEST_F(RouteHedgeTest, ComparisonsThatFindNoFasterRouteBecomeRare) {
  StartTransfer();
  std::vector<int64_t> comparison_seconds;
  size_t attempt_count = 1;
  AdvanceTime(1min, [&] {
    for (size_t index = 0; index < attempts_.size(); ++index) {
      if (!attempts_[index]->has_ended) ReportProgress(index, 1000);
    }
    if (std::exchange(attempt_count, attempts_.size()) == attempts_.size()) return;
    comparison_seconds.push_back((now_ - start_time_) / 1s);
  });
  EXPECT_THAT(comparison_seconds, ElementsAre(1, 6, 32));
  EXPECT_THAT(ListDemotedSources(), IsEmpty());
}

TEST_F(RouteHedgeTest, LeavesAProxyThatHasNeverRespondedAfter100MillisecondsIfAnotherHas) {
  selector_.ReportProxyKind(1, true);
  for (const auto kind : {TransferKind::kObject, TransferKind::kManifest}) {
    StartTransfer({.kind = kind});
    AdvanceTime(100ms);
    EXPECT_THAT(ListDemotedSources(), ElementsAre("proxy0"));
    EXPECT_EQ(ListStartedRoutes().back(), (Route{1, 0}));
    selector_.ReportProxyAlive(0, now_ + 1h);
  }
}

TEST_F(RouteHedgeTest, TheFirstResponseOfALateProxyRestoresItsRank) {
  selector_.ReportProxyKind(1, true);
  StartTransfer();
  AdvanceTime(100ms);
  selector_.ReportProxyKind(0, true);
  EXPECT_THAT(ListDemotedSources(), IsEmpty());
  StartTransfer();
  AdvanceTime(1s);
  EXPECT_EQ(attempts_.size(), 1);
}

TEST_F(RouteHedgeTest, AProxyIsNotSilentWhileItMayWaitForTheReplica) {
  selector_.ReportReplicaLatency(0, 100ms);
  selector_.ReportProxyKind(1, true);
  StartTransfer();
  GetCall(0).progress.time_to_first_byte = 1ms;
  AdvanceTime(1s);
  EXPECT_EQ(attempts_.size(), 1);
  selector_.ReportProxyKind(1, false);
  StartTransfer();
  AdvanceTime(300ms);
  EXPECT_EQ(attempts_.size(), 1);
  AdvanceTime(100ms);
  EXPECT_EQ(attempts_.size(), 2);
}

TEST_F(RouteHedgeTest, AnAuxiliaryRequestTriesEachProxyOnceAndDemotesNone) {
  StartTransfer({.kind = TransferKind::kAuxiliary,
                 .only_replica = 0,
                 .make_auxiliary_request = [](Route) { return HttpClientRequest(); }});
  AdvanceTime(100ms);
  EXPECT_EQ(attempts_.size(), 1);
  AdvanceTime(100ms);
  EXPECT_EQ(attempts_.size(), 2);
  Respond(1, UnavailableError("refused"));
  AdvanceTime(1min);
  EXPECT_OK(policy_->CheckCaller(start_time_));
  Respond(0, DeadlineExceededError("no data"));
  EXPECT_THAT(policy_->CheckCaller(start_time_),
              HasError(StatusCode::kDeadlineExceeded, "no data"));
  EXPECT_THAT(ListStartedRoutes(), ElementsAre(Route{0, 0}, Route{1, 0}));
  EXPECT_THAT(ListDemotedSources(), IsEmpty());
}

TEST_F(RouteDemotionTest, DemotesAStalledReplicaIfAnotherWorksThroughTheSameProxy) {
  StartTransfer();
  AdvanceTime(kStallTime);
  Respond(1, 200);
  EXPECT_THAT(ListDemotedSources(), ElementsAre("replica0"));
}

TEST_F(RouteDemotionTest, DemotesAStalledProxyAndRestoresTheReplicasWhoseManifestsFailedThroughIt) {
  StartTransfer();
  selector_.ReportManifestFailure(1, 0, UnavailableError("502"));
  AdvanceTime(kStallTime);
  Respond(2, 200);
  EXPECT_THAT(ListDemotedSources(), ElementsAre("proxy0"));
  EXPECT_TRUE(HasObjectToProbe(0));
}

TEST_F(RouteDemotionTest, DemotesTheReplicasIfNoProxyWorks) {
  StartTransfer();
  RespondToAll(502);
  EXPECT_THAT(ListDemotedSources(), ElementsAre("replica0", "replica1"));
}

TEST_F(RouteDemotionTest, DoesNotDemoteAReplicaForAFailureThroughADemotedProxy) {
  selector_.ReportProxyFailure(1, UnavailableError("refused"), now_);
  StartTransfer({.kind = TransferKind::kManifest, .only_replica = 0});
  Respond(0, 404);
  Respond(1, 502);
  EXPECT_FALSE(policy_->CheckCaller(start_time_).ok());
  EXPECT_THAT(ListDemotedSources(), ElementsAre("proxy1"));
}

TEST_F(RouteDemotionTest, DemotesAProxyThatSendsOnlyProgressReports) {
  StartTransfer();
  AdvanceTime(4 * kTimeout, [&] { ReportProgress(0, kGiB); });
  ASSERT_EQ(attempts_.back()->route, (Route{1, 0}));
  Respond(attempts_.size() - 1, 200);
  EXPECT_THAT(ListDemotedSources(), ElementsAre("proxy0"));
}

TEST_F(RouteDemotionTest, ATimeoutDemotesAZenithProxyOnlyIfItSendsNoReports) {
  selector_.ReportProxyKind(0, true);
  StartTransfer();
  RunUntilFailure([&] {
    for (size_t index = 0; index < attempts_.size(); ++index) {
      if (attempts_[index]->route.proxy == 0) ReportProgress(index, 0);
    }
  });
  EXPECT_THAT(ListDemotedSources(), ElementsAre("proxy1", "replica0", "replica1"));
}

TEST_F(RouteDemotionTest, DemotesASlowReplicaOnlyIfAnotherIsTwiceAsFastAsItsHighestRate) {
  for (const uint64_t other_rate : {1999, 2000}) {
    now_ += 1h;
    StartTransfer();
    AdvanceTime(1s, [&] { ReportProgress(0, 10); });
    ASSERT_EQ(attempts_.size(), 3);
    AdvanceTime(100ms, [&] { ReportProgress(0, 1000); });
    AdvanceTime(fetch_tuning::kComparisonTime - 100ms, [&] {
      for (const size_t index : {0, 2}) ReportProgress(index, 10);
      ReportProgress(1, other_rate);
    });
    const bool is_faster = other_rate == 2000;
    EXPECT_EQ(GetCall(0).is_cancelled, is_faster);
    EXPECT_NE(GetCall(1).is_cancelled, is_faster);
    EXPECT_NE(selector_.IsReplicaHealthy(0), is_faster);
  }
}

class RouteBackupTest : public RoutePolicyFixture {
 protected:
  static constexpr int kBackup = 2;

  RouteBackupTest() : RoutePolicyFixture({"backup"}) {}

  bool IsBackupAsked() const {
    return std::ranges::count(ListStartedRoutes(), kBackup, &Route::proxy) > 0;
  }
};

TEST_F(RouteBackupTest, TakesOverFromUnresponsivePrimariesWithin3Seconds) {
  for (const int replica : {0, 1}) selector_.ReportReplicaLatency(replica, 300ms);
  StartTransfer();
  AdvanceTime(2600ms);
  EXPECT_FALSE(IsBackupAsked());
  AdvanceTime(100ms);
  ASSERT_EQ(attempts_.back()->route, (Route{kBackup, 0}));
  Respond(attempts_.size() - 1, 200);
  EXPECT_THAT(ListDemotedSources(), ElementsAre("proxy0", "proxy1"));
  StartTransfer();
  EXPECT_THAT(ListStartedRoutes(), ElementsAre(Route{kBackup, 0}));

  selector_.ReportProxyAlive(1, now_ + 1s);
  StartTransfer();
  EXPECT_THAT(ListStartedRoutes(), ElementsAre(Route{1, 0}));
}

TEST_F(RouteBackupTest, TakesOverFromPrimariesThatSendOnlyProgressReports) {
  StartTransfer();
  while (!IsBackupAsked()) {
    ASSERT_LT(now_ - start_time_, 5min);
    for (size_t index = 0; index < attempts_.size(); ++index) ReportProgress(index, kGiB);
    AdvanceTime(100ms);
  }
  Respond(attempts_.size() - 1, 200);
  EXPECT_THAT(ListDemotedSources(), ElementsAre("proxy0", "proxy1"));
}

TEST_F(RouteBackupTest, IsNotAskedWhileAnyPrimaryRouteAdvances) {
  StartTransfer();
  AdvanceTime(kStallTime);
  AdvanceTime(1min, [&] { ReportProgress(1, kGiB); });
  EXPECT_FALSE(IsBackupAsked());
}

TEST_F(RouteBackupTest, WaitsUntilAReportingPrimaryHasStalledAtASecondReplica) {
  const auto report_no_progress = [&] {
    for (size_t index = 0; index < attempts_.size(); ++index) ReportProgress(index, 0);
  };
  StartTransfer();
  AdvanceTime(2 * kStallTime - 100ms, report_no_progress);
  EXPECT_FALSE(IsBackupAsked());
  AdvanceTime(100ms, report_no_progress);
  EXPECT_TRUE(IsBackupAsked());
}

TEST_F(RouteBackupTest, IsNotComparedWithASlowPrimary) {
  link_.bytes_per_second = 1000;
  StartTransfer();
  AdvanceTime(1min, [&] { ReceiveBytes(0, 100); });
  EXPECT_FALSE(IsBackupAsked());
}

TEST_F(RouteBackupTest, IsAskedOnceBeforeAnObjectCountsAsAbsent) {
  StartTransfer();
  RunUntilFailure([&] { RespondToAll(404); });
  EXPECT_THAT(error_, HasError(StatusCode::kNotFound, ""));
  EXPECT_EQ(std::ranges::count(ListStartedRoutes(), kBackup, &Route::proxy), 1);
}

TEST_F(RouteBackupTest, IsAskedAfterEveryPrimaryRouteHasFailed) {
  StartTransfer();
  for (size_t index = 0; index < 4; ++index) {
    EXPECT_FALSE(IsBackupAsked());
    Respond(index, 502);
  }
  EXPECT_TRUE(IsBackupAsked());
}

TEST_F(RouteBackupTest, IsNotAskedFirstWhenAnOutageOfAllReplicasEnds) {
  StartTransfer();
  for (int round = 0; round < 8; ++round) {
    RespondToAll(502);
    const size_t attempt_count = attempts_.size();
    while (attempts_.size() == attempt_count) AdvanceTime(fetch_tuning::kCheckInterval);
    EXPECT_NE(attempts_.back()->route.proxy, kBackup);
  }
}

TEST_F(RouteBackupTest, RanksAfterAPrimaryThatWasOnlySlower) {
  selector_.ReportProxyFailure(0, UnavailableError("slow"), now_, FailureKind::kSlow);
  selector_.ReportProxyFailure(1, UnavailableError("refused"), now_);
  StartTransfer();
  EXPECT_THAT(ListStartedRoutes(), ElementsAre(Route{0, 0}));
}

TEST_F(RouteBackupTest, MayNotRedirectAHotObjectToThePrimaries) {
  selector_.ReportProxyKind(0, /*is_zenith_proxy=*/true);
  StartTransfer();
  AdvanceTime(2s);
  ASSERT_TRUE(IsBackupAsked());
  for (const AttemptPointer& attempt : attempts_) {
    EXPECT_EQ(attempt->may_spread, attempt->route.proxy != kBackup);
  }
}

TEST_F(RouteBackupTest, AManifestDemotesThePrimariesOnlyIfTheyReachNoOtherReplica) {
  const auto fetch_manifest_from_backup = [&] {
    StartTransfer({.kind = TransferKind::kManifest, .only_replica = 0});
    for (const size_t index : {0, 1}) Respond(index, 502);
    Respond(2, 200);
  };
  fetch_manifest_from_backup();
  EXPECT_THAT(ListDemotedSources(), ElementsAre());
  selector_.ReportManifestFailure(1, 0, UnavailableError("unreachable"));
  fetch_manifest_from_backup();
  EXPECT_THAT(ListDemotedSources(), ElementsAre("proxy0", "proxy1"));
}

TEST_F(RouteBackupTest, AManifestDemotesUnresponsivePrimaries) {
  StartTransfer({.kind = TransferKind::kManifest, .only_replica = 0});
  AdvanceTime(2s);
  Respond(2, 200);
  EXPECT_THAT(ListDemotedSources(), ElementsAre("proxy0", "proxy1"));
}

TEST_F(RouteRetryTest, AnAbsentObjectFailsWithoutWaitingForARemovedReplica) {
  selector_.SetPublishedReplicas({1, {"replica1"}, {"replica0"}});
  selector_.ReportReplicaRevision(1, 7);
  StartTransfer();
  const Duration wait_time = RunUntilFailure([&] {
    if (attempts_.back()->has_ended) return;
    Respond(attempts_.size() - 1, attempts_.back()->route.replica == 0 ? 502 : 404);
  });
  EXPECT_LT(wait_time, 1s);
  EXPECT_THAT(error_, HasError(StatusCode::kNotFound, "replica1"));
}

class RouteLargeSiteTest : public RoutePolicyFixture {
 protected:
  static constexpr int kProxyCount = 20;

  RouteLargeSiteTest() : RoutePolicyFixture({}, kProxyCount, 3, /*allow_direct=*/true) {}

  void SetProxyKinds(bool is_zenith_proxy) {
    for (int proxy = 0; proxy < kProxyCount; ++proxy)
      selector_.ReportProxyKind(proxy, is_zenith_proxy);
  }

  std::set<int> ListAskedProxies() const {
    std::set<int> proxies;
    for (const Route& route : ListStartedRoutes()) proxies.insert(route.proxy);
    return proxies;
  }
};

TEST_F(RouteLargeSiteTest, AsksAllProxiesOnceTwoAreUnresponsiveAndThenAReplica) {
  SetProxyKinds(true);
  StartTransfer();
  AdvanceTime(kStallTime);
  EXPECT_EQ(attempts_.size(), 2);
  AdvanceTime(kStallTime);
  EXPECT_EQ(ListAskedProxies().size(), kProxyCount);
  EXPECT_FALSE(ListAskedProxies().contains(kDirect));
  AdvanceTime(kStallTime);
  EXPECT_TRUE(ListAskedProxies().contains(kDirect));
  AdvanceTime(kTimeout);
  EXPECT_LE(attempts_.size(), kProxyCount + fetch_tuning::kMaxDemandAttempts);
}

TEST_F(RouteLargeSiteTest, StalledAttemptsAtOtherCachesHideNoSource) {
  SetProxyKinds(false);
  StartTransfer();
  AdvanceTime(kTimeout / 2);
  EXPECT_EQ(ListAskedProxies().size(), kProxyCount + 1);
  EXPECT_LE(attempts_.size(), kProxyCount + fetch_tuning::kMaxDemandAttempts);
}

TEST_F(RouteLargeSiteTest, AsksEveryReplicaThroughTheOnlyProxyThatResponds) {
  SetProxyKinds(true);
  StartTransfer();
  AdvanceTime(2 * kStallTime);
  const int proxy = attempts_.back()->route.proxy;
  AdvanceTime(kTimeout / 2, [&] {
    for (size_t index = 0; index < attempts_.size(); ++index) {
      if (attempts_[index]->route.proxy == proxy) ReportProgress(index, 0);
    }
  });
  EXPECT_EQ(std::ranges::count(ListStartedRoutes(), proxy, &Route::proxy), 3);
}

TEST_F(RouteLargeSiteTest, AStalledLongPollIsRepeatedAtAllProxies) {
  SetProxyKinds(true);
  StartTransfer({.kind = TransferKind::kManifest, .only_replica = 0, .server_wait = 5s});
  AdvanceTime(5s + kStallTime);
  EXPECT_EQ(ListAskedProxies().size(), kProxyCount);
}

TEST_F(RouteRetryTest, OnlyTheZenithProxyThatSentCorruptDataIsBypassed) {
  for (const int proxy : {0, 1}) selector_.ReportProxyKind(proxy, true);
  StartTransfer();
  const AttemptPointer attempt = attempts_.front();
  HttpClientResponse response{.status = 200};
  response.headers.Add(kProxyHeader, "1");
  response.headers.Add("Connection", kProxyHeader);
  ASSERT_TRUE(policy_->HandleResponse(attempt, response));
  policy_->HandleInvalidBody(attempt, DataLossError("corrupt"));
  AdvanceTime(kStallTime);
  ASSERT_THAT(ListStartedRoutes(), ElementsAre(Route{0, 0}, Route{0, 0}, Route{1, 0}));
  EXPECT_TRUE(GetCall(1).request.headers.Contains("Cache-Control"));
  EXPECT_FALSE(GetCall(2).request.headers.Contains("Cache-Control"));
}

TEST_F(RouteTimeoutTest, ADisplacedTransferTimesOutAlthoughOthersHitInTheCache) {
  StartTransfer();
  AdvanceTime(kProgressReportInterval, [&] { ReportProgress(0, 1); });
  EXPECT_FALSE(policy_->SuspendIfStalled());
  AdvanceTime(kProgressReportInterval, [&] { ReportProgress(0, 0); });
  ASSERT_TRUE(policy_->SuspendIfStalled());
  EXPECT_EQ(RunUntilFailure([&] { link_.receive_time = now_; }),
            kProgressReportInterval + kTimeout);
  EXPECT_EQ(attempts_.size(), 1);
}

TEST_F(RouteTimeoutTest, QueuedDemandIsSentToAResponsiveProxyBeforeItTimesOut) {
  QueueTransfer();
  policy_->PromoteToDemand();
  AdvanceTime(2 * kTimeout, [&] {
    RecordReportOfOtherTransfer();
    ASSERT_OK(policy_->CheckCaller(start_time_));
  });
  policy_->Start();
  EXPECT_EQ(RunUntilFailure([&] { RecordReportOfOtherTransfer(); }), 2 * kTimeout + 2 * kStallTime);
}

class RouteCacheLockTest : public RoutePolicyFixture {
 protected:
  explicit RouteCacheLockTest(const std::vector<std::string>& backup_proxy_urls = {})
      : RoutePolicyFixture(backup_proxy_urls, /*proxy_count=*/1) {
    StartTransfer();
    HttpClientResponse response{.status = 200};
    response.headers.Add(kLockProbeHeader, "1");
    Respond(0, response);
    StartTransfer();
  }

  void AnswerProbes(int replica) {
    for (size_t index = 0; index < attempts_.size(); ++index) {
      const RouteAttempt& attempt = *attempts_[index];
      if (attempt.is_lock_probe && !attempt.has_ended && attempt.route.replica == replica)
        Respond(index, 200);
    }
  }
};

TEST_F(RouteCacheLockTest, UnansweredProbesDoNotPostponeTheTimeout) {
  EXPECT_EQ(RunUntilFailure(), kTimeout);
}

TEST_F(RouteCacheLockTest, AnsweredProbesPostponeTheTimeoutForALimitedTimeWithoutABypass) {
  const Duration wait_time = RunUntilFailure([&] { AnswerProbes(0); });
  EXPECT_GT(wait_time, fetch_tuning::kMaxCacheLockTime);
  EXPECT_LT(wait_time, fetch_tuning::kMaxCacheLockTime + 2 * kTimeout);
  for (size_t index = 0; index < attempts_.size(); ++index)
    EXPECT_FALSE(GetCall(index).request.headers.Contains("Cache-Control"));
}

TEST_F(RouteCacheLockTest, TheHolderOfTheLockBypassesItAfterALateFailure) {
  AdvanceTime(3 * kStallTime, [&] { AnswerProbes(1); });
  HttpClientResponse response = MakeNginxResponse(502);
  response.headers.Add(kHeldLockHeader, "1");
  Respond(0, response);
  EXPECT_EQ(attempts_.back()->route, (Route{0, 1}));
  EXPECT_EQ(attempts_.back()->cache_bypass, CacheBypass::kRevalidate);
}

class RouteCacheLockBackupTest : public RouteCacheLockTest {
 protected:
  RouteCacheLockBackupTest() : RouteCacheLockTest({"backup"}) {}
};

TEST_F(RouteCacheLockBackupTest, AnsweredProbesDoNotDelayTheBackupProxy) {
  constexpr int kBackup = 1;
  AdvanceTime(kStallTime + fetch_tuning::kBackupProxyDelay, [&] {
    AnswerProbes(0);
    AnswerProbes(1);
  });
  EXPECT_EQ(std::ranges::count(ListStartedRoutes(), kBackup, &Route::proxy), 1);
}

}  // namespace
}  // namespace zenith
