#include "proxy/parts/part_fetcher.h"

#include <set>

#include "proxy/testing/proxy_fixture.h"

namespace zenith {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

enum class RangeSupport { kLists, kSingleRanges, kNone };

// An upstream with one pack, 30 ms away. A request for the pack is logged as "whole", or as the
// value of its Range header or its query.
class PartFetcherTest : public ProxyFixture {
 protected:
  static constexpr FetchHeader kDemand{.needs_progress_reports = true,
                                       .pack_need = PackNeed::kRange};
  static constexpr FetchHeader kGuess{.is_speculative = true, .needs_progress_reports = true};

  void SetUp() override {
    options_.allowed_upstreams = {*ParseUrl(server_->url())};
    options_.warms_up_connections = false;
    RestartProxy();
    ASSERT_EQ(Get(server_->url() + MakeObjectUrlPath(ComputeHash("catalog"))).body, "catalog");
  }

  void HandleRequest(const HttpRequest& request, const HttpResponder& responder) {
    HttpResponse response = MakeTextResponse(404, "absent");
    if (request.path == MakeObjectUrlPath(ComputeHash("catalog"))) {
      response = MakeObjectResponse({}, HttpBody::FromString("catalog"));
    } else if (request.path == path_) {
      const MutexLock lock(mutex_);
      const std::string name(request.headers.Get("Range").value_or(request.query));
      requests_.push_back(name.empty() ? "whole" : name);
      response = name.empty() ? MakeObjectResponse({}, body_) : MakeResponseForPart(request);
      if (held_request_ == requests_.back()) {
        return held_responses_.push_back([=] { responder.Send(response); });
      }
    }
    responder.CallAfter(std::chrono::milliseconds(30),
                        [responder, response] { responder.Send(response); });
  }

  HttpResponse MakeResponseForPart(const HttpRequest& request)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    if (part_response_) return *part_response_;
    const RangeList ranges = ParseRangeQuery(request);
    if (support_ == RangeSupport::kLists && !ranges.empty())
      return MakePartResponse({}, body_.Select(ranges));
    return MakeObjectResponse(support_ == RangeSupport::kNone ? HttpHeaders() : request.headers,
                              body_);
  }

  void SetPartResponse(HttpResponse response) {
    const MutexLock lock(mutex_);
    part_response_ = std::move(response);
  }

  void HoldRequest(std::string name) {
    const MutexLock lock(mutex_);
    held_request_ = std::move(name);
  }

  void ReleaseRequest() {
    const MutexLock lock(mutex_);
    held_request_.clear();
    for (const auto& send_response : std::exchange(held_responses_, {})) send_response();
  }

  // Waits for `min_count` requests. The proxy repeats a held one on a new connection.
  std::vector<std::string> TakeRequests(size_t min_count = 0) {
    std::set<std::string> names;
    EXPECT_TRUE(WaitUntil([&] {
      const MutexLock lock(mutex_);
      for (std::string& name : std::exchange(requests_, {})) names.insert(std::move(name));
      return names.size() >= min_count;
    }));
    return {names.begin(), names.end()};
  }

  std::future<HttpClientResponse> RequestRange(ByteRange range, FetchHeader fetch = kDemand,
                                               HttpHeaders headers = {}) {
    fetch.object_bytes = content_.size();
    AddFetchHeader(fetch, headers);
    return StartRequest({.url = server_->url() + path_, .headers = headers, .range = range});
  }

  // Returns the value of kCacheHeader.
  std::string ReadRange(ByteRange range, FetchHeader fetch = kDemand) {
    const HttpClientResponse response = RequestRange(range, fetch).get();
    EXPECT_EQ(response.headers.Get("Content-Range"),
              fmt::format("bytes {}-{}/{}", range.offset, range.GetEndOffset() - 1, pack_.size));
    EXPECT_TRUE(response.body == content_.substr(range.offset, range.size));
    return std::string(response.headers.Get(kCacheHeader).value_or(""));
  }

