#include "fetch/fetcher.h"

#include <atomic>
#include <future>

#include "base/testing/status_matchers.h"
#include "fetch/site_shard.h"
#include "fetch/testing/fake_server.h"
#include "fetch/testing/get_blocks.h"
#include "test_main/test_clock.h"

namespace zenith {
namespace {

using namespace std::chrono_literals;
using Kind = FakeServer::Kind;

class FetcherTest : public ::testing::Test {
 protected:
  void CreateFetcher(const std::vector<FakeServer*>& replicas,
                     const std::vector<FakeServer*>& proxies = {}) {
    for (const FakeServer* replica : replicas) options_.replica_urls.push_back(replica->url());
    for (const FakeServer* proxy : proxies) options_.proxy_urls.push_back(proxy->url());
    fetcher_ = Fetcher::Create(options_).value();
    // Manifest responses identify the proxies.
    for (FakeServer* proxy : proxies) proxy->SetManifest("manifest");
    for (size_t index = 0; index < proxies.size(); ++index) ASSERT_OK(fetcher_->GetManifest({}));
  }

  // Returns the proxies in the order in which `object_` is requested from them.
  std::pair<FakeServer*, FakeServer*> RankProxies() {
    const bool is_first = fetcher_->sources().RankProxies(object_.hash).front() == 0;
    return is_first ? std::pair(&proxy_, &other_proxy_) : std::pair(&other_proxy_, &proxy_);
  }

  std::future<Status> StartFetch(const ObjectRef& object, FetchPolicy policy = {}) {
    const auto promise = std::make_shared<std::promise<Status>>();
    last_call_ = fetcher_->FetchObject(
        object, policy, [promise](const auto& result) { promise->set_value(result.status()); });
    return promise->get_future();
  }

  BlockRange MakeRange(uint64_t offset, uint64_t size) const {
    return {offset, size, ComputeHash(content_.substr(offset, size))};
  }

