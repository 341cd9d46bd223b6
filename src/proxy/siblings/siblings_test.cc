#include "base/json.h"
#include "base/testing/golden.h"
#include "fetch/site_shard.h"
#include "proxy/siblings/shared_object_log.h"
#include "proxy/siblings/sibling_set.h"
#include "proxy/testing/proxy_fixture.h"
#include "proxy/tuning.h"
#include "test_main/test_clock.h"

namespace zenith {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

ObjectRef MakeReference(const std::string& content) {
  return {ComputeHash(content), content.size()};
}

TEST(SiblingProtocolTest, DecodesTheGoldenPageAndRejectsATruncatedOne) {
  const SharedObjectPage page{{UINT64_MAX, 300},
                              {{MakeReference("a")}, {MakeReference("bcd"), {{0, 1}, {2, 1}}}}};
  const std::string bytes = LoadGoldenFile("shared_objects.v1", EncodeSharedObjectPage(page));
  EXPECT_EQ(DecodeSharedObjectPage(bytes).value(), page);
  EXPECT_FALSE(DecodeSharedObjectPage(bytes.substr(0, bytes.size() - 1)).ok());
}

class SharedObjectLogTest : public testing::Test {
 protected:
  ObjectRef StoreObject(const std::string& content) {
    cache_.Store(ComputeHash(content), content, /*inventory_count=*/0);
    log_.RecordStore({MakeReference(content)});
    return MakeReference(content);
  }