  void SendHint(RangeList ranges) {
    EXPECT_EQ(StartRequest({.method = "POST",
                            .url = server_->url() + std::string(kPrefetchUrlPath),
                            .body = EncodePartHints({{{pack_, std::move(ranges)}}})})
                  .get()
                  .status,
              202);
  }

  void WaitUntilCached(const RangeList& ranges) {
    const std::string url =
        proxy_->url() + std::string(kSiblingUrlPath) + MakePartUrlPath({pack_, ranges});
    EXPECT_TRUE(WaitUntil([&] { return client_->FetchBody({.url = url}).ok(); }));
  }

  void CacheRanges(const RangeList& ranges) {
    SendHint(ranges);
    WaitUntilCached(ranges);
    TakeRequests();
  }

  const std::string content_ = GenerateRandomBytes(2'000'000);
  const HttpBody body_ = HttpBody::FromString(content_);
  const ObjectRef pack_ = MakeObjectRef(content_);
  const std::string path_ = MakeObjectUrlPath(pack_.hash);
  std::atomic<RangeSupport> support_ = RangeSupport::kLists;
  Mutex mutex_;
  std::vector<std::string> requests_ ABSL_GUARDED_BY(mutex_);
  std::optional<HttpResponse> part_response_ ABSL_GUARDED_BY(mutex_);
  std::string held_request_ ABSL_GUARDED_BY(mutex_);
  std::vector<std::function<void()>> held_responses_ ABSL_GUARDED_BY(mutex_);
  const std::unique_ptr<HttpServer> server_ =
      StartTestServer(std::bind_front(&PartFetcherTest::HandleRequest, this),
                      {.stop_timeout = std::chrono::milliseconds(0)});
};

TEST_F(PartFetcherTest, AHintFetchesItsRangesInOneRequestAndTheyOutlastARestart) {
  SendHint({{0, 100}, {500, 100}});
  WaitUntilCached({{0, 100}, {500, 100}});
  EXPECT_EQ(ReadRange({510, 20}), kCacheHit);
  RestartProxy();
  EXPECT_EQ(ReadRange({0, 100}), kCacheHit);
  EXPECT_THAT(TakeRequests(), ElementsAre("ranges=0-99,500-599"));
}

TEST_F(PartFetcherTest, ARangeIsComposedOfCachedAndPendingRangesAndAFetchOfTheRest) {
  CacheRanges({{100, 100}});
  HoldRequest("ranges=300-399,900-999");
  SendHint({{300, 100}, {900, 100}});
  EXPECT_THAT(TakeRequests(1), ElementsAre("ranges=300-399,900-999"));
  auto response = RequestRange({50, 300});
  WaitUntilCached({{50, 250}});
  ReleaseRequest();
  EXPECT_EQ(response.get().body, content_.substr(50, 300));
  std::vector<std::string> requests = TakeRequests();
  std::erase(requests, "ranges=300-399,900-999");
  EXPECT_THAT(requests, ElementsAre("ranges=50-99,200-299"));
  EXPECT_EQ(ReadRange({50, 350}), kCacheHit);
}

TEST_F(PartFetcherTest, AMostlyNeededPackIsFetchedWhole) {
  SendHint({{0, 1'500'000}});
  WaitUntilCached({});
  EXPECT_THAT(TakeRequests(), ElementsAre("whole"));
}

TEST_F(PartFetcherTest, AHintOfAWholePackFetchesOnlyItsAbsentRanges) {
  CacheRanges({{100, 1'000'000}});
  SendHint({});
  WaitUntilCached({{0, pack_.size}});
  EXPECT_THAT(TakeRequests(), ElementsAre("ranges=0-99,1000100-1999999"));
}

TEST_F(PartFetcherTest, RepeatedMissesInATracedPackFetchItsRest) {
  CacheRanges({{0, 1'000'000}});
  for (int count = 1; count <= proxy_tuning::kMaxDemandMissesPerPack; ++count) {
    EXPECT_EQ(TakeRequests().size(), count == 1 ? 0 : 1);
    EXPECT_EQ(ReadRange({1'000'000 + 1000 * static_cast<uint64_t>(count), 10}), kCacheMiss);
  }
  WaitUntilCached({{0, pack_.size}});
}