  FakeRepository repository_;
  const std::string content_ = GenerateRandomBytes(300'000);
  const ObjectRef object_ = repository_.AddObject(content_);
  FakeServer replica_{repository_};
  FakeServer other_replica_{repository_};
  FakeServer proxy_{repository_, Kind::kZenithProxy};
  FakeServer other_proxy_{repository_, Kind::kZenithProxy};
  FetcherOptions options_{.timeout = 60s};
  std::unique_ptr<Fetcher> fetcher_;
  std::shared_ptr<FetchCall> last_call_;
};

TEST_F(FetcherTest, RefusesMalformedOptions) {
  EXPECT_THAT(Fetcher::Create({}), HasError(StatusCode::kInvalidArgument, "no repository URL"));
  EXPECT_THAT(Fetcher::Create({.replica_urls = {"ftp://host"}}),
              HasError(StatusCode::kInvalidArgument, "ftp"));
}

TEST_F(FetcherTest, RequestsRangesOnlyFromAZenithProxy) {
  CreateFetcher({&replica_}, {&proxy_});
  ASSERT_OK_AND_ASSIGN(const FetchedBytes fetched,
                       GetBlocks(*fetcher_, object_, {MakeRange(100, 50), MakeRange(150, 70)}));
  EXPECT_FALSE(fetched.is_whole_object);
  EXPECT_EQ(fetched.offset, 100);
  EXPECT_EQ(fetched.bytes.view, content_.substr(100, 120));
}

// The cluster tests of replays lower their bounds once a mount takes its link for slow.
TEST_F(FetcherTest, ALinkIsNotSlowBeforeItIsSaturated) {
  CreateFetcher({&replica_});
  EXPECT_FALSE(fetcher_->IsLinkSlow());
  ASSERT_OK(fetcher_->GetObject(repository_.AddObject("one packet")));
  EXPECT_FALSE(fetcher_->IsLinkSlow());
}

TEST_F(FetcherTest, SendsAGetThroughAnotherProxyIfOneIsPausedOrStopped) {
  CreateFetcher({&replica_}, {&proxy_, &other_proxy_});
  for (FakeServer* proxy : {&proxy_, &other_proxy_}) {
    for (const auto fail : {&FakeServer::Pause, &FakeServer::Stop}) {
      (proxy->*fail)();
      const auto promise = std::make_shared<std::promise<StatusOr<HttpClientResponse>>>();
      fetcher_->SendRequest({.url = "/manifest", .stall_timeout = 1h},
                            [promise](auto response) { promise->set_value(std::move(response)); });
      ASSERT_OK_AND_ASSIGN(const HttpClientResponse response, promise->get_future().get());
      EXPECT_EQ(response.body, "manifest");
      proxy->Restart();
    }
  }
}

TEST_F(FetcherTest, SendsAPostToEveryProxyAndMarksAllButOneAsCopies) {
  options_.proxy_urls = {proxy_.url(), other_proxy_.url()};
  CreateFetcher({&replica_});
  // For each proxy: 1 after a request with kCopyHeader, 0 after one without, and -1 before.
  const auto values = std::make_shared<std::array<std::atomic<int64_t>, 2>>();
  for (const int index : {0, 1}) {
    (*values)[index] = -1;
    fetcher_->sources().ReportProxyKind(index, /*is_zenith_proxy=*/true);
    (index == 0 ? proxy_ : other_proxy_).SetFault([=](const HttpRequest& request, HttpResponse&) {
      if (request.method == "POST") (*values)[index] = request.headers.Contains(kCopyHeader);
      return true;
    });
  }
  fetcher_->SendRequest({.method = "POST", .url = "/traces", .body = "report"}, [](const auto&) {});
  ASSERT_TRUE(WaitUntil([&] { return (*values)[0] >= 0 && (*values)[1] >= 0; }));
  EXPECT_EQ((*values)[0] + (*values)[1], 1);
}

TEST_F(FetcherTest, FetchesWholePacksThroughOtherProxies) {
  CreateFetcher({&replica_}, {&other_replica_});
  ASSERT_OK_AND_ASSIGN(const FetchedBytes fetched,
                       GetBlocks(*fetcher_, object_, {MakeRange(9, 5)}));
  EXPECT_TRUE(fetched.is_whole_object);
  EXPECT_EQ(fetched.bytes.view, content_);
  EXPECT_FALSE(other_replica_.GetObjectRequests().at(0).headers.Contains("Range"));
}

TEST_F(FetcherTest, CollapsesConcurrentFetches) {
  CreateFetcher({&replica_});
  std::atomic<int> success_count = 0;
  fetcher_->Schedule({}, [&] {
    for (int index = 0; index < 100; ++index) {
      fetcher_->FetchObject(object_, FetchPriority::kDemand,
                            [&](const auto& fetched) { success_count += fetched.ok(); });
    }
  });
  ASSERT_TRUE(WaitUntil([&] { return success_count == 100; }));
  EXPECT_EQ(replica_.CountRequests(object_.hash), 1);
}

TEST_F(FetcherTest, StartsDemandBeforeQueuedSpeculation) {
  options_.max_concurrent_fetches = 1;
  CreateFetcher({&replica_});
  const ObjectRef speculative = repository_.AddObject("speculative");
  fetcher_->Schedule({}, [&] {
    fetcher_->FetchObject(speculative, FetchPriority::kSpeculative, [](const auto&) {});
    fetcher_->FetchObject(object_, FetchPriority::kDemand, [](const auto&) {});
  });
  ASSERT_TRUE(WaitUntil([&] { return replica_.GetObjectRequests().size() == 2; }));
  EXPECT_EQ(replica_.GetObjectRequests().front().path, MakeObjectUrlPath(object_.hash));
}

TEST_F(FetcherTest, RepeatsBadDataWithCachesBypassed) {
  CreateFetcher({&replica_}, {&proxy_});
  proxy_.SetFault([](const HttpRequest& request, HttpResponse& response) {
    return request.headers.GetCacheDirective("no-cache") ||
           FakeServer::MakeCorruptingFault()(request, response);
  });
  ASSERT_OK_AND_ASSIGN(const FetchedBytes fetched,
                       GetBlocks(*fetcher_, object_, {MakeRange(0, 9)}));
  EXPECT_EQ(fetched.bytes.view, content_.substr(0, 9));
  EXPECT_EQ(fetcher_->GetStatistics().verification_failure_count, 1);
}

TEST_F(FetcherTest, RejectsCorruptDataThatThePoolVerifies) {
  CreateFetcher({&replica_});
  replica_.SetFault(FakeServer::MakeCorruptingFault());
  std::vector<std::future<Status>> results(8);
  for (auto& result : results) {
    result = StartFetch(repository_.AddObject(GenerateRandomBytes(200'000)));
  }
  for (auto& result : results) EXPECT_EQ(result.get().code(), StatusCode::kDataLoss);
}

TEST_F(FetcherTest, ProbesAProxyThatAnswersARequestForAWholeObjectWithStatus206) {
  CreateFetcher({&replica_}, {&proxy_, &other_proxy_});
  FakeServer* owner = RankProxies().first;
  owner->SetFault([](const HttpRequest& request, HttpResponse& response) {
    if (ParseObjectUrlPath(request.path)) response = {206};
    return true;
  });
  ASSERT_OK(fetcher_->GetObject(object_));
  const size_t request_count = owner->CountRequests(object_.hash);
  // A second probe starts only if the first has failed.
  EXPECT_TRUE(WaitUntil([&] {
    return fetcher_->GetObject(object_).ok() && RankProxies().first != owner &&
           owner->CountRequests(object_.hash) >= request_count + 2;
  }));
}

TEST_F(FetcherTest, FailsOverFromEveryKindOfFaultyReplica) {
  const auto resize = [](size_t size) -> FakeServer::Fault {
    return [size](const HttpRequest&, HttpResponse& response) {
      response.body = HttpBody::FromString(std::string(size, 'x'));
      return true;
    };
  };
  for (const FakeServer::Fault& fault :
       {FakeServer::MakeCorruptingFault(), FakeServer::MakeStatusFault(404),
        FakeServer::MakeStatusFault(403), FakeServer::MakeStatusFault(500),
        FakeServer::MakeStatusFault(302), FakeServer::MakeStatusFault(206),
        FakeServer::MakeStallingFault(), resize(0), resize(object_.size + 1)}) {
    replica_.SetFault(fault);
    CreateFetcher({&replica_, &other_replica_});
    EXPECT_EQ(fetcher_->GetObject(object_).value_or(""), content_);
  }
}

TEST_F(FetcherTest, DemotesAStalledReplicaThatStillServesManifests) {
  replica_.SetManifest("manifest");
  replica_.SetFault(FakeServer::MakeStallingFault());
  CreateFetcher({&replica_, &other_replica_});
  ASSERT_OK(fetcher_->GetObject(object_));
  ASSERT_OK(fetcher_->GetManifest({.replica = 0}));
  EXPECT_EQ(fetcher_->sources().RankReplicas().front(), 1);
}

TEST_F(FetcherTest, ReportsDataLossIfEverySourceCorrupts) {
  CreateFetcher({&replica_, &other_replica_});
  replica_.SetFault(FakeServer::MakeCorruptingFault());
  other_replica_.SetFault(FakeServer::MakeStatusFault(404));
  EXPECT_THAT(fetcher_->GetObject(object_), HasError(StatusCode::kDataLoss, replica_.url()));
  EXPECT_LE(fetcher_->GetStatistics().request_count, 6);
}

TEST_F(FetcherTest, ReportsNotFoundOnlyIfEveryReplicaDenies) {
  options_.timeout = 2s;
  CreateFetcher({&replica_, &other_replica_});
  const ObjectRef absent = MakeObjectRef("absent");
  EXPECT_THAT(fetcher_->GetObject(absent), HasError(StatusCode::kNotFound, "404"));
  replica_.Stop();
  EXPECT_THAT(fetcher_->GetObject(absent), HasError(StatusCode::kUnavailable, replica_.url()));
}

TEST_F(FetcherTest, TimesOutOnASilentSourceAndCachesNoError) {
  options_.timeout = 2s;
  CreateFetcher({&replica_});
  replica_.Pause();
  EXPECT_THAT(fetcher_->GetObject(object_),
              HasError(StatusCode::kDeadlineExceeded, replica_.url()));
  replica_.Restart();
  EXPECT_OK(fetcher_->GetObject(object_));
}

TEST_F(FetcherTest, OutlastsTheRestartOfItsOnlyProxy) {
  CreateFetcher({&replica_}, {&proxy_});
  proxy_.Stop();
  auto result = std::async(std::launch::async, [&] { return fetcher_->GetObject(object_); });
  ASSERT_TRUE(WaitUntil([&] { return fetcher_->GetStatistics().failed_request_count >= 3; }));
  proxy_.Restart();
  EXPECT_OK(result.get());
  EXPECT_EQ(replica_.CountRequests(object_.hash), 0);
}

TEST_F(FetcherTest, GoesDirectOnlyWhileItsProxiesFail) {
  options_.allow_direct = true;
  CreateFetcher({&replica_}, {&proxy_});
  EXPECT_OK(fetcher_->GetObject(object_));
  EXPECT_EQ(replica_.CountRequests(object_.hash), 0);
  proxy_.Stop();
  const ObjectRef other = repository_.AddObject("other");
  EXPECT_OK(fetcher_->GetObject(other));
  EXPECT_EQ(replica_.CountRequests(other.hash), 1);
}

TEST_F(FetcherTest, HedgesAgainstAPausedProxyAndFailsBack) {
  CreateFetcher({&replica_}, {&proxy_, &other_proxy_});
  const auto [owner, fallback] = RankProxies();
  owner->Pause();
  EXPECT_OK(fetcher_->GetObject(object_));
  EXPECT_EQ(fallback->CountRequests(object_.hash), 1);
  owner->Restart();
  EXPECT_TRUE(WaitUntil([&, owner = owner] {
    return fetcher_->GetObject(object_).ok() && owner->CountRequests(object_.hash) > 0;
  }));
}

TEST_F(FetcherTest, NeitherHedgesNorTimesOutWhileAProxyReportsProgress) {
  options_.timeout = 2s;
  CreateFetcher({&replica_}, {&proxy_, &other_proxy_});
  const auto [owner, fallback] = RankProxies();
  owner->SetFault(FakeServer::MakeStallingFault());
  std::optional<ManualClock> clock(std::in_place);
  auto result = StartFetch(object_);
  while (owner->CountRequests(object_.hash) == 0) std::this_thread::yield();
  for (Duration elapsed_time = 0s; elapsed_time < 3s; elapsed_time += 20ms) {
    owner->ReportProgress(kGiB);
    // No time passes until the fetcher's thread has run.
    const auto has_run = std::make_shared<std::promise<void>>();
    fetcher_->Schedule({}, [has_run] { has_run->set_value(); });
    has_run->get_future().wait();
    clock->Advance(20ms);
    ASSERT_EQ(result.wait_for(0s), std::future_status::timeout);
  }
  EXPECT_EQ(fallback->CountRequests(object_.hash), 0);
  clock.reset();
  EXPECT_OK(result.get());
}

TEST_F(FetcherTest, BlamesTheHopWhoseReplacementWorks) {
  for (const auto& fault : {FakeServer::MakeStallingFault(), FakeServer::MakeStatusFault(504)}) {
    proxy_.SetFault(nullptr);
    other_proxy_.SetFault(nullptr);
    CreateFetcher({&replica_, &other_replica_}, {&proxy_, &other_proxy_});
    FakeServer* owner = RankProxies().first;
    owner->SetFault(fault);
    ASSERT_OK(fetcher_->GetObject(object_));
    EXPECT_NE(RankProxies().first, owner);
    EXPECT_TRUE(fetcher_->sources().IsReplicaHealthy(0) && fetcher_->sources().IsReplicaHealthy(1));

    CreateFetcher({&replica_, &other_replica_}, {&proxy_, &other_proxy_});
    for (FakeServer* proxy : {&proxy_, &other_proxy_}) {
      proxy->SetFault([fault, this](const HttpRequest& request, HttpResponse& response) {
        return request.origin != replica_.url() || fault(request, response);
      });
    }
    ASSERT_OK(fetcher_->GetObject(object_));
    EXPECT_EQ(RankProxies().first, owner);
    EXPECT_FALSE(fetcher_->sources().IsReplicaHealthy(0));
  }
}

TEST_F(FetcherTest, LeavesASlowReplicaForAFasterOne) {
  CreateFetcher({&replica_, &other_replica_}, {&proxy_});
  proxy_.SetFault([this](const HttpRequest& request, HttpResponse& response) {
    response.headers.Add(kUpstreamHeader, request.origin);
    return request.origin != replica_.url();
  });
  auto result = StartFetch(object_);
  while (result.wait_for(20ms) == std::future_status::timeout) proxy_.ReportProgress(1000);
  EXPECT_OK(result.get());
  EXPECT_EQ(fetcher_->sources().RankReplicas().front(), 1);
}

TEST_F(FetcherTest, ASharedFetchOutlastsTheCancellationOfOneCall) {
  CreateFetcher({&replica_});
  replica_.Stop();
  auto cancelled = StartFetch(object_);
  const std::shared_ptr<FetchCall> first_call = last_call_;
  auto remaining = StartFetch(object_);
  first_call->Cancel();
  EXPECT_THAT(cancelled.get(), HasError(StatusCode::kCancelled, "cancelled"));
  replica_.Restart();
  EXPECT_OK(remaining.get());
}

TEST_F(FetcherTest, ACallThatJoinsAFailingFetchGetsItsOwnResult) {
  CreateFetcher({&replica_});
  std::future<Status> late;
  int request_count = 0;
  // The second 404 is definite for the first call.
  replica_.SetFault([&](const HttpRequest&, HttpResponse& response) {
    if (++request_count <= 2) response = MakeTextResponse(404, "absent");
    if (request_count == 2) late = StartFetch(object_);
    return true;
  });
  EXPECT_THAT(fetcher_->GetObject(object_), HasError(StatusCode::kNotFound, "404"));
  replica_.SetFault(nullptr);
  EXPECT_OK(late.get());
}

TEST_F(FetcherTest, AnAbsentObjectFailsAtOnceEvenIfAProxyIsDown) {
  options_.timeout = 1h;
  CreateFetcher({&replica_, &other_replica_}, {&proxy_, &other_proxy_});
  proxy_.Stop();
  EXPECT_THAT(StartFetch(MakeObjectRef("absent")).get(), HasError(StatusCode::kNotFound, "404"));
}

TEST_F(FetcherTest, TellsTheProxyWhenAWaitingSpeculativeRequestBecomesDemand) {
  CreateFetcher({&replica_}, {&proxy_});
  proxy_.SetFault(FakeServer::MakeStallingFault());
  StartFetch(object_, FetchPriority::kSpeculative);
  ASSERT_TRUE(WaitUntil([&] { return proxy_.CountRequests(object_.hash) > 0; }));
  EXPECT_TRUE(ParseFetchHeader(proxy_.GetObjectRequests().at(0).headers).is_speculative);
  last_call_->Promote(FetchPriority::kDemand);
  proxy_.ReportProgress(kGiB);
  ASSERT_TRUE(WaitUntil([&] { return !proxy_.GetHints().empty(); }));
  EXPECT_EQ(proxy_.GetHints().at(0), object_);
}

TEST_F(FetcherTest, GetsPastACorruptCopyInACacheThatIgnoresNoCache) {
  CreateFetcher({&replica_}, {&other_replica_});
  other_replica_.SetFault([](const HttpRequest& request, HttpResponse& response) {
    return !request.query.empty() || FakeServer::MakeCorruptingFault()(request, response);
  });
  EXPECT_EQ(fetcher_->GetObject(object_).value_or(""), content_);
  EXPECT_TRUE(fetcher_->sources().IsReplicaHealthy(0));
}

TEST_F(FetcherTest, FetchesWholePacksThroughACacheWithAZenithParent) {
  proxy_.SetFault([](const HttpRequest&, HttpResponse& response) {
    response.headers.Add("Via", "1.1 squid");
    return true;
  });
  CreateFetcher({&replica_}, {&proxy_});
  EXPECT_TRUE(GetBlocks(*fetcher_, object_, {MakeRange(9, 5)}).value().is_whole_object);
}

TEST_F(FetcherTest, RanksReplicasBehindACacheByRequestsThatItCannotAnswer) {
  FakeServer cache(repository_);
  cache.SetFault([this](const HttpRequest& request, HttpResponse&) {
    return request.query.empty() || request.origin == other_replica_.url();
  });
  CreateFetcher({&replica_, &other_replica_}, {&cache});
  ASSERT_OK(fetcher_->GetManifest({.replica = 1}));
  EXPECT_TRUE(WaitUntil([&] { return fetcher_->sources().RankReplicas().front() == 1; }));
}

TEST_F(FetcherTest, FollowsARedirectToAnotherHostOnlyIfThatIsAllowed) {
  const uint16_t port = ParseUrl(other_replica_.url())->authority.port;
  replica_.SetFault([port](const HttpRequest& request, HttpResponse& response) {
    response = {307};
    response.headers.Add("Location", fmt::format("http://localhost:{}{}", port, request.path));
    return true;
  });
  CreateFetcher({&replica_});
  EXPECT_THAT(fetcher_->GetObject(object_),
              HasError(StatusCode::kPermissionDenied, "--allow-redirect localhost"));
  EXPECT_EQ(other_replica_.CountRequests(object_.hash), 0);
  options_.redirect_hosts = {"localhost"};
  CreateFetcher({&replica_});
  EXPECT_OK(fetcher_->GetObject(object_));
}

TEST_F(FetcherTest, LeavesAProxyThatLiesOrIsCutOffFromTheReplicas) {
  for (const auto& fault : {FakeServer::MakeCorruptingFault(), FakeServer::MakeStatusFault(502),
                            FakeServer::MakeStatusFault(503)}) {
    CreateFetcher({&replica_, &other_replica_}, {&proxy_, &other_proxy_});
    RankProxies().first->SetFault(fault);
    EXPECT_EQ(fetcher_->GetObject(object_).value_or(""), content_);
  }
}

TEST_F(FetcherTest, DoesNotRepeatALongPollAfterAGatewayTimeout) {
  CreateFetcher({&replica_, &other_replica_}, {&proxy_, &other_proxy_});
  std::atomic<int> request_count = 0;
  const auto time_out = [&](const HttpRequest&, HttpResponse& response) {
    ++request_count;
    response = MakeTextResponse(504, "the upstream timed out");
    return true;
  };
  proxy_.SetFault(time_out);
  other_proxy_.SetFault(time_out);
  EXPECT_FALSE(fetcher_->GetManifest({.long_poll = LongPoll{1, 5s}}).ok());
  EXPECT_EQ(request_count, 1);
  EXPECT_EQ(fetcher_->sources().RankReplicas().front(), 1);
}

TEST_F(FetcherTest, SpreadsAHotObject) {
  const auto mark_hot = [](const HttpRequest&, HttpResponse& response) {
    response.headers.Set(kHotHeader, "1");
    return true;
  };
  proxy_.SetFault(mark_hot);
  other_proxy_.SetFault(mark_hot);
  // Each worker picks one of the two proxies at random.
  ASSERT_TRUE(WaitUntil([&] {
    CreateFetcher({&replica_}, {&proxy_, &other_proxy_});
    for (int index = 0; index < 2; ++index) EXPECT_OK(fetcher_->GetObject(object_));
    return RankProxies().second->CountRequests(object_.hash) > 0;
  }));
}

TEST_F(FetcherTest, SendsEachHintToTheOwningProxy) {
  CreateFetcher({&replica_}, {&proxy_, &other_proxy_});
  fetcher_->SendHints({{{object_}}}, HintPriority::kNormal);
  FakeServer* owner = RankProxies().first;
  ASSERT_TRUE(WaitUntil([&] { return !owner->GetHints().empty(); }));
  EXPECT_EQ(owner->GetHints(), (std::vector<PrefetchHint>{{object_.hash, object_.size}}));
}

TEST_F(FetcherTest, HintsTheWholeObjectAtAProxyThatRejectsRanges) {
  CreateFetcher({&replica_}, {&proxy_});
  std::promise<std::string> accepted_body;
  proxy_.SetFault([&](const HttpRequest& request, HttpResponse& response) {
    if (request.path != kPrefetchUrlPath) return true;
    if (request.body.ends_with(" 0-0\n")) {
      response.status = 400;
    } else {
      accepted_body.set_value(request.body);
    }
    return true;
  });
  fetcher_->SendHints({{{object_, {{0, 1}}}}}, HintPriority::kNormal);
  EXPECT_EQ(accepted_body.get_future().get(), EncodePrefetchHints({&object_, 1}));
  proxy_.SetFault(nullptr);
}

TEST_F(FetcherTest, ASlowHitInAnotherCacheIsNoMiss) {
  CreateFetcher({&replica_}, {&other_replica_});
  fetcher_->sources().ReportReplicaLatency(0, 100ms);
  for (const bool is_hit : {true, false}) {
    other_replica_.SetFault([is_hit](const HttpRequest&, HttpResponse& response) {
      std::this_thread::sleep_for(50ms);
      if (is_hit) response.headers.Set("Age", "3");
      return true;
    });
    ASSERT_OK(fetcher_->GetObject(repository_.AddObject(is_hit ? "hit" : "miss")));
    EXPECT_EQ(fetcher_->GetLastMissTime() == MonotonicTime(), is_hit);
  }
}

TEST_F(FetcherTest, StopCancelsPendingAndLaterFetches) {
  CreateFetcher({&replica_});
  replica_.SetFault(FakeServer::MakeStallingFault());
  auto result = std::async(std::launch::async, [&] { return fetcher_->GetObject(object_); });
  ASSERT_TRUE(WaitUntil([&] { return replica_.CountRequests(object_.hash) == 1; }));
  fetcher_->Stop();
  EXPECT_THAT(result.get(), HasError(StatusCode::kCancelled, "stopped"));
  EXPECT_THAT(fetcher_->GetManifest({}), HasError(StatusCode::kCancelled, "stopped"));
}

TEST_F(FetcherTest, ConcurrentStopsEachWaitForTheCallbacks) {
  CreateFetcher({&replica_});
  replica_.SetFault(FakeServer::MakeStallingFault());
  const auto has_finished = std::make_shared<std::atomic<bool>>(false);
  fetcher_->FetchObject(object_, FetchPriority::kDemand, [has_finished](const auto&) {
    std::this_thread::sleep_for(100ms);  // Lets the two calls overlap.
    *has_finished = true;
  });
  ASSERT_TRUE(WaitUntil([&] { return replica_.CountRequests(object_.hash) >= 1; }));
  const auto stop_fetcher = [&] {
    fetcher_->Stop();
    EXPECT_TRUE(*has_finished);
  };
  const std::jthread other_thread(stop_fetcher);
  stop_fetcher();
}

}  // namespace
}  // namespace zenith