  const TemporaryDirectory directory_;
  SuspectObjects suspects_{directory_.GetPath("cache")};
  ProxyCache cache_{DiskCache::Open({.directory = directory_.GetPath("cache")}).value(),
                    &suspects_};
  PartCache parts_{cache_};
  SharedObjectLog log_{parts_, /*max_bytes=*/10};
};

TEST_F(SharedObjectLogTest, ListsAnObjectOnceWhenItIsCachedAndASecondWorkerHasUsedIt) {
  const ObjectRef cached = StoreObject("a");
  for (const ObjectRef& object : {cached, cached, MakeReference("b")}) log_.RecordUse(object, 1);
  EXPECT_THAT(log_.ReadPage({}).objects, IsEmpty());
  for (const ObjectRef& object : {cached, cached, MakeReference("b")}) log_.RecordUse(object, 2);
  log_.RecordSharing(cached);
  const SharedObjectPage page = log_.ReadPage({});
  EXPECT_THAT(page.objects, ElementsAre(ObjectPart{cached}));
  const ObjectRef later = StoreObject("b");
  EXPECT_THAT(log_.ReadPage(page.end).objects, ElementsAre(ObjectPart{later}));
}

TEST_F(SharedObjectLogTest, ListsTheCachedRangesOfASharedPackAndThenEachNewOne) {
  const ObjectPart first{MakeReference("0123456789"), {{0, 2}, {4, 1}}};
  const ObjectPart second{first.object, {{8, 1}}};
  parts_.Store(first, "014", /*inventory_count=*/0);
  log_.RecordSharing(first.object);
  parts_.Store(second, "8", /*inventory_count=*/0);
  log_.RecordStore(second);
  EXPECT_THAT(log_.ReadPage({}).objects, ElementsAre(first, second));
}

TEST_F(SharedObjectLogTest, KeepsTheNewestEntriesAndIgnoresTheCursorOfAnotherInstance) {
  for (const char* content : {"aaaa", "bbbb", "cccc"}) log_.RecordSharing(StoreObject(content));
  EXPECT_THAT(log_.ReadPage({log_.instance_id() + 1, 3}).objects,
              ElementsAre(ObjectPart{MakeReference("bbbb")}, ObjectPart{MakeReference("cccc")}));
  EXPECT_THAT(log_.ReadPage({log_.instance_id(), UINT64_MAX}).objects, IsEmpty());
}

TEST_F(SharedObjectLogTest, AFetchThatBeganBeforeAnInventoryIsNotStored) {
  ASSERT_OK(cache_.ApplyInventory({}));
  EXPECT_FALSE(cache_.Contains(StoreObject("a").hash));
}

TEST(SiblingSetTest, ExactlyTwoProxiesHoldAnObjectAndOnlyOneUsesTheWan) {
  const TemporaryDirectory directory;
  const PurgeRecord purges(directory.GetPath("cache"));
  std::vector<Url> urls;
  for (int index = 0; index < 5; ++index)
    urls.push_back(*ParseUrl(fmt::format("http://p{}", index)));
  for (int number = 0; number < 100; ++number) {
    const Hash object = ComputeHash(std::to_string(number));
    int holder_count = 0;
    int fetcher_count = 0;
    for (const Url& own_url : urls) {
      SiblingSet siblings(urls, purges);
      siblings.SetOwnUrl(own_url.ToString());
      for (const std::string& url : siblings.urls()) siblings.SetResponsive(url, true);
      holder_count += siblings.ShouldHoldCopy(object) ? 1 : 0;
      fetcher_count += siblings.PlanRoute(object, "upstream", true).is_forwarded ? 0 : 1;
      EXPECT_TRUE(siblings.PlanRoute(object, "upstream", false).IsLookup());
    }
    EXPECT_EQ(holder_count, 2);
    EXPECT_EQ(fetcher_count, 1);
  }
}

TEST(PurgeRecordTest, ASiblingMeetsTheRequirementOnlyIfItHasPurgedAsFar) {
  const TemporaryDirectory directory;
  PurgeRecord requester(directory.GetPath("requester"));
  PurgeRecord sibling(directory.GetPath("sibling"));
  EXPECT_TRUE(sibling.MeetsRequirement(requester.GetRequirement()));
  for (PurgeRecord* record : {&requester, &sibling}) {
    record->BeginInventory("inventory");
    EXPECT_FALSE(sibling.MeetsRequirement(requester.GetRequirement()));
    record->FinishInventory();
  }
  EXPECT_TRUE(sibling.MeetsRequirement(requester.GetRequirement()));
  EXPECT_TRUE(sibling.MeetsRequirement("inventory 1234"));
}

TEST(PurgeRecordTest, AnInventoryIsAppliedAgainIfAnEarlierVersionAwaitedAnUpstream) {
  const TemporaryDirectory directory;
  const std::string path = directory.GetPath("purge-inventories");
  ASSERT_OK(WriteFileDurably(GetRealFileSystem(), path, "inventory\n"));
  EXPECT_FALSE(PurgeRecord(directory.path()).NeedsInventory("inventory"));
  ASSERT_OK(WriteFileDurably(GetRealFileSystem(), path + "-lagging", "http://mirror"));
  for (int start = 0; start < 2; ++start)
    EXPECT_TRUE(PurgeRecord(directory.path()).NeedsInventory("inventory"));
}

// `proxy_` has one sibling: the real proxy `sibling_`, or `second_`.
class SiblingTest : public ProxyFixture {
 protected:
  static constexpr char kOwnUrl[] = "http://proxy";

  void StartRealSibling() {
    sibling_ = std::move(proxy_);
    options_.cache_directory += "2";
    UseSibling(sibling_->url());
  }

  void StartFakeSibling() {
    second_.SetResponse(std::string(kSiblingUrlPath),
                        {200, {}, HttpBody::FromString(EncodeSharedObjectPage({}))});
    UseSibling(second_.url());
  }

  void UseSibling(const std::string& url) {
    sibling_url_ = url;
    options_.siblings = {*ParseUrl(url)};
    RestartProxy();
    ASSERT_TRUE(WaitUntil([&] {
      const auto body = client_->FetchBody({.url = proxy_->url() + std::string(kStatusUrlPath),
                                            .headers = MakeHeaders(kSiblingHeader, kOwnUrl)});
      return !nlohmann::json::parse(body.value())["siblings"][0].contains("error");
    }));
  }

  // Returns new content, which the sibling owns if `is_of_sibling`, and else `proxy_`.
  std::string MakeContent(bool is_of_sibling) {
    while (true) {
      std::string content = std::to_string(++content_count_);
      const Hash hash = ComputeHash(content);
      if (is_of_sibling == (GetProxyScore(hash, GetProxySeed(sibling_url_)) >
                            GetProxyScore(hash, GetProxySeed(kOwnUrl)))) {
        return content;
      }
    }
  }

