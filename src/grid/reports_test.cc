// The way of a report from a worker through a proxy to the origin, with explicit times.
#include "grid/reports.h"

#include <gmock/gmock.h>

#include "base/testing/golden.h"
#include "grid/grid_table.h"
#include "grid/site_activity.h"
#include "grid/site_summary.h"

namespace zenith {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

constexpr int64_t kStart = 1'800'000'000;
constexpr int64_t kDay = 86'400;

class ReportsTest : public testing::Test {
 protected:
  void ReportFromWorker(SiteActivity& proxy, const WorkerReport& report, bool is_copy = false) {
    proxy.AddWorkerReport(DecodeWorkerReport(EncodeWorkerReport(report, now_), now_).value(),
                          std::to_string(report.worker_id), is_copy, now_);
  }

  // Reports until the origin has all uses. The origin's clock is ahead by `skew_seconds`.
  void ReportFromProxy(SiteActivity& proxy, const std::string& name = "p1", uint64_t revision = 7,
                       int64_t skew_seconds = 0) {
    do {
      SiteReport report = proxy.BeginReport(now_);
      report.site_name = "site";
      report.status.name = name;
      report.status.revision = revision;
      report.status.interval_ms = 10'000;
      const int64_t origin_now = now_ + skew_seconds;
      const SiteReport decoded =
          DecodeSiteReport(EncodeSiteReport(report, now_), origin_now).value();
      proxy.FinishReport(report, origin_->AddReport(decoded, origin_now).value());
    } while (proxy.HasBacklog());
  }

  GridState GetState() {
    return DecodeGridState(EncodeGridState(origin_->GetState(7, now_), true)).value();
  }
  SiteSummary GetSite() { return SummarizeSites(GetState()).at(0); }

