#include "worker/prefetch/batch_executor.h"

#include <future>

#include "worker/testing/client_fixture.h"

namespace zenith {
namespace {

using namespace std::chrono_literals;

// The client only resolves paths. The executor has caches of its own.
class BatchExecutorTest : public ClientFixture {
 protected:
  void SetUp() override {
    Publish({{"large", GenerateRandomBytes(64 * kMiB)}, {"small", GenerateRandomBytes(kMiB)}});
    ASSERT_OK(OpenClient());
    UseProxy();
    fetcher_ = Fetcher::Create(options_.fetch).value();
    ASSERT_OK(fetcher_->GetManifest({}));  // Shows that the proxy is a Zenith proxy.
    blocks_.emplace(*fetcher_, *disk_, writer_, errors_, 60s);
    catalogs_.emplace(*blocks_, catalog_cache_, pool_);
    prefetcher_.emplace(*fetcher_, *blocks_, block_cache_);
    executor_.emplace(*blocks_, *catalogs_, *prefetcher_);
  }

  void TearDown() override {
    executor_->Stop();
    fetcher_->Stop();
    blocks_->Stop();
  }

  PrefetchStep MakeRange(const std::string& path, uint64_t offset = 0,
                         uint64_t length = UINT64_MAX) {
    return {PrefetchStep::Kind::kRange, path, LookUp(path).value(), offset, length};
  }

  std::future<Status> StartBatch(JobId job, PrefetchDepth depth, std::vector<PrefetchStep> steps) {
    const auto result = std::make_shared<std::promise<Status>>();
    std::future<Status> future = result->get_future();
    const auto on_done = [result](const Status& status) { result->set_value(status); };
    EXPECT_TRUE(
        executor_->Submit(job, {.depth = depth, .steps = std::move(steps), .on_done = on_done}));
    return future;
  }

  size_t CountLocalBlocks(const std::string& path) {
    return std::ranges::count_if(GetBlocks(path), [this](const BlockRef& block) {
      return blocks_->Locate(block) == BlockStore::Location::kLocal;
    });
  }

  ErrorLog errors_;
  ThreadPool pool_{"test", 1};
  const std::shared_ptr<CatalogCache> catalog_cache_ = std::make_shared<CatalogCache>(16 * kMiB);
  const std::unique_ptr<DiskCache> disk_ =
      DiskCache::Open({.directory = directory_.GetPath("executor")}).value();
  CacheWriter writer_{*disk_, *catalog_cache_, errors_};
  BlockCache block_cache_{[] { return kMiB; }};
  std::unique_ptr<Fetcher> fetcher_;
  std::optional<BlockStore> blocks_;
  std::optional<CatalogStore> catalogs_;
  std::optional<Prefetcher> prefetcher_;
  std::optional<BatchExecutor> executor_;
};

TEST_F(BatchExecutorTest, AdjacentBlocksShareARequestAndAreFetchedOnce) {
  std::vector<PrefetchStep> steps;
  for (const uint64_t index : {3, 1, 2, 1, 0})
    steps.push_back(MakeRange("small", index * kBlockBytes, 1));
  for (const PrefetchDepth depth : {PrefetchDepth::kWorker, PrefetchDepth::kPageCache}) {
    ASSERT_OK(StartBatch(1, depth, steps).get());
    EXPECT_EQ(CountLocalBlocks("small"), 4);
    EXPECT_EQ(proxy_.GetObjectRequests().size(), 1);
  }
}

TEST_F(BatchExecutorTest, HintsFetchNoBlock) {
  ASSERT_OK(StartBatch(1, PrefetchDepth::kProxy, {MakeRange("large")}).get());
  EXPECT_TRUE(WaitUntil([&] { return WasHinted(GetBlocks("large").back().pack); }));
  EXPECT_EQ(CountLocalBlocks("large"), 0);
}

TEST_F(BatchExecutorTest, BatchMayBeLargerThanTheWindow) {
  ASSERT_OK(StartBatch(1, PrefetchDepth::kWorker, {MakeRange("large")}).get());
  EXPECT_GE(fetcher_->GetStatistics().fetched_bytes, 64 * kMiB);
}

TEST_F(BatchExecutorTest, CancellationSparesOtherJobs) {
  proxy_.Stop();
  std::future<Status> cancelled = StartBatch(1, PrefetchDepth::kWorker, {MakeRange("large")});
  executor_->Cancel(1);
  EXPECT_TRUE(absl::IsCancelled(cancelled.get()));
  proxy_.Restart();
  std::future<Status> other = StartBatch(2, PrefetchDepth::kWorker, {MakeRange("small")});
  executor_->Cancel(1);
  EXPECT_OK(other.get());
  EXPECT_EQ(CountLocalBlocks("large"), 0);
}

TEST_F(BatchExecutorTest, RefusesTooManySteps) {
  EXPECT_FALSE(executor_->Submit(
      1, {.steps = std::vector<PrefetchStep>(PrefetchExecutor::kMaxQueuedSteps + 1)}));
  EXPECT_OK(StartBatch(1, PrefetchDepth::kWorker,
                       std::vector<PrefetchStep>(PrefetchExecutor::kMaxQueuedSteps))
                .get());
}

}  // namespace
}  // namespace zenith
