#include "proxy/early_range.h"

#include "proxy/testing/proxy_fixture.h"

namespace zenith {
namespace {

// A distant upstream that answers requests for ranges of `content_`, and holds those for all of it.
class EarlyRangeTest : public ProxyFixture {
 protected:
  void SetUp() override {
    options_.allowed_upstreams = {*ParseUrl(server_->url())};
    RestartProxy();
    ASSERT_EQ(Get(server_->url() + MakeObjectUrlPath(ComputeHash("catalog"))).body, "catalog");
  }

  void HandleRequest(const HttpRequest& request, const HttpResponder& responder) {
    const MutexLock lock(mutex_);
    HttpResponse response = MakeTextResponse(404, "absent");
    if (request.path == MakeObjectUrlPath(ComputeHash("catalog"))) {
      response = MakeObjectResponse({}, HttpBody::FromString("catalog"));
    } else if (request.path == path_ && request.headers.Contains("Range")) {
      ++range_request_count_;
      response = MakeObjectResponse(request.headers, HttpBody::FromString(range_source_));
    } else if (request.path == path_) {
      return held_responders_.push_back(responder);
    }
    responder.CallAfter(std::chrono::milliseconds(30),
                        [responder, response] { responder.Send(response); });
  }

  void ReleasePack() {
    ASSERT_TRUE(WaitUntil([&] {
      const MutexLock lock(mutex_);
      return !held_responders_.empty();
    }));
    const MutexLock lock(mutex_);
    for (const HttpResponder& responder : held_responders_) {
      responder.Send(MakeObjectResponse({}, HttpBody::FromString(content_)));
    }
  }

  std::future<HttpClientResponse> RequestRange(ByteRange range, FetchHeader fetch,
                                               HttpHeaders headers = {}) {
    fetch.object_bytes = content_.size();
    AddFetchHeader(fetch, headers);
    return StartRequest({.url = server_->url() + path_, .headers = headers, .range = range});
  }

  void SetRangeSource(std::string bytes) {
    const MutexLock lock(mutex_);
    range_source_ = std::move(bytes);
  }

  static constexpr FetchHeader kDemand{.needs_progress_reports = true};
  const std::string content_ = "0123456789" + std::string(2 * kMiB, 'x');
  const std::string path_ = MakeObjectUrlPath(ComputeHash(content_));
  std::atomic<int> range_request_count_ = 0;
  Mutex mutex_;
  std::string range_source_ ABSL_GUARDED_BY(mutex_) = content_;
  std::vector<HttpResponder> held_responders_ ABSL_GUARDED_BY(mutex_);
  const std::unique_ptr<HttpServer> server_ =
      StartTestServer(std::bind_front(&EarlyRangeTest::HandleRequest, this),
                      {.stop_timeout = std::chrono::milliseconds(0)});
};

TEST_F(EarlyRangeTest, ADemandedRangeArrivesBeforeItsPackWhichIsStillCached) {
  const HttpClientResponse response = RequestRange({2, 3}, kDemand).get();
  EXPECT_EQ(response.status, 206);
  EXPECT_EQ(response.body, "234");
  EXPECT_EQ(response.headers.Get("Content-Range"), fmt::format("bytes 2-4/{}", content_.size()));
  EXPECT_EQ(response.headers.Get(kCacheHeader), kCacheMiss);
  auto later = RequestRange({5, 2}, kDemand);
  ReleasePack();
  EXPECT_EQ(later.get().body, "56");
  EXPECT_EQ(RequestRange({7, 1}, kDemand).get().headers.Get(kCacheHeader), kCacheHit);
  EXPECT_EQ(range_request_count_, 1);
}

TEST_F(EarlyRangeTest, ACorruptRangeIsNotCachedAndItsRepetitionWaitsForThePack) {
  SetRangeSource(std::string(content_.size(), 'y'));
  EXPECT_EQ(RequestRange({2, 3}, kDemand).get().body, "yyy");
  auto repeated = RequestRange({2, 3}, kDemand, MakeHeaders("Cache-Control", "no-cache"));
  ReleasePack();
  EXPECT_EQ(repeated.get().body, "234");
  EXPECT_EQ(RequestRange({2, 3}, kDemand).get().body, "234");
}

TEST_F(EarlyRangeTest, ThePackAnswersIfTheRangeFails) {
  SetRangeSource("0");
  auto response = RequestRange({2, 3}, kDemand);
  ASSERT_TRUE(WaitUntil([&] { return range_request_count_ == 1; }));
  ReleasePack();
  EXPECT_EQ(response.get().body, "234");
}

TEST(EarlyRangeRuleTest, TheRangesOfOnePackAddUpToAQuarterOfIt) {
  const std::unique_ptr<HttpClient> client = HttpClient::Create().value();
  UpstreamLink link(*client);
  const MissRequest pack{.object = {Hash(), 2 * kMiB}};
  EXPECT_FALSE(ShouldFetchRangeEarly(link, pack, kKiB));
  link.accepts_ranges = true;
  EXPECT_TRUE(ShouldFetchRangeEarly(link, pack, 512 * kKiB));
  EXPECT_FALSE(ShouldFetchRangeEarly(link, pack, 512 * kKiB + 1));
}

TEST_F(EarlyRangeTest, OnlyTheSmallDemandOfAWorkerIsFetchedEarly) {
  std::array responses = {
      RequestRange({2, 3}, {.is_speculative = true, .needs_progress_reports = true}),
      RequestRange({2, 3}, {}), RequestRange({0, kMiB}, kDemand)};
  ReleasePack();
  for (auto& response : responses) EXPECT_EQ(response.get().status, 206);
  EXPECT_EQ(range_request_count_, 0);
}

}  // namespace
}  // namespace zenith