  HttpClientResponse GetFromSibling(const std::string& path) {
    return StartRequest({.url = first_.url() + path, .proxy_url = sibling_url_}).get();
  }

  std::unique_ptr<Proxy> sibling_;
  std::string sibling_url_;
  int content_count_ = 0;
};

TEST_F(SiblingTest, AnObjectThatBothProxiesAreAskedForIsFetchedOnceByItsOwner) {
  StartRealSibling();
  const std::string content = MakeContent(/*is_of_sibling=*/true);
  const std::string path = first_.AddObject(content);
  const HttpClientResponse response = Get(first_.url() + path);
  EXPECT_EQ(response.body, content);
  EXPECT_EQ(response.headers.Get(kCacheHeader), kCacheMiss);
  // With this header, a worker would take `proxy_` for a proxy with a faster WAN.
  EXPECT_FALSE(response.headers.Contains(kUpstreamHeader));
  EXPECT_EQ(GetFromSibling(path).headers.Get(kCacheHeader), kCacheHit);
  EXPECT_EQ(first_.CountRequests(path), 1);
}

// journal/bugs/Z102: workers hedge at every proxy and replica. No timer fires, so the budget is
// exact.
TEST_F(SiblingTest, EachByteCrossesTheWanOnceAlthoughWorkersHedgeEveryRequest) {
  StartRealSibling();
  const ManualClock clock;
  std::vector<std::pair<std::string, std::future<HttpClientResponse>>> responses;
  std::vector<std::string> contents;
  std::atomic<size_t> report_count = 0;
  for (int index = 0; index < 8; ++index) {
    const std::string& content = contents.emplace_back(MakeContent(/*is_of_sibling=*/true));
    const std::string path = MakeObjectUrlPath(ComputeHash(content));
    first_.HoldRequests(path);
    for (const auto& [upstream_url, proxy_url] :
         {std::pair(first_.url(), sibling_url_), std::pair(first_.url(), proxy_->url()),
          std::pair(first_.url() + "/mirror", sibling_url_),
          std::pair(first_.url() + "/mirror", proxy_->url())}) {
      HttpClientRequest request{.url = upstream_url + path, .proxy_url = proxy_url};
      AddFetchHeader({.object_bytes = content.size(), .needs_progress_reports = true},
                     request.headers);
      request.on_interim_response = [&](const HttpHeaders&) { ++report_count; };
      responses.emplace_back(content, StartRequest(std::move(request)));
      while (report_count < responses.size()) std::this_thread::yield();
    }
  }
  for (const std::string& content : contents) first_.AddObject(content);
  for (auto& [content, response] : responses) EXPECT_EQ(response.get().body, content);
  for (const std::string& content : contents) {
    const std::string path = MakeObjectUrlPath(ComputeHash(content));
    EXPECT_EQ(first_.CountRequests(path), 1);
    EXPECT_EQ(first_.CountRequests("/mirror" + path), 0);
  }
}

TEST_F(SiblingTest, AnOwnerTakesOnlyWhatItsSiblingHasCached) {
  StartRealSibling();
  const std::string cached_path = first_.AddObject(MakeContent(/*is_of_sibling=*/false));
  GetFromSibling(cached_path);
  EXPECT_EQ(Get(first_.url() + cached_path).headers.Get(kCacheHeader), kCacheHit);
  EXPECT_EQ(first_.CountRequests(cached_path), 1);
  const std::string path = first_.AddObject(MakeContent(/*is_of_sibling=*/false));
  EXPECT_EQ(Get(first_.url() + path).headers.Get(kUpstreamHeader), first_.url());
  EXPECT_EQ(GetFromSibling(path).headers.Get(kCacheHeader), kCacheMiss);
}

TEST_F(SiblingTest, FallsBackToTheUpstreamAfterEachFailureOfTheOwner) {
  for (const int status : {200, 404, 409, 502, 0}) {
    StartFakeSibling();
    const std::string content = MakeContent(/*is_of_sibling=*/true);
    const std::string path = first_.AddObject(content);
    second_.SetResponse(path, MakeTextResponse(status, "not the object"));
    if (status == 0) second_.HoldRequests(path);
    EXPECT_EQ(Get(first_.url() + path).body, content) << status;
    EXPECT_EQ(second_.CountRequests(path), 1) << status;
  }
}

TEST_F(SiblingTest, StopsForwardingToAnOwnerWhoseUpstreamHasStalled) {
  StartRealSibling();
  const std::string content = MakeContent(/*is_of_sibling=*/true);
  const std::string path = MakeObjectUrlPath(ComputeHash(content));
  first_.HoldRequests(path);
  auto response = StartRequest({.url = first_.url() + path});
  const std::string next_path = first_.AddObject(MakeContent(/*is_of_sibling=*/true));
  ASSERT_TRUE(WaitUntil([&] { return first_.CountRequests(path) >= 2; }));
  first_.AddObject(content);
  EXPECT_EQ(response.get().body, content);
  EXPECT_EQ(Get(first_.url() + next_path).headers.Get(kUpstreamHeader), first_.url());
}

TEST_F(SiblingTest, ASiblingsRequestIsNotForwardedAndWaitsForNoForwardedOne) {
  StartFakeSibling();
  const std::string content = MakeContent(/*is_of_sibling=*/true);
  const std::string path = first_.AddObject(content);
  second_.HoldRequests(path);
  auto forwarded = StartRequest({.url = first_.url() + path});
  ASSERT_TRUE(WaitUntil([&] { return second_.CountRequests(path) > 0; }));
  EXPECT_EQ(Get(first_.url() + path, MakeHeaders(kSiblingHeader, kOwnUrl)).body, content);
  EXPECT_EQ(forwarded.get().body, content);
  EXPECT_EQ(second_.CountRequests(std::string(kSiblingUrlPath) + path), 1);
  EXPECT_EQ(second_.CountRequests(path), 1);
  EXPECT_EQ(first_.CountRequests(path), 1);
}

TEST_F(SiblingTest, RepeatsABoundedNumberOfFailedCopiesAndThenCopiesAll) {
  std::vector<std::string> contents;
  SharedObjectPage page;
  const auto get_path = [](const std::string& content) {
    return std::string(kSiblingUrlPath) + MakePartUrlPath({MakeReference(content)});
  };
  while (contents.size() < 2 * proxy_tuning::kMaxConcurrentCopies) {
    page.objects.push_back({MakeReference(contents.emplace_back(MakeContent(true)))});
    second_.SetResponse(get_path(contents.back()), {503});
  }
  second_.SetResponse(std::string(kSiblingUrlPath),
                      {200, {}, HttpBody::FromString(EncodeSharedObjectPage(page))});
  UseSibling(second_.url());
  const auto count_requests = [&](const std::string& content) {
    return second_.CountRequests(get_path(content));
  };
  ASSERT_TRUE(WaitUntil([&] { return count_requests(contents.front()) >= 3; }));
  ASSERT_LE(std::ranges::count_if(contents, count_requests), proxy_tuning::kMaxConcurrentCopies);

  second_.SetResponse(std::string(kSiblingUrlPath),
                      {200, {}, HttpBody::FromString(EncodeSharedObjectPage({}))});
  for (const std::string& content : contents) {
    second_.SetResponse(get_path(content), {200, {}, HttpBody::FromString(content)});
  }
  for (const std::string& content : contents) {
    ASSERT_TRUE(WaitUntil(
        [&] { return client_->FetchBody({.url = proxy_->url() + get_path(content)}).ok(); }));
  }
}

TEST_F(SiblingTest, AsksNoProxyThatDoesNotAnswerPolls) {
  options_.siblings = {*ParseUrl(second_.url())};
  RestartProxy();
  const std::string path = first_.AddObject("content");
  EXPECT_EQ(Get(first_.url() + path).body, "content");
  EXPECT_EQ(
      second_.CountRequests(path) + second_.CountRequests(std::string(kSiblingUrlPath) + path), 0);
}

}  // namespace
}  // namespace zenith