  int64_t now_ = kStart;
  SiteActivity proxy_{10s, kStart};
  SiteActivity other_proxy_{10s, kStart};
  std::optional<GridTable> origin_{std::in_place, GridState(), kStart};
};

TEST_F(ReportsTest, CountsEachWorkerOnceAndForgetsOldCounts) {
  const WorkerReport first{.worker_id = 1, .job_revision = 6, .problem = "x", .counts = {3}};
  const WorkerReport second{.worker_id = 2, .job_revision = 7, .counts = {1}};
  ReportFromWorker(proxy_, first);
  ReportFromWorker(other_proxy_, first, /*is_copy=*/true);
  ReportFromWorker(other_proxy_, second);
  ReportFromProxy(proxy_);
  ReportFromProxy(other_proxy_, "p2", 5);
  SiteSummary site = GetSite();
  EXPECT_EQ(std::tuple(site.worker_count, site.unhealthy_worker_count, site.counts.io_error_count,
                       site.min_job_revision, site.GetState(7)),
            std::tuple(2, 1, 4, 6, "behind"));
  EXPECT_THAT(site.problems, ElementsAre("a worker: x"));

  now_ += 3600;
  EXPECT_EQ(GetSite().GetState(7), "silent");
  ReportFromProxy(proxy_);
  site = GetSite();
  EXPECT_EQ(std::tuple(site.worker_count, site.counts.io_error_count, site.silent_proxy_count,
                       site.GetState(7)),
            std::tuple(0, 0, 1, "current"));
}

TEST_F(ReportsTest, PushIsCompleteOnlyOnceEveryProxyHasCompletedIt) {
  const auto report_pushes = [&](const char* name, std::vector<PushReport> pushes) {
    EXPECT_TRUE(
        origin_->AddReport({"site", {.name = name, .pushes = std::move(pushes)}}, now_).ok());
    return GetSite().pushes.at(0).state;
  };
  report_pushes("p1", {{"app"}});
  EXPECT_EQ(report_pushes("p2", {}), PushState::kPartial);
  EXPECT_EQ(report_pushes("p2", {{"app", PushState::kFetching}}), PushState::kFetching);
  EXPECT_EQ(report_pushes("p2", {{"app"}}), PushState::kComplete);
}

TEST_F(ReportsTest, CountsAddressesThatPollWithoutReporting) {
  for (; now_ < kStart + 600; now_ += 60) {
    for (const char* address : {"1", "old worker"}) proxy_.RecordManifestRequest(address, now_);
    ReportFromWorker(proxy_, {.worker_id = 1});
    ReportFromProxy(proxy_);
  }
  EXPECT_EQ(GetSite().unreporting_address_count, 1);
}

TEST_F(ReportsTest, NewOriginGetsAllUsesWithTheirAges) {
  UsageTable::UseMap uses;
  while (uses.size() < 3 * kMaxUsesPerReport) uses[fmt::format("app/{}", uses.size())] = {now_};
  proxy_.RecordUses(uses);
  ReportFromProxy(proxy_);
  EXPECT_FALSE(GetState().may_lack_sites);
  now_ += 200 * kDay;
  origin_.emplace(GridState(), now_);
  ReportFromProxy(proxy_, "p1", 7, /*skew_seconds=*/-5);
  const GridState state = GetState();
  EXPECT_TRUE(state.may_lack_sites);
  EXPECT_EQ(state.usage.uses().size(), uses.size());
  EXPECT_EQ(*state.usage.FindLastUse("app/0"), (LastUse{kStart - 5, "site"}));
  EXPECT_TRUE(GetSite().CoversUsageSince(now_ - 180 * kDay));
  EXPECT_FALSE(GetSite().CoversUsageSince(now_ - 201 * kDay));
  now_ += 30;
  EXPECT_FALSE(GetState().may_lack_sites);
}

TEST_F(ReportsTest, OriginThatReturnsWithAnOldTableMayLackSitesButARestartedOneDoesNot) {
  ReportFromProxy(proxy_);
  for (const int64_t absence_seconds : {int64_t{5}, 2 * kDay}) {
    GridState stored = GetState();
    origin_.emplace(std::move(stored), now_ += absence_seconds);
    ReportFromProxy(proxy_);
    EXPECT_EQ(GetState().may_lack_sites, absence_seconds > kDay);
  }
}

TEST_F(ReportsTest, UsesOfALostReportAreSentAgain) {
  ReportFromProxy(proxy_);
  ReportFromWorker(proxy_, {.uses = {{"app/v1", {now_}}}});
  proxy_.FinishReport(proxy_.BeginReport(now_), std::nullopt);
  ReportFromProxy(proxy_);
  EXPECT_NE(GetState().usage.FindLastUse("app/v1"), nullptr);
}

TEST_F(ReportsTest, CoverageBeginsAgainAfterAGap) {
  ReportFromProxy(proxy_);
  now_ += 30 * kDay;
  SiteActivity emptied_proxy(10s, now_);
  ReportFromProxy(emptied_proxy);
  EXPECT_EQ(GetSite().usage_begin_unix_seconds, now_);
}

TEST_F(ReportsTest, FloodOfSitesOrProxiesDisplacesNoOtherSite) {
  ReportFromProxy(proxy_);
  size_t refusal_count = 0;
  for (size_t index = 0; index < 2 * kMaxSiteCount; ++index) {
    const std::string name = std::to_string(index);
    EXPECT_TRUE(origin_->AddReport({"flood", {name}}, now_).ok());
    refusal_count += origin_->AddReport({name, {name}}, now_).ok() ? 0 : 1;
  }
  const GridState state = GetState();
  EXPECT_EQ(refusal_count, kMaxSiteCount + 2);
  EXPECT_EQ(state.sites.at("flood").proxies.size(), kMaxProxiesPerSite);
  EXPECT_TRUE(state.sites.contains("site"));
  EXPECT_TRUE(origin_->AddReport({"late", {"p1"}}, now_ + 8 * kDay).ok());
}

TEST_F(ReportsTest, SiteWithTooManyProxiesHasNoRevisionUntilTheExcessIsSilent) {
  const auto report_from_proxies = [&](size_t count) {
    for (size_t index = 0; index < count; ++index) ReportFromProxy(proxy_, std::to_string(index));
  };
  report_from_proxies(kMaxProxiesPerSite);
  EXPECT_EQ(GetSite().revision, 7);
  report_from_proxies(kMaxProxiesPerSite + 1);
  EXPECT_EQ(GetSite().revision, 0);
  EXPECT_THAT(GetSite().problems, ElementsAre(testing::HasSubstr("only 64 proxies")));
  now_ += 600;
  report_from_proxies(2);
  origin_->RemoveOldRecords(now_);
  EXPECT_EQ(FindLaggingProxy(GetState().sites.at("site"), 7, 0), nullptr);
}

TEST_F(ReportsTest, SilentProxyStillLags) {
  ReportFromProxy(other_proxy_, "silent", 6);
  now_ += 600;
  ReportFromProxy(proxy_);
  const SiteRecord site = GetState().sites.at("site");
  EXPECT_NE(FindLaggingProxy(site, 7, kStart), nullptr);
  EXPECT_EQ(FindLaggingProxy(site, 6, kStart), nullptr);
  EXPECT_EQ(FindLaggingProxy(site, 7, kStart + 1), nullptr);
}

TEST_F(ReportsTest, UnfinishedPushOfASilentProxyIsAwaited) {
  ASSERT_TRUE(
      origin_->AddReport({"site", {.name = "p1", .pushes = {{"app", PushState::kFetching}}}}, now_)
          .ok());
  now_ += 600;
  ASSERT_TRUE(origin_->AddReport({"site", {.name = "p2", .pushes = {{"app"}}}}, now_).ok());
  const SiteRecord site = GetState().sites.at("site");
  EXPECT_THAT(FindPushObstacle(site, "app", kStart), testing::HasSubstr("state fetching"));
  EXPECT_EQ(FindPushObstacle(site, "app", kStart + 1), "");
  EXPECT_THAT(FindPushObstacle(site, "other", now_ + 1), testing::HasSubstr("has not pushed"));
  EXPECT_EQ(GetSite().pushes.at(0).state, PushState::kPartial);
}

TEST_F(ReportsTest, FullListOfPushesDoesNotShowThatAReleaseWasNotPushed) {
  const std::vector<PushReport> pushes(kMaxPushesPerReport, {"other"});
  ASSERT_TRUE(origin_->AddReport({"site", {.name = "p", .pushes = pushes}}, now_).ok());
  EXPECT_THAT(FindPushObstacle(GetState().sites.at("site"), "app", kStart),
              testing::HasSubstr("only its latest 32 pushes"));
}

TEST_F(ReportsTest, BundlesOfPushesFollowTheFrameOfAReport) {
  SiteReport report{"site", {.name = "p", .pushes = {{.release = "app"}}}};
  const std::string released_bytes = EncodeSiteReport(report, kStart);
  EXPECT_EQ(DecodeSiteReport(released_bytes, kStart).value().status, report.status);
  report.status.pushes[0].bundle = ComputeHash("bundle");
  const std::string bytes = EncodeSiteReport(report, kStart);
  EXPECT_TRUE(bytes.starts_with(released_bytes));
  EXPECT_EQ(DecodeSiteReport(bytes, kStart).value().status, report.status);
}

TEST_F(ReportsTest, ExtremeWorkerCannotInvalidateItsProxysReport) {
  for (int index = 0; index < 3; ++index)
    ReportFromWorker(proxy_, {.problem = std::string(9999, '\xff'), .counts = {UINT64_MAX}});
  ReportFromProxy(proxy_);
  EXPECT_EQ(GetSite().unhealthy_worker_count, 1);
}

TEST_F(ReportsTest, MalformedReportsAreRefused) {
  const auto is_accepted = [](const SiteReport& report) {
    return DecodeSiteReport(EncodeSiteReport(report, kStart), kStart).ok();
  };
  EXPECT_TRUE(is_accepted({"<b>\"Zürich\"\\", {"p"}}));
  for (const std::string& name :
       {std::string(), std::string("a\n"), std::string("\x1b[2J"), std::string("\xff"),
        std::string({'\xe2', '\x80', '\xae'}), std::string(129, 'a')}) {
    EXPECT_FALSE(is_accepted({name, {"p"}})) << Quote(name);
  }
  for (const char* key : {"/a", "a//b"})
    EXPECT_FALSE(is_accepted({.site_name = "s", .status = {"p"}, .uses = {{key, {}}}})) << key;
  const std::string bytes = EncodeSiteReport({"s", {"p"}}, kStart);
  for (size_t size = 0; size < bytes.size(); ++size)
    EXPECT_FALSE(DecodeSiteReport(bytes.substr(0, size), kStart).ok());
}

TEST_F(ReportsTest, DecodesTheStoredMessages) {
  const WorkerReport worker{1, true, 2, "problem", {3, 4, {5, 6}}, {{"app/v1/bin/", {kStart - 9}}}};
  const ProxyStatus status{"proxy", "0.5.0",
                           10'000,  7,
                           "a",     1,
                           1,       2,
                           "b",     worker.counts,
                           3,       {{"app/v2", PushState::kFetching, 10, 20}}};
  const SiteReport site{"site", status, 5, kStart - 99, true, worker.uses};
  GridState state{kStart, 7, true, {{"site", {{{"proxy", {status, kStart - 1}}}, 8, kStart}}}};
  state.usage.RecordUse("app/v1", {kStart, "site"});
  EXPECT_EQ(DecodeWorkerReport(
                LoadGoldenFile("worker_report.v1", EncodeWorkerReport(worker, kStart)), kStart)
                .value(),
            worker);
  EXPECT_EQ(
      DecodeSiteReport(LoadGoldenFile("site_report.v1", EncodeSiteReport(site, kStart)), kStart)
          .value(),
      site);
  const GridState decoded =
      DecodeGridState(LoadGoldenFile("grid_state.v1", EncodeGridState(state, true))).value();
  EXPECT_EQ(decoded.sites, state.sites);
  EXPECT_EQ(decoded.usage.uses(), state.usage.uses());
}

}  // namespace
}  // namespace zenith
