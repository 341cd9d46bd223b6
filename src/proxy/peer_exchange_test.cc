// Workers' fetchers with peer exchange, against a real proxy.
#include <list>

#include "base/signing.h"
#include "base/thread_pool.h"
#include "fetch/peer_fetcher.h"
#include "fetch/peer_server.h"
#include "fetch/peer_transfer.h"
#include "fetch/testing/get_blocks.h"
#include "http/claim_protocol.h"
#include "proxy/metrics.h"
#include "proxy/testing/proxy_fixture.h"

namespace zenith {
namespace {

constexpr uint64_t kBlockSize = 30'000;
constexpr uint64_t kBlockCount = 16;

using PeerBehavior = std::function<void(const HttpResponder&)>;

void HoldRequest(const HttpResponder& responder) {
  responder.CallAfter(std::chrono::hours(1), [responder] {});
}

double GetPeerCounter(std::string_view name) {
  return GetCounter(fmt::format("zenith_peer_{}_total", name), "").Value();
}

class PeerExchangeTest : public ProxyFixture {
 protected:
  struct Worker {
    std::unique_ptr<DiskCache> cache;
    std::unique_ptr<Fetcher> fetcher;
  };

  PeerExchangeTest() {
    options_.peer_threshold = 0;
    first_.AddObject(content_);
    first_.SetResponse("/manifest", MakeTextResponse(200, "manifest"));
  }

  Worker& AddWorker() {
    Worker& worker = workers_.emplace_back();
    worker.cache = DiskCache::Open({directory_.GetPath(std::to_string(++worker_count_))}).value();
    worker.fetcher =
        Fetcher::Create({.replica_urls = {first_.url()}, .proxy_urls = {proxy_->url()}}).value();
    EXPECT_OK(AddPeerExchange(worker.fetcher, {HostPort{"127.0.0.1", 0}}, worker.cache.get(),
                              [] { return 0; }));
    EXPECT_OK(worker.fetcher->GetManifest({}));  // Identifies the proxy.
    return worker;
  }

  std::vector<BlockRange> ListBlocks(uint64_t first, uint64_t count) const {
    std::vector<BlockRange> blocks;
    for (uint64_t offset = first * kBlockSize; blocks.size() < count; offset += kBlockSize) {
      blocks.push_back({offset, kBlockSize, ComputeHash(content_.substr(offset, kBlockSize))});
    }
    return blocks;
  }

  void CacheBlocks(DiskCache& cache, std::span<const BlockRange> blocks) const {
    for (const BlockRange& block : blocks)
      EXPECT_OK(cache.Put(block.hash, content_.substr(block.offset, block.size)));
  }

  void FetchBlocks(Worker& worker, uint64_t first, uint64_t count) const {
    ASSERT_OK_AND_ASSIGN(const FetchedBytes fetched,
                         GetBlocks(*worker.fetcher, pack_, ListBlocks(first, count)));
    EXPECT_EQ(fetched.offset, first * kBlockSize);
    EXPECT_TRUE(fetched.bytes.view == content_.substr(first * kBlockSize, count * kBlockSize));
    CacheBlocks(*worker.cache, ListBlocks(first, count));
  }

  // No fetch waits for an introduction, so this repeats it until `condition` is true.
  bool FetchUntil(Worker& worker, uint64_t first, uint64_t count,
                  const std::function<bool()>& condition) const {
    return WaitUntil([&] {
      FetchBlocks(worker, first, count);
      return condition();
    });
  }

  static std::unique_ptr<PeerServer> StartPeerServer(DiskCache& cache, PeerOptions options) {
    options.listen_address = HostPort{"127.0.0.1", 0};
    return PeerServer::Start(options, &cache, [] { return 0; }).value();
  }

  void RecordDownload(PeerServer& server, uint64_t first, uint64_t count) const {
    server.RecordDownload(
        pack_.hash, ListBlocks(first, count),
        SharedBytes::FromString(content_.substr(first * kBlockSize, count * kBlockSize)), 0);
  }

  HttpClientResponse RequestBlocks(const PeerServer& server, uint64_t first, uint64_t count,
                                   bool is_required = false) const {
    HttpClientRequest request = MakeBlocksRequest(fmt::format("127.0.0.1:{}", server.port()),
                                                  ListBlocks(first, count), is_required);
    request.allows_pooled_body = false;
    return client_->Send(request).value();
  }

