#include <fstream>

#include "proxy/allow_list.h"
#include "proxy/fetch_window.h"
#include "proxy/metrics.h"
#include "proxy/testing/proxy_fixture.h"

namespace zenith {
namespace {

using testing::HasSubstr;

class ProxyTest : public ProxyFixture {
 protected:
  int SendHints(const FakeUpstream& upstream, const std::vector<PrefetchHint>& hints,
                HttpHeaders headers = {}) {
    return StartRequest({.method = "POST",
                         .url = upstream.url() + std::string(kPrefetchUrlPath),
                         .headers = std::move(headers),
                         .body = EncodePrefetchHints(hints)})
        .get()
        .status;
  }

  const std::string content_ = "0123456789" + std::string(300'000, 'x');
  const std::string path_ = first_.AddObject(content_);
};

TEST(AllowListTest, AllowsOnlyPlainPathsBelowABaseUrl) {
  const AllowList list({*ParseUrl("http://host/repo"), *ParseUrl("https://other:8443")});
  EXPECT_EQ(list.ResolveUrl("http://HOST:80", "/repo"), "http://host/repo");
  EXPECT_EQ(list.ResolveUrl("https://other:8443", "/a/b"), "https://other:8443/a/b");
  for (const char* path : {"", "/repository", "/repo/..", "/repo/%2e%2e", "/repo/a\\b", "/repo#"}) {
    EXPECT_EQ(list.ResolveUrl("http://host", path), std::nullopt) << path;
  }
  for (const char* origin : {"http://host:81", "https://host", "http://host@x", "http://host.x"}) {
    EXPECT_EQ(list.ResolveUrl(origin, "/repo"), std::nullopt) << origin;
  }
}

TEST_F(ProxyTest, CachesByHashWhicheverUpstreamIsNamed) {
  const HttpClientResponse miss =
      StartRequest({.url = first_.url() + path_, .range = {{2, 3}}}).get();
  EXPECT_EQ(miss.body, "234");
  EXPECT_EQ(miss.headers.Get(kCacheHeader), kCacheMiss);
  EXPECT_EQ(miss.headers.Get(kProxyHeader), "1");
  RestartProxy();
  const HttpClientResponse hit = Get(second_.url() + path_);
  EXPECT_TRUE(hit.body == content_);
  EXPECT_EQ(hit.headers.Get(kCacheHeader), kCacheHit);
  EXPECT_EQ(first_.CountRequests(path_) + second_.CountRequests(path_), 1);
}

TEST_F(ProxyTest, CollapsesConcurrentMissesDespiteAVanishedReader) {
  first_.HoldRequests(path_);
  RawConnection(ParseUrl(proxy_->url())->authority.port)
      .Send("GET " + first_.url() + path_ + " HTTP/1.1\r\n\r\n");
  ASSERT_TRUE(WaitUntil([&] { return first_.CountRequests(path_) > 0; }));
  std::vector<std::future<HttpClientResponse>> responses;
  for (int index = 0; index < 100; ++index)
    responses.push_back(StartRequest({.url = first_.url() + path_}));
  EXPECT_EQ(Get(first_.url() + first_.AddObject("other")).body, "other");
  first_.AddObject(content_);
  for (auto& response : responses) EXPECT_TRUE(response.get().body == content_);
  EXPECT_EQ(first_.CountRequests(path_), 1);
}

TEST_F(ProxyTest, NeitherServesNorCachesAFailure) {
  for (const auto& [upstream_status, expected_status] :
       std::map<int, int>{{200, 502}, {206, 502}, {302, 502}, {403, 502}, {404, 404}, {503, 502}}) {
    first_.SetResponse(path_, MakeTextResponse(upstream_status, "not the object"));
    EXPECT_EQ(Get(first_.url() + path_).status, expected_status) << upstream_status;
  }
  first_.AddObject(content_);
  EXPECT_TRUE(Get(first_.url() + path_).body == content_);
}

TEST_F(ProxyTest, AFailureIsNotPassedToAWaiterThatNamedAnotherUpstream) {
  first_.HoldRequests(path_);
  second_.HoldRequests(path_);
  auto lagging = StartRequest({.url = first_.url() + path_});
  ASSERT_TRUE(WaitUntil([&] { return first_.CountRequests(path_) > 0; }));
  auto other = StartRequest({.url = second_.url() + path_});
  Get(second_.url() + second_.AddObject("lets the previous request arrive"));
  first_.SetResponse(path_, MakeTextResponse(404, "lagging"));
  EXPECT_EQ(lagging.get().status, 404);
  second_.AddObject(content_);
  EXPECT_TRUE(other.get().body == content_);
}

TEST_F(ProxyTest, AStalledFetchIsOvertakenByOneFromAnotherUpstream) {
  first_.HoldRequests(path_);
  second_.AddObject(content_);
  auto stalled = StartRequest({.url = first_.url() + path_});
  ASSERT_TRUE(WaitUntil([&] { return first_.CountRequests(path_) > 0; }));
  EXPECT_TRUE(Get(second_.url() + path_).body == content_);
  EXPECT_TRUE(stalled.get().body == content_);
}

TEST_F(ProxyTest, ReportsToAWaitingRequestAndDropsItsFetchWhenItIsGone) {
  first_.HoldRequests(path_);
  std::atomic<int> report_count = 0;
  HttpClientRequest request{.url = first_.url() + path_, .proxy_url = proxy_->url()};
  AddFetchHeader({.needs_progress_reports = true}, request.headers);
  request.on_interim_response = [&](const HttpHeaders& headers) {
    EXPECT_EQ(headers.GetNumber(kUpstreamRateHeader), 0);
    ++report_count;
  };
  const double failure_count = ProxyMetrics::Get().fetch_failures.Value();
  client_->Start(request, [](const auto&) {});
  EXPECT_TRUE(WaitUntil([&] { return report_count >= 2; }));
  client_->Stop();
  EXPECT_TRUE(WaitUntil([] { return ProxyMetrics::Get().pending_objects.Value() == 0; }));
  EXPECT_EQ(ProxyMetrics::Get().fetch_failures.Value(), failure_count);
}

TEST_F(ProxyTest, FollowsRedirectsOnlyToAllowedUpstreams) {
  FakeUpstream unlisted;
  for (FakeUpstream* target : {&unlisted, &second_}) {
    target->AddObject(content_);
    first_.SetResponse(path_, {302, MakeHeaders("Location", target->url() + path_)});
    EXPECT_EQ(Get(first_.url() + path_).status, target == &unlisted ? 502 : 200);
  }
  EXPECT_EQ(unlisted.CountRequests(path_), 0);
}

TEST_F(ProxyTest, RefetchesOnlyACorruptCopy) {
  const HttpHeaders no_cache = MakeHeaders("Cache-Control", "no-cache");
  Get(first_.url() + path_);
  EXPECT_TRUE(Get(first_.url() + path_, no_cache).body == content_);
  EXPECT_EQ(first_.CountRequests(path_), 1);
  std::fstream(options_.cache_directory + "/0000000001.cache-data") << "damage";
  EXPECT_TRUE(Get(first_.url() + path_, no_cache).body == content_);
  EXPECT_EQ(first_.CountRequests(path_), 2);

  proxy_.reset();
  std::fstream(options_.cache_directory + "/0000000001.cache-data") << content_ << "damage";
  RestartProxy();
  EXPECT_TRUE(Get(first_.url() + path_).body == content_);
  EXPECT_EQ(first_.CountRequests(path_), 3);
}

TEST_F(ProxyTest, ServesFromMemoryWhatTheDiskCannotTake) {
  options_.cache_bytes = 1000;
  RestartProxy();
  for (int index = 0; index < 3; ++index) EXPECT_TRUE(Get(first_.url() + path_).body == content_);
  EXPECT_EQ(first_.CountRequests(path_), 1);
}

TEST_F(ProxyTest, RefusesOtherUpstreamsMethodsAndPaths) {
  FakeUpstream unlisted;
  unlisted.AddObject(content_);
  Get(first_.url() + path_);
  EXPECT_EQ(Get(unlisted.url() + path_).status, 403);
  EXPECT_EQ(SendHints(unlisted, {MakeObjectRef(content_)}), 403);
  EXPECT_EQ(unlisted.CountRequests(path_), 0);
  EXPECT_EQ(StartRequest({.method = "PUT", .url = first_.url() + path_}).get().status, 405);
  EXPECT_EQ(Get(first_.url() + "/publish").status, 404);
  EXPECT_EQ(first_.CountRequests("/publish"), 0);
  EXPECT_THAT(client_->Send({.url = proxy_->url() + "/manifest"})->body, HasSubstr("--proxy"));
}

TEST_F(ProxyTest, ForwardsStatusRequestsUncached) {
  for (const char* status : {"1", "2"}) {
    first_.SetResponse("/status", MakeJsonResponse(200, status));
    EXPECT_EQ(Get(first_.url() + "/status").body, status);
  }
}

TEST_F(ProxyTest, DemandOvertakesQueuedHintsWhichAreAllFetchedOnce) {
  std::vector<PrefetchHint> hints;
  for (int index = 0; index < 2 * FetchWindow::kMaxFetches; ++index) {
    hints.push_back({ComputeHash(std::to_string(index)), 2 * kMiB});
    first_.HoldRequests(MakeObjectUrlPath(hints.back().hash));
  }
  hints.push_back(MakeObjectRef(content_));
  EXPECT_EQ(SendHints(first_, hints), 202);
  EXPECT_EQ(SendHints(first_, hints), 202);
  EXPECT_EQ(StartRequest({.url = first_.url() + path_, .range = {{2, 3}}}).get().body, "234");
  EXPECT_EQ(first_.CountRequests(MakeObjectUrlPath(hints[FetchWindow::kMaxFetches].hash)), 0);

  for (size_t index = 0; index + 1 < hints.size(); ++index) first_.AddObject(std::to_string(index));
  ASSERT_TRUE(WaitUntil([&] {
    return client_->Send({.url = proxy_->url() + "/status"})
               ->body.find(fmt::format("\"cache_objects\":{},", hints.size())) != std::string::npos;
  }));
  for (const PrefetchHint& hint : hints)
    EXPECT_EQ(first_.CountRequests(MakeObjectUrlPath(hint.hash)), 1);
}

TEST_F(ProxyTest, HintsOvertakeAndPromoteBackgroundHints) {
  std::vector<PrefetchHint> hints;
  for (int index = 0; index < 40; ++index) {
    hints.push_back({ComputeHash(std::to_string(index)), 2 * kMiB});
    first_.HoldRequests(MakeObjectUrlPath(hints.back().hash));
  }
  EXPECT_EQ(SendHints(first_, hints, MakeHeaders(kBackgroundHeader, "1")), 202);
  EXPECT_EQ(SendHints(first_, {hints[38], hints[39]}), 202);
  const auto count_requests = [&](int index) {
    return first_.CountRequests(MakeObjectUrlPath(hints[index].hash));
  };
  for (int index = 0; index < 8; ++index) first_.AddObject(std::to_string(index));
  EXPECT_TRUE(WaitUntil([&] { return count_requests(38) == 1 && count_requests(39) == 1; }));
  EXPECT_EQ(count_requests(37), 0);
}

TEST_F(ProxyTest, PendingCatalogsDoNotBlockAPack) {
  std::vector<std::future<HttpClientResponse>> responses;
  std::vector<std::string> paths;
  for (int index = 0; index < 100; ++index) {
    paths.push_back(MakeObjectUrlPath(ComputeHash(std::to_string(index))));
    first_.HoldRequests(paths.back());
    responses.push_back(StartRequest({.url = first_.url() + paths.back()}));
  }
  const auto is_held = [&](const std::string& path) { return first_.CountHeldRequests(path) > 0; };
  EXPECT_TRUE(WaitUntil([&] { return std::ranges::count_if(paths, is_held) >= 80; }));
  EXPECT_EQ(StartRequest({.url = first_.url() + path_, .range = {{2, 3}}}).get().body, "234");
  for (int index = 0; index < 100; ++index) first_.AddObject(std::to_string(index));
  for (auto& response : responses) EXPECT_EQ(response.get().status, 200);
}

TEST_F(ProxyTest, SendsAWorkerThatMaySpreadElsewhereOnlyForAHotObject) {
  const HttpHeaders may_spread = MakeHeaders(kMaySpreadHeader, "1");
  options_.hot_bytes_per_second = 1;
  RestartProxy();
  EXPECT_EQ(Get(first_.url() + path_, may_spread).status, 200);
  options_.siblings = {*ParseUrl(second_.url())};
  RestartProxy();
  EXPECT_EQ(Get(first_.url() + path_, may_spread).status, kSpreadStatus);
  EXPECT_EQ(Get(first_.url() + path_).status, 200);
  options_.hot_bytes_per_second = kGiB;
  RestartProxy();
  EXPECT_EQ(Get(first_.url() + path_, may_spread).status, 200);
}

}  // namespace
}  // namespace zenith