TEST_F(PartFetcherTest, ADemandedRangeOfAnUntracedPackArrivesBeforeThePack) {
  HoldRequest("whole");
  EXPECT_EQ(ReadRange({2, 3}), kCacheMiss);
  EXPECT_THAT(TakeRequests(2), ElementsAre("bytes=2-4", "whole"));
  auto later = RequestRange({5, 2});
  ReleaseRequest();
  EXPECT_EQ(later.get().body, content_.substr(5, 2));
  EXPECT_THAT(TakeRequests(), testing::Each("whole"));
  EXPECT_EQ(ReadRange({7, 1}), kCacheHit);
}

TEST_F(PartFetcherTest, ALargeDemandedRangeWaitsForItsPack) {
  EXPECT_EQ(ReadRange({0, pack_.size / 4 + 1}), kCacheMiss);
  EXPECT_THAT(TakeRequests(), ElementsAre("whole"));
}

TEST_F(PartFetcherTest, ADemandedQuarterOfAPackArrivesBeforeThePack) {
  HoldRequest("whole");
  EXPECT_EQ(ReadRange({0, pack_.size / 4}), kCacheMiss);
  EXPECT_THAT(TakeRequests(2), ElementsAre("bytes=0-499999", "whole"));
}

TEST_F(PartFetcherTest, EarlierRangesCountTowardTheQuarterThatMayPrecedeAPack) {
  EXPECT_EQ(ReadRange({0, pack_.size / 4 - 2}, kGuess), kCacheMiss);
  WaitUntilCached({{0, pack_.size / 4 - 2}});
  TakeRequests();
  EXPECT_EQ(ReadRange({1'000'000, 3}), kCacheMiss);
  EXPECT_THAT(TakeRequests(), ElementsAre("whole"));
}

TEST_F(PartFetcherTest, TheFirstGuessesOfAWorkerFetchOnlyTheirRanges) {
  for (uint64_t offset = 1; offset < proxy_tuning::kMaxMissesPerPack; ++offset) {
    EXPECT_EQ(ReadRange({offset, 1}, kGuess), kCacheMiss);
    EXPECT_THAT(TakeRequests(), ElementsAre(fmt::format("bytes={0}-{0}", offset)));
  }
  EXPECT_EQ(ReadRange({100, 1}, kGuess), kCacheMiss);
  EXPECT_THAT(TakeRequests(), ElementsAre("whole"));
}

TEST_F(PartFetcherTest, WithWholePacksAHintAndAGuessFetchThePack) {
  options_.fetches_whole_packs = true;
  RestartProxy();
  SendHint({{0, 100}});
  ReadRange({200, 3}, kGuess);
  EXPECT_THAT(TakeRequests(), ElementsAre("whole"));
}

TEST_F(PartFetcherTest, AClientThatMayNotVerifyBlocksGetsOnlyVerifiedBytes) {
  SetPartResponse({206, {}, HttpBody::FromString("bad")});
  CacheRanges({{2, 3}});
  EXPECT_EQ(ReadRange({2, 3}, /*fetch=*/{}), kCacheMiss);
}

TEST_F(PartFetcherTest, ADemandOfAReleasedClientCompletesItsPack) {
  CacheRanges({{0, 1'000'000}});
  EXPECT_EQ(ReadRange({2, 3}, {.needs_progress_reports = true}), kCacheHit);
  WaitUntilCached({{0, pack_.size}});
}

TEST_F(PartFetcherTest, AMissOfAReleasedClientWaitsForTheWholePack) {
  CacheRanges({{0, 1'000'000}});
  EXPECT_EQ(ReadRange({1'500'000, 3}, {.needs_progress_reports = true}), kCacheMiss);
  EXPECT_THAT(TakeRequests(), ElementsAre("whole"));
}