  // Starts a server that claims to hold the whole pack.
  std::unique_ptr<HttpServer> AddFakePeer(const PeerBehavior& on_blocks,
                                          const PeerBehavior& on_inventory = nullptr) {
    const std::string inventory =
        EncodeInventoryUpdate({1, {{pack_.hash.GetPrefix(), {0, pack_.size}}}});
    auto server = StartTestServer(
        [=](const HttpRequest& request, const HttpResponder& responder) {
          if (request.path == kPeerBlocksUrlPath) return on_blocks(responder);
          if (on_inventory) return on_inventory(responder);
          responder.Send({200, {}, HttpBody::FromString(inventory)});
        },
        {.stop_timeout = std::chrono::seconds(0)});
    EXPECT_OK(client_->FetchBody(
        {.method = "POST",
         .url = proxy_->url() + std::string(kPeersUrlPath),
         .body = EncodeAnnouncement({server->port(), {}, {pack_.hash.GetPrefix()}})}));
    return server;
  }

  const std::string content_ = GenerateRandomBytes(kBlockCount * kBlockSize);
  const ObjectRef pack_ = MakeObjectRef(content_);
  int worker_count_ = 0;
  std::list<Worker> workers_;
};

TEST_F(PeerExchangeTest, CombinesSeveralPeersEvenAfterTheProxyHasFailed) {
  Worker& first_holder = AddWorker();
  Worker& second_holder = AddWorker();
  Worker& worker = AddWorker();
  for (const uint64_t first : {0, 8}) {
    // Each download of the holder allows further uploads.
    ASSERT_TRUE(WaitUntil([&] {
      FetchBlocks(first == 0 ? first_holder : second_holder, first, 8);
      const double initial_bytes = GetPeerCounter("downloaded_bytes");
      EXPECT_OK(GetBlocks(*worker.fetcher, pack_, ListBlocks(first, 1)));
      return GetPeerCounter("downloaded_bytes") > initial_bytes;
    }));
  }
  proxy_.reset();
  FetchBlocks(worker, 0, 14);
}

TEST_F(PeerExchangeTest, AssemblesBlocksThatArriveInOverlappingParts) {
  BlockAssembly assembly(pack_, ListBlocks(2, 6));
  const auto add_blocks = [&](const std::vector<BlockRange>& blocks) {
    std::string bytes;
    for (const BlockRange& block : blocks) bytes += content_.substr(block.offset, block.size);
    assembly.AddBlocks(blocks, SharedBytes::FromString(bytes));
  };
  add_blocks({ListBlocks(2, 1)[0], ListBlocks(4, 1)[0], ListBlocks(7, 1)[0]});
  EXPECT_EQ(assembly.missing_blocks().size(), 3);
  add_blocks(ListBlocks(3, 4));
  ASSERT_TRUE(assembly.missing_blocks().empty());
  EXPECT_TRUE(assembly.GetResult().bytes.view == content_.substr(2 * kBlockSize, 6 * kBlockSize));
}

TEST_F(PeerExchangeTest, ExchangesWholeObjects) {
  Worker& holder = AddWorker();
  Worker& worker = AddWorker();
  ASSERT_OK(holder.cache->Put(pack_.hash, content_));
  const double initial_bytes = GetPeerCounter("downloaded_bytes");
  EXPECT_TRUE(WaitUntil([&] {
    EXPECT_OK(holder.fetcher->GetObject(pack_));
    EXPECT_TRUE(worker.fetcher->GetObject(pack_).value() == content_);
    return GetPeerCounter("downloaded_bytes") > initial_bytes;
  }));
  EXPECT_THAT(worker.fetcher->GetObject(MakeObjectRef("absent")),
              HasError(StatusCode::kNotFound, "404"));
}

TEST_F(PeerExchangeTest, SimultaneousWorkersWithOverlappingRunsGetTheRightBytes) {
  std::vector<Worker*> workers;
  while (workers.size() < 8) workers.push_back(&AddWorker());
  const double initial_bytes = GetPeerCounter("downloaded_bytes");
  EXPECT_TRUE(WaitUntil([&] {
    EXPECT_OK(RunInParallel(128, 32, [&](size_t index) {
      FetchBlocks(*workers[index % workers.size()], MixBits(index) % 8, 1 + index % 9);
      return OkStatus();
    }));
    return GetPeerCounter("downloaded_bytes") > initial_bytes + 64 * kBlockSize;
  }));
  EXPECT_EQ(first_.CountRequests(MakeObjectUrlPath(pack_.hash)), 1);
}

TEST_F(PeerExchangeTest, LimitsUploadsByRateAndToThreeOfEachBlockUnlessItIsRequired) {
  DiskCache& cache = *AddWorker().cache;
  for (const auto& [rate, expected_count] : {std::pair<uint64_t, int>{kGiB, 3}, {1, 1}}) {
    const auto server = StartPeerServer(cache, {.upload_bytes_per_second = rate});
    RecordDownload(*server, 0, 2);
    for (int count = 0; count < expected_count; ++count)
      EXPECT_TRUE(RequestBlocks(*server, 1, 1).body == content_.substr(kBlockSize, kBlockSize));
    const HttpClientResponse response = RequestBlocks(*server, 0, 2);
    EXPECT_EQ(response.status, rate == 1 ? kUploadLimitStatus : 200);
    EXPECT_EQ(RequestBlocks(*server, 1, 1, /*is_required=*/true).body.size() == kBlockSize,
              rate != 1);
    if (rate == 1) continue;
    EXPECT_EQ(response.headers.Get(kIncludedBlocksHeader), "10");
    EXPECT_TRUE(response.body == content_.substr(0, kBlockSize));
  }
}

TEST_F(PeerExchangeTest, ServesTheLatestBlocksFromMemoryAndOlderOnesFromTheCache) {
  DiskCache& cache = *AddWorker().cache;
  const auto server = StartPeerServer(cache, {.buffer_bytes = 6 * kBlockSize});
  for (const uint64_t first : {0, 2, 4}) RecordDownload(*server, first, 2);
  CacheBlocks(cache, ListBlocks(1, 1));
  const HttpClientResponse response = RequestBlocks(*server, 0, 7);
  EXPECT_EQ(response.headers.Get(kIncludedBlocksHeader), "0111110");
  EXPECT_TRUE(response.body == content_.substr(kBlockSize, 5 * kBlockSize));
}

TEST_F(PeerExchangeTest, ALongPollEndsWithTheNextDownloadOrEmpty) {
  const auto server = StartPeerServer(*AddWorker().cache, {});
  const auto count_entries = [&] {
    const std::string url = fmt::format("http://127.0.0.1:{}/inventory?wait=1", server->port());
    return DecodeInventoryUpdate(client_->FetchBody({.url = url}).value()).value().entries.size();
  };
  const MonotonicTime start_time = GetMonotonicTime();
  EXPECT_EQ(count_entries(), 0);
  EXPECT_GE(GetMonotonicTime() - start_time, kMaxInventoryWaitTime / 2);
  const std::jthread poller([&] { EXPECT_TRUE(WaitUntil([&] { return count_entries() == 1; })); });
  RecordDownload(*server, 0, 2);
}

TEST_F(PeerExchangeTest, APeerThatSendsWrongResponsesIsDropped) {
  const HttpHeaders included = MakeHeaders(kIncludedBlocksHeader, "1");
  for (const HttpResponse& response : std::vector<HttpResponse>{
           {200, included, HttpBody::FromString(std::string(kBlockSize, 'x'))},
           {200, included, HttpBody::FromString(content_.substr(0, kBlockSize + 1))},
           {200, included},
           {200},
           {202}}) {
    workers_.clear();
    RestartProxy();
    const auto peer =
        AddFakePeer([&](const HttpResponder& responder) { responder.Send(response); });
    Worker& worker = AddWorker();
    const double failure_count = GetPeerCounter("failures");
    ASSERT_TRUE(
        FetchUntil(worker, 0, 1, [&] { return GetPeerCounter("failures") > failure_count; }));
    const double request_count = GetPeerCounter("requests");
    for (uint64_t block = 0; block < kBlockCount; ++block) FetchBlocks(worker, block, 1);
    EXPECT_EQ(GetPeerCounter("requests"), request_count);
  }
}

TEST_F(PeerExchangeTest, APeerThatPausesCostsAHedgeAndNoTimeout) {
  const auto peer = AddFakePeer(HoldRequest);
  Worker& worker = AddWorker();
  const double request_count = GetPeerCounter("requests");
  const double hedge_count = GetPeerCounter("hedges");
  const double failure_count = GetPeerCounter("failures");
  ASSERT_TRUE(FetchUntil(worker, 0, 4, [&] { return GetPeerCounter("requests") > request_count; }));
  EXPECT_EQ(GetPeerCounter("hedges"), hedge_count + 1);
  EXPECT_EQ(GetPeerCounter("failures"), failure_count);
}

TEST_F(PeerExchangeTest, APeerThatListsBlocksButNeverSendsThemIsRetriedWithBackoff) {
  const auto peer = AddFakePeer([](const HttpResponder& responder) {
    responder.Send({200, MakeHeaders(kIncludedBlocksHeader, "0")});
  });
  Worker& worker = AddWorker();
  const double request_count = GetPeerCounter("requests");
  ASSERT_TRUE(FetchUntil(worker, 0, 1, [&] { return GetPeerCounter("requests") > request_count; }));
  // While the proxies do not answer, the peer is asked whenever it counts as responsive.
  proxy_.reset();
  const MonotonicTime start_time = GetMonotonicTime();
  const auto call = worker.fetcher->FetchBlocks(pack_, ListBlocks(0, 1), FetchPriority::kDemand,
                                                [](const StatusOr<FetchedBytes>&) {});
  std::this_thread::sleep_for(std::chrono::seconds(2));
  const double retry_count = GetPeerCounter("requests") - request_count;
  EXPECT_LE(retry_count, 7 + 2 * ToSeconds(GetMonotonicTime() - start_time));
}

TEST_F(PeerExchangeTest, APeerThatNeverAnswersIsNotAskedForBlocks) {
  std::atomic<bool> was_contacted = false;
  const auto peer = AddFakePeer(HoldRequest, [&](const HttpResponder& responder) {
    was_contacted = true;
    HoldRequest(responder);
  });
  Worker& worker = AddWorker();
  const double request_count = GetPeerCounter("requests");
  ASSERT_TRUE(FetchUntil(worker, 0, 1, [&] { return was_contacted.load(); }));
  FetchBlocks(worker, 0, kBlockCount);
  EXPECT_EQ(GetPeerCounter("requests"), request_count);
}

TEST_F(PeerExchangeTest, AGranteeThatNeverDeliversOnlyDelaysABlock) {
  const auto peer = AddFakePeer(HoldRequest, [](const HttpResponder& responder) {
    responder.Send({200, {}, HttpBody::FromString(EncodeInventoryUpdate({}))});
  });
  Claim claim{.port = peer->port()};
  for (const BlockRange& block : ListBlocks(0, kBlockCount))
    claim.blocks.push_back({MakeBlockKey(pack_.hash.GetPrefix(), block.offset)});
  const Counter& denied_blocks = ProxyMetrics::Get().denied_blocks;
  const double initial_count = denied_blocks.Value();
  EXPECT_TRUE(WaitUntil([&] {
    // A restart makes the fake peer the first claimant again.
    workers_.clear();
    RestartProxy();
    EXPECT_OK(client_->FetchBody({.method = "POST",
                                  .url = proxy_->url() + std::string(kClaimsUrlPath),
                                  .body = EncodeClaim(claim)}));
    Worker& worker = AddWorker();
    for (uint64_t block = 0; block < kBlockCount && denied_blocks.Value() == initial_count; ++block)
      FetchBlocks(worker, block, 1);
    return denied_blocks.Value() > initial_count;
  }));
}

TEST_F(PeerExchangeTest, AnnouncementsFollowTimeAndNotTheNumberOfFetches) {
  const double initial_count = ProxyMetrics::Get().peer_announcements.Value();
  const MonotonicTime start_time = GetMonotonicTime();
  Worker& worker = AddWorker();
  for (uint64_t index = 0; index < 200; ++index) FetchBlocks(worker, index % kBlockCount, 1);
  const double count = ProxyMetrics::Get().peer_announcements.Value() - initial_count;
  EXPECT_LE(count, 1 + (GetMonotonicTime() - start_time) / kAnnouncementInterval);
}

TEST_F(PeerExchangeTest, CancelAndStopEndFetchesThatNoSourceAnswers) {
  const auto peer = AddFakePeer(HoldRequest);
  Worker& worker = AddWorker();
  const double request_count = GetPeerCounter("requests");
  ASSERT_TRUE(FetchUntil(worker, 0, 1, [&] { return GetPeerCounter("requests") > request_count; }));
  const ObjectRef held = MakeObjectRef("held");
  first_.HoldRequests(MakeObjectUrlPath(held.hash));
  std::atomic<int> cancelled_count = 0;
  const auto start_fetch = [&] {
    return worker.fetcher->FetchObject(held, FetchPriority::kSpeculative,
                                       [&](const StatusOr<FetchedBytes>& result) {
                                         if (absl::IsCancelled(result.status())) ++cancelled_count;
                                       });
  };
  start_fetch()->Cancel();
  EXPECT_TRUE(WaitUntil([&] { return cancelled_count == 1; }));
  const std::shared_ptr<FetchCall> call = start_fetch();
  worker.fetcher->Stop();
  start_fetch();
  EXPECT_EQ(cancelled_count, 3);
  workers_.clear();
  call->Promote(FetchPriority::kDemand);
}

}  // namespace
}  // namespace zenith
