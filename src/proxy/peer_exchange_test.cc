// Workers' fetchers with peer exchange, against a real proxy.
#include <list>

#include "base/signing.h"
#include "base/thread_pool.h"
#include "fetch/peer_fetcher.h"
#include "http/peer_protocol.h"
#include "proxy/metrics.h"
#include "proxy/testing/proxy_fixture.h"

namespace zenith {
namespace {

constexpr uint64_t kBlockSize = 30'000;
constexpr uint64_t kBlockCount = 16;

class PeerExchangeTest : public ProxyFixture {
 protected:
  struct Worker {
    std::unique_ptr<DiskCache> cache;
    std::unique_ptr<Fetcher> fetcher;
  };

  PeerExchangeTest() {
    first_.AddObject(content_);
    first_.SetResponse("/manifest", MakeTextResponse(200, "manifest"));
  }

  Worker& AddWorker(uint64_t upload_bytes_per_second = kGiB) {
    Worker& worker = workers_.emplace_back();
    worker.cache = DiskCache::Open({directory_.GetPath(std::to_string(workers_.size()))}).value();
    auto fallback =
        Fetcher::Create({.replica_urls = {first_.url()}, .proxy_urls = {proxy_->url()}});
    worker.fetcher =
        AddPeerExchange(std::move(fallback).value(),
                        {HostPort{"127.0.0.1", 0}, upload_bytes_per_second}, worker.cache.get())
            .value();
    EXPECT_OK(worker.fetcher->GetManifest({}));  // Identifies the proxy.
    return worker;
  }

  Status FetchBlocks(Worker& worker, uint64_t first, uint64_t count) {
    std::vector<BlockRange> blocks;
    for (uint64_t offset = first * kBlockSize; blocks.size() < count; offset += kBlockSize) {
      blocks.push_back({offset, kBlockSize, ComputeHash(content_.substr(offset, kBlockSize))});
    }
    ZENITH_ASSIGN_OR_RETURN(const FetchedBytes fetched, worker.fetcher->GetBlocks(pack_, blocks));
    EXPECT_EQ(fetched.offset, first * kBlockSize);
    EXPECT_TRUE(*fetched.bytes == content_.substr(first * kBlockSize, count * kBlockSize));
    return OkStatus();
  }

  // Starts a server that claims to hold the whole pack.
  std::unique_ptr<HttpServer> AddFakePeer(HttpHandler handler) {
    auto server = StartTestServer(std::move(handler), {.stop_timeout = std::chrono::seconds(0)});
    const HttpClientRequest request{
        .method = "POST",
        .url = first_.url() + MakeObjectUrlPath(pack_.hash),
        .headers = MakeHeaders(kPeerPortHeader, std::to_string(server->port())),
        .range = {{0, pack_.size}}};
    EXPECT_TRUE(WaitUntil([&] { return StartRequest(request).get().status == 200; }));
    return server;
  }

  static double CountProxyResponses() {
    return ProxyMetrics::Get().hits.Value() + ProxyMetrics::Get().misses.Value();
  }