TEST_F(PartFetcherTest, AWorkersRepetitionReplacesACorruptRange) {
  SetPartResponse({206, {}, HttpBody::FromString("bad")});
  CacheRanges({{2, 3}});
  const HttpClientResponse corrupt = RequestRange({2, 3}).get();
  EXPECT_EQ(corrupt.body, "bad");
  EXPECT_EQ(corrupt.headers.Get("Cache-Control"), "no-store");
  EXPECT_EQ(RequestRange({2, 3}, kDemand, MakeHeaders("Cache-Control", "no-cache")).get().body,
            content_.substr(2, 3));
  RestartProxy();
  EXPECT_EQ(ReadRange({2, 3}), kCacheHit);
}

TEST_F(PartFetcherTest, ThePackAnswersIfARangeIsTruncated) {
  SetPartResponse({206, {}, HttpBody::FromString("0")});
  ReadRange({2, 3}, kGuess);
  EXPECT_THAT(TakeRequests(), ElementsAre("bytes=2-4", "whole"));
}

TEST_F(PartFetcherTest, ThePackAnswersIfTheUpstreamRejectsRanges) {
  SetPartResponse(MakeTextResponse(400, "unknown query"));
  ReadRange({2, 3}, kGuess);
  EXPECT_THAT(TakeRequests(), ElementsAre("bytes=2-4", "whole"));
}

TEST_F(PartFetcherTest, ThePackOfAServerThatIgnoresRangesIsCached) {
  support_ = RangeSupport::kNone;
  ReadRange({2, 3}, kGuess);
  EXPECT_EQ(ReadRange({1'000'000, 3}), kCacheHit);
  EXPECT_THAT(TakeRequests(), ElementsAre("bytes=2-4"));
}

TEST_F(PartFetcherTest, AServerThatIgnoresTheQueryGetsSingleRangesAfterwards) {
  support_ = RangeSupport::kSingleRanges;
  SetPartResponse(MakeObjectResponse({}, HttpBody::FromString("not the pack")));
  SendHint({{0, 100}, {500, 100}});
  EXPECT_THAT(TakeRequests(1), ElementsAre("ranges=0-99,500-599"));
  {
    const MutexLock lock(mutex_);
    part_response_.reset();
  }
  // A hint that joins the failing fetch is lost with it.
  std::vector<std::string> requests;
  ASSERT_TRUE(WaitUntil([&] {
    SendHint({{0, 100}, {500, 100}, {1'000'000, 10}});
    std::ranges::copy(TakeRequests(), std::back_inserter(requests));
    return std::ranges::count(requests, "bytes=0-599") > 0;
  }));
  WaitUntilCached({{0, 600}, {1'000'000, 10}});
}

TEST_F(PartFetcherTest, ARangeBeyondTheEndOfThePackFailsNoOtherRequest) {
  HttpHeaders headers;
  AddFetchHeader({.object_bytes = 2 * pack_.size, .needs_progress_reports = true}, headers);
  auto invalid = StartRequest(
      {.url = server_->url() + path_, .headers = headers, .range = {{pack_.size - 10, 20}}});
  ReadRange({pack_.size - 10, 10});
  EXPECT_NE(invalid.get().body.size(), 20);
}

TEST_F(PartFetcherTest, AProxyCopiesTheSharedRangesOfItsSibling) {
  options_.siblings = {*ParseUrl(second_.url())};  // Only a proxy with siblings keeps a log.
  RestartProxy();
  CacheRanges({{0, 100}, {500, 100}});
  ReadRange({0, 100},
            {.worker_id = 2, .needs_progress_reports = true, .pack_need = PackNeed::kRange});
  const std::unique_ptr<Proxy> sibling = std::move(proxy_);
  options_.cache_directory += "2";
  options_.siblings = {*ParseUrl(sibling->url())};
  RestartProxy();
  WaitUntilCached({{0, 100}, {500, 100}});
  EXPECT_THAT(TakeRequests(), IsEmpty());
}

}  // namespace
}  // namespace zenith
