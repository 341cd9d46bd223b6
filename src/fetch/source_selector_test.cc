#include "fetch/source_selector.h"

#include <gmock/gmock.h>

#include <map>

namespace zenith {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

const std::vector<std::string> kReplicas = {"http://a", "http://b", "http://c"};
const std::vector<std::string> kProxies = {"http://p", "http://q", "http://r", "http://s"};
const Status kError = UnavailableError("refused");
const MonotonicTime kStart = MonotonicTime() + 1h;

Hash MakeKey(int index) { return ComputeHash(std::to_string(index)); }

TEST(SourceSelectorTest, ShardsEvenlyWhateverTheOrderOfTheProxies) {
  const SourceSelector forward(kReplicas, kProxies, false);
  const SourceSelector backward(kReplicas, {kProxies.rbegin(), kProxies.rend()}, false);
  std::map<std::string, int> key_counts;
  for (int index = 0; index < 4000; ++index) {
    const std::string& owner = forward.proxy_url(forward.RankProxies(MakeKey(index)).front());
    EXPECT_EQ(owner, backward.proxy_url(backward.RankProxies(MakeKey(index)).front()));
    ++key_counts[owner];
  }
  for (const std::string& url : kProxies) EXPECT_NEAR(key_counts[url], 1000, 120) << url;
}

TEST(SourceSelectorTest, FailureMovesOnlyTheKeysOfTheFailedProxy) {
  const SourceSelector healthy(kReplicas, kProxies, false);
  SourceSelector degraded(kReplicas, kProxies, false);
  degraded.ReportProxyFailure(2, kError, kStart);
  for (int index = 0; index < 200; ++index) {
    std::vector<int> expected = healthy.RankProxies(MakeKey(index));
    std::erase(expected, 2);
    expected.push_back(2);
    EXPECT_EQ(degraded.RankProxies(MakeKey(index)), expected);
  }
}

TEST(SourceSelectorTest, OffersDirectAccessOnlyIfAllowedOrWithoutProxies) {
  EXPECT_THAT(SourceSelector(kReplicas, {}, false).RankProxies({}), ElementsAre(kDirect));
  EXPECT_THAT(SourceSelector(kReplicas, {"http://p"}, false).RankProxies({}), ElementsAre(0));
  SourceSelector selector(kReplicas, {"http://p"}, true);
  EXPECT_THAT(selector.RankProxies({}), ElementsAre(0, kDirect));
  selector.ReportProxyFailure(0, kError, kStart);
  EXPECT_THAT(selector.RankProxies({}), ElementsAre(kDirect, 0));
}

TEST(SourceSelectorTest, BackoffDoublesUntilAnObjectIsDelivered) {
  SourceSelector selector(kReplicas, kProxies, false);
  selector.ReportProxyFailure(1, kError, kStart);
  selector.ReportProxyFailure(1, kError, kStart + 1ms);
  EXPECT_THAT(selector.ListProxiesToProbe(kStart + 400ms), IsEmpty());
  EXPECT_THAT(selector.ListProxiesToProbe(kStart + 500ms), ElementsAre(1));
  selector.ReportProxyAlive(1, kStart + 500ms);
  EXPECT_TRUE(selector.IsProxyHealthy(1));

  selector.ReportProxyFailure(1, kError, kStart + 1s);
  selector.ReportProxyAlive(1, kStart + 1900ms);
  EXPECT_FALSE(selector.IsProxyHealthy(1));
  selector.ReportProxyDelivery(1);
  EXPECT_TRUE(selector.IsProxyHealthy(1));
}

TEST(SourceSelectorTest, RanksReplicasByHealthThenRevisionThenLatency) {
  SourceSelector selector(kReplicas, {}, false);
  for (int replica = 0; replica < 3; ++replica) selector.ReportReplicaRevision(replica, 7);
  selector.ReportReplicaLatency(0, 200ms);
  selector.ReportReplicaLatency(1, 100ms);
  selector.ReportReplicaLatency(2, 20ms);
  EXPECT_THAT(selector.RankReplicas(), ElementsAre(2, 1, 0));
  selector.ReportReplicaRevision(0, 8);
  EXPECT_EQ(selector.RankReplicas().front(), 0);
  selector.ReportReplicaFailure(0, kError, kStart);
  EXPECT_THAT(selector.RankReplicas(), ElementsAre(2, 1, 0));
}

TEST(SourceSelectorTest, PrefersAReplicaThatHasAnsweredBeforeAnyRevisionIsVerified) {
  SourceSelector selector(kReplicas, {}, false);
  selector.ReportReplicaAlive(2, kStart);
  selector.ReportReplicaLatency(2, 100ms);
  EXPECT_THAT(selector.RankReplicas(), ElementsAre(2, 0, 1));
}

TEST(SourceSelectorTest, AProxyThatHasNotAnsweredIsTakenToBeLikeTheOthers) {
  SourceSelector selector(kReplicas, {"http://a", "http://b"}, false);
  EXPECT_FALSE(selector.IsZenithProxy(1));
  selector.ReportProxyKind(0, true);
  EXPECT_TRUE(selector.IsZenithProxy(1));
  selector.ReportProxyKind(1, false);
  selector.ReportProxyKind(0, true);
  EXPECT_FALSE(selector.IsZenithProxy(1));
}

TEST(SourceSelectorTest, ASlowReplicaIsNotRestoredByItsDeliveries) {
  SourceSelector selector(kReplicas, {}, false);
  selector.ReportReplicaFailure(0, kError, kStart, FailureKind::kSlow);
  selector.ReportReplicaDelivery(0);
  selector.ReportReplicaAlive(0, kStart + 59s);
  EXPECT_FALSE(selector.IsReplicaHealthy(0));
  selector.ReportReplicaAlive(0, kStart + 60s);
  EXPECT_TRUE(selector.IsReplicaHealthy(0));
}

TEST(SourceSelectorTest, SimilarLatenciesKeepTheConfiguredOrder) {
  SourceSelector selector(kReplicas, {}, false);
  selector.ReportReplicaLatency(0, 110ms);
  selector.ReportReplicaLatency(1, 100ms);
  selector.ReportReplicaLatency(2, 90ms);
  EXPECT_THAT(selector.RankReplicas(), ElementsAre(0, 1, 2));
}

TEST(SourceSelectorTest, BackupsAndDirectAccessFollowTheLastHealthyPrimary) {
  SourceSelector selector(kReplicas, {"http://p"}, true, {"http://p", "http://q"});
  EXPECT_THAT(selector.RankProxies({}), ElementsAre(0));
  EXPECT_THAT(selector.RankProxies({}, /*includes_backups=*/true), ElementsAre(0, 1, kDirect));
  for (int minute = 0; minute < 10; ++minute) {
    selector.ReportProxyFailure(0, kError, kStart + minute * 1min);
  }
  EXPECT_THAT(selector.RankProxies({}), ElementsAre(1, kDirect, 0));
  EXPECT_THAT(selector.ListProxiesToProbe(kStart + 9min + 2s), ElementsAre(0));
}

TEST(SourceSelectorTest, UsesARemovedReplicaOnlyWhileNoOtherIsHealthyAndCurrent) {
  SourceSelector selector({"http://a"}, {}, false);
  selector.ReportReplicaRevision(0, 7);
  selector.SetPublishedReplicas({1, {"http://b"}, {"http://a"}});
  selector.ReportReplicaRevision(1, 6);
  EXPECT_THAT(selector.ListReplicasInUse(), ElementsAre(0, 1));
  EXPECT_THAT(selector.RankReplicas(), ElementsAre(0, 1));
  selector.ReportReplicaRevision(1, 7);
  EXPECT_THAT(selector.ListReplicasInUse(), ElementsAre(1));
  EXPECT_THAT(selector.RankReplicas(), ElementsAre(1, 0));
  selector.ReportReplicaFailure(1, kError, kStart);
  EXPECT_THAT(selector.ListReplicasInUse(), ElementsAre(0, 1));
}

}  // namespace
}  // namespace zenith