  const std::string content_ = GenerateRandomBytes(kBlockCount * kBlockSize);
  const ObjectRef pack_ = MakeObjectRef(content_);
  const double initial_response_count_ = CountProxyResponses();
  std::list<Worker> workers_;
};

TEST_F(PeerExchangeTest, CombinesSeveralPeersAndTakesTheRestFromTheProxy) {
  ASSERT_OK(FetchBlocks(AddWorker(), 0, 4));
  ASSERT_OK(FetchBlocks(AddWorker(), 8, 4));
  ASSERT_OK(FetchBlocks(AddWorker(), 2, 12));
  EXPECT_EQ(CountProxyResponses() - initial_response_count_, 3);
  ASSERT_OK(FetchBlocks(AddWorker(), 0, 14));
  EXPECT_EQ(CountProxyResponses() - initial_response_count_, 3);
}

TEST_F(PeerExchangeTest, AnnouncesOnlyIfThePreviousPeerLacksABlock) {
  const Counter& announcements = ProxyMetrics::Get().peer_announcements;
  ASSERT_OK(FetchBlocks(AddWorker(), 0, 8));
  ASSERT_OK(FetchBlocks(AddWorker(), 8, 4));
  Worker& worker = AddWorker();
  // A slow response is not remembered, so this may take several fetches on a loaded machine.
  EXPECT_TRUE(WaitUntil([&] {
    const double announcement_count = announcements.Value();
    EXPECT_OK(FetchBlocks(worker, 0, 1));
    return announcements.Value() == announcement_count;
  }));
  ASSERT_OK(FetchBlocks(worker, 6, 4));
  EXPECT_EQ(CountProxyResponses() - initial_response_count_, 2);
  ASSERT_OK(FetchBlocks(worker, 10, 4));
  EXPECT_EQ(CountProxyResponses() - initial_response_count_, 3);
}

TEST_F(PeerExchangeTest, SurvivesAPeerThatFailsAfterItsFirstResponse) {
  for (const bool is_silent : {false, true}) {
    RestartProxy();
    std::atomic<int> request_count{0};
    const auto peer = AddFakePeer([&](const HttpRequest&, const HttpResponder& responder) {
      if (++request_count > 1 && is_silent) {
        return responder.CallAfter(std::chrono::hours(1), [responder] {});
      }
      responder.Send({200, MakeHeaders(kIncludedBlocksHeader, "1"),
                      HttpBody::FromString(content_.substr(0, kBlockSize))});
    });
    Worker& worker = AddWorker();
    for (uint64_t block = 0; block < 4; ++block) ASSERT_OK(FetchBlocks(worker, block, 1));
    EXPECT_LE(request_count, 2);
  }
}

TEST_F(PeerExchangeTest, ExchangesWholeObjects) {
  for (int index = 0; index < 3; ++index) {
    EXPECT_TRUE(AddWorker().fetcher->GetObject(pack_).value() == content_);
  }
  EXPECT_EQ(CountProxyResponses() - initial_response_count_, 1);
}

TEST_F(PeerExchangeTest, SimultaneousWorkersWithOverlappingRunsWaitForEachOtherWithoutACycle) {
  std::vector<Worker*> workers;
  while (workers.size() < 16) workers.push_back(&AddWorker());
  EXPECT_OK(RunInParallel(128, 32, [&](size_t index) {
    return FetchBlocks(*workers[index % workers.size()], MixBits(index) % 12, 4);
  }));
  EXPECT_LT(CountProxyResponses() - initial_response_count_, 64);
  EXPECT_EQ(first_.CountRequests(MakeObjectUrlPath(pack_.hash)), 1);
}

TEST_F(PeerExchangeTest, RespectsTheUploadLimit) {
  ASSERT_OK(FetchBlocks(AddWorker(1), 0, 8));
  Worker& worker = AddWorker();
  ASSERT_OK(FetchBlocks(worker, 0, 4));  // Overdraws the allowance.
  ASSERT_OK(FetchBlocks(worker, 4, 4));
  EXPECT_EQ(CountProxyResponses() - initial_response_count_, 2);
}

TEST_F(PeerExchangeTest, ABadPeerIsAskedForOneFetchOnly) {
  const std::vector<std::function<void(const HttpResponder&)>> behaviors = {
      [](const HttpResponder& responder) {
        responder.Send({200, MakeHeaders(kIncludedBlocksHeader, "1"),
                        HttpBody::FromString(std::string(kBlockSize, 'x'))});
      },
      [](const HttpResponder& responder) {
        responder.Send({200, MakeHeaders(kIncludedBlocksHeader, "1")});
      },
      [](const HttpResponder& responder) {
        responder.CallAfter(std::chrono::hours(1), [responder] {});
      },
      [](const HttpResponder& responder) {
        responder.CallAfter(kMaxPeerHoldTime,
                            [responder] { responder.Send({kStillWaitingStatus}); });
      }};
  for (const auto& behavior : behaviors) {
    RestartProxy();
    std::atomic<int> request_count{0};
    const auto peer = AddFakePeer([&](const HttpRequest&, const HttpResponder& responder) {
      ++request_count;
      behavior(responder);
    });
    Worker& worker = AddWorker();
    ASSERT_OK(FetchBlocks(worker, 0, 1));
    ASSERT_TRUE(WaitUntil([&] { return request_count > 0; }));
    const int first_request_count = request_count;
    ASSERT_OK(FetchBlocks(worker, 1, 1));
    EXPECT_EQ(request_count, first_request_count);
  }
}

TEST_F(PeerExchangeTest, SurvivesADeadPeerAndReportsAMissingObject) {
  AddFakePeer([](const HttpRequest&, const HttpResponder&) {});
  Worker& worker = AddWorker();
  EXPECT_OK(FetchBlocks(worker, 0, kBlockCount));
  EXPECT_THAT(worker.fetcher->GetObject(MakeObjectRef("absent")),
              HasError(StatusCode::kNotFound, "404"));
}

}  // namespace
}  // namespace zenith
