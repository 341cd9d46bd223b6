#include "worker/prefetch/prefetch_executor.h"

#include <future>

#include "worker/prefetch/trace/job_replay.h"
#include "worker/prefetch/tuning.h"
#include "worker/testing/client_fixture.h"

namespace zenith {
namespace {

using namespace std::chrono_literals;

// Claims every page. Its lookups end only after FinishLookups.
class FakeTarget final : public PreloadTarget {
 public:
  bool IsAvailable() const override { return true; }
  bool CanWatchAccesses() override { return false; }
  void LookUpSteps(const PreloadRequest&, std::span<const PrefetchStep>, WatchRequest,
                   std::function<void()> on_done) override {
    looked_up_bytes = claimed_bytes.load();
    if (const MutexLock lock(mutex_); !are_lookups_finished_)
      return pending_lookups_.push_back(std::move(on_done));
    on_done();
  }
  std::vector<PageRange> ClaimPages(const PrefetchStep& step, uint64_t offset,
                                    uint64_t end_offset) override {
    claimed_bytes += end_offset - offset;
    return {{std::make_shared<const PreloadFile>(PreloadFile{step.directory, step.entry}), offset,
             end_offset}};
  }
  void StorePages(const PreloadRequest&, std::vector<PageRange> ranges, BlockBytesMap,
                  std::function<void()> on_done) override {
    for (const PageRange& range : ranges) released_bytes += range.end_offset - range.begin_offset;
    on_done();
  }
  void ProbeMappings(const MappingProbe&,
                     std::function<void(std::vector<PageState>)> on_done) override {
    on_done({});
  }

  void FinishLookups() {
    const MutexLock lock(mutex_);
    are_lookups_finished_ = true;
    for (const auto& on_done : std::exchange(pending_lookups_, {})) on_done();
  }

  std::atomic<uint64_t> claimed_bytes = 0;
  std::atomic<uint64_t> looked_up_bytes = 0;  // Of the slices whose lookups have started.
  std::atomic<uint64_t> released_bytes = 0;

 private:
  Mutex mutex_;
  bool are_lookups_finished_ ABSL_GUARDED_BY(mutex_) = false;
  std::vector<std::function<void()>> pending_lookups_ ABSL_GUARDED_BY(mutex_);
};

// The client only resolves paths. The executor has caches of its own.
class PrefetchExecutorTest : public ClientFixture {
 protected:
  void SetUp() override {
    Publish({{"large", GenerateRandomBytes(64 * kMiB)}, {"small", GenerateRandomBytes(kMiB)}});
    ASSERT_OK(OpenClient());
    UseProxy();
    fetcher_ = Fetcher::Create(options_.fetch).value();
    ASSERT_OK(fetcher_->GetManifest({}));  // Shows that the proxy is a Zenith proxy.
    blocks_.emplace(*fetcher_, *disk_, writer_, errors_, 60s);
    catalogs_.emplace(*blocks_, catalog_cache_, pool_);
    executor_.emplace(*fetcher_, *blocks_, block_cache_, *catalogs_);
  }

  void TearDown() override {
    executor_->Stop();
    fetcher_->Stop();
    blocks_->Stop();
    pool_.WaitUntilIdle();  // Its tasks use `catalogs_`, which is destroyed first.
  }

  PrefetchStep MakeRange(const std::string& path, uint64_t offset = 0,
                         uint64_t length = UINT64_MAX) {
    return {PrefetchStep::Kind::kRange, nullptr, LookUp(path).value(), offset, length};
  }

  std::future<Status> StartBatch(const PrefetchStreamPtr& stream, std::vector<PrefetchStep> steps) {
    const auto result = std::make_shared<std::promise<Status>>();
    std::future<Status> future = result->get_future();
    const auto on_done = [result](const Status& status) { result->set_value(status); };
    EXPECT_TRUE(executor_->Submit(stream, {.steps = std::move(steps), .on_done = on_done}));
    return future;
  }

  void LoadExtents(const std::string& path) {
    const EntryPtr file = LookUp(path).value();
    ASSERT_OK(catalogs_->blocking_reader().GetExtents(*file, 0, file->size));
  }

  size_t CountLocalBlocks(const std::string& path) {
    return std::ranges::count_if(GetBlocks(path), [this](const BlockRef& block) {
      return blocks_->Locate(block) == BlockStore::Location::kLocal;
    });
  }

  FakeTarget target_;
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
  std::optional<PrefetchExecutor> executor_;
};

TEST_F(PrefetchExecutorTest, TwoDistantMissesFetchABoundedPrefixOfTheTracedCatalogs) {
  // The paths are not published, so the replay fetches nothing but `catalogs`.
  Trace trace;
  for (int index = 0; index < 20'000; ++index)
    trace.steps.push_back({fmt::format("absent/{}", index), kMiB, 0, kMiB});
  const std::vector<ObjectRef> catalogs = {
      repository_.AddObject("first"),
      repository_.AddObject(GenerateRandomBytes(kMaxFetchedCatalogBytes))};
  FileReader files(*blocks_, *catalogs_, block_cache_);
  const PrefetchContext context(*fetcher_, *catalogs_, files, *executor_, errors_, pool_);
  JobReplay replay(context, {client_->GetAdoptedRevision()}, PrefetchTarget::kWorker);
  replay.SetRoomCallback([] {});
  replay.AddTraces(std::make_shared<ReleaseTraces>(
      "", TraceBundle{BuildTraceSet({{trace}}), catalogs}, TraceOrigin::kLearned));
  replay.StartContent();
  Profile inferred_steps;
  for (const size_t index : {16'000, 8000}) replay.ObserveStep(trace.steps[index], inferred_steps);
  EXPECT_TRUE(WaitUntil([&] { return proxy_.CountRequests(catalogs[0].hash) > 0; }));
  EXPECT_EQ(blocks_->Locate(MakeWholeObjectBlock(catalogs[1])), BlockStore::Location::kAbsent);
  pool_.WaitUntilIdle();
}

TEST_F(PrefetchExecutorTest, OnlyAFetchInTheOrderOfTheTraceEndsTheLookahead) {
  Trace trace;
  for (int index = 0; index < 20'000; ++index)
    trace.steps.push_back({fmt::format("absent/{}", index), kMiB, 0, kMiB});
  FileReader files(*blocks_, *catalogs_, block_cache_);
  const PrefetchContext context(*fetcher_, *catalogs_, files, *executor_, errors_, pool_);
  JobReplay replay(context, {client_->GetAdoptedRevision()}, PrefetchTarget::kWorker);
  replay.SetRoomCallback([] {});
  replay.AddTraces(std::make_shared<ReleaseTraces>("", TraceBundle{BuildTraceSet({{trace}})},
                                                   TraceOrigin::kLearned));
  replay.StartContent();
  Profile inferred_steps;
  for (const size_t index : {0, 3}) replay.ObserveStep(trace.steps[index], inferred_steps);
  replay.budget()->Spend({.content_bytes = 8 * kMiB});
  replay.RecordFetch({"untraced", kMiB, 0, kMiB}, kMiB);
  EXPECT_EQ(replay.budget()->GetLookaheadBytes(), 7 * kMiB);
  replay.RecordFetch(trace.steps[6], kMiB);
  EXPECT_EQ(replay.budget()->GetLookaheadBytes(), 0);

  replay.ObserveStep(trace.steps[16'000], inferred_steps);
  replay.budget()->Spend({.content_bytes = 8 * kMiB});
  replay.RecordFetch(trace.steps[8000], kMiB);
  EXPECT_EQ(replay.budget()->GetLookaheadBytes(), 7 * kMiB);
  pool_.WaitUntilIdle();
}

TEST_F(PrefetchExecutorTest, AdjacentBlocksShareARequestAndAreFetchedOnce) {
  std::vector<PrefetchStep> steps;
  for (const uint64_t index : {3, 1, 2, 1, 0})
    steps.push_back(MakeRange("small", index * kBlockBytes, 1));
  for (const PrefetchTarget target : {PrefetchTarget::kWorker, PrefetchTarget::kPageCache}) {
    ASSERT_OK(StartBatch(MakeStream({target}), steps).get());
    EXPECT_EQ(CountLocalBlocks("small"), 4);
    EXPECT_EQ(proxy_.GetObjectRequests().size(), 1);
  }
}

TEST_F(PrefetchExecutorTest, HintsFetchNoBlock) {
  ASSERT_OK(StartBatch(MakeStream({PrefetchTarget::kSite}), {MakeRange("large")}).get());
  EXPECT_TRUE(WaitUntil([&] { return WasHinted(GetBlocks("large").back().pack); }));
  EXPECT_EQ(CountLocalBlocks("large"), 0);
}

TEST_F(PrefetchExecutorTest, AHintOfRangesDoesNotSuppressHintsOfOtherBlocksOfItsPack) {
  const std::vector<BlockRef> blocks = GetBlocks("small");
  ASSERT_EQ(blocks[0].pack, blocks[2].pack);
  const auto count_hints = [&] {
    return std::ranges::count(proxy_.GetHints(), blocks[0].pack.hash, &PrefetchHint::hash);
  };
  ASSERT_OK(StartBatch(MakeStream({.target = PrefetchTarget::kSite, .hints_ranges = true}),
                       {MakeRange("small", 0, 1)})
                .get());
  ASSERT_OK(
      StartBatch(MakeStream({PrefetchTarget::kSite}), {MakeRange("small", 2 * kBlockBytes, 1)})
          .get());
  EXPECT_TRUE(WaitUntil([&] { return count_hints() == 2; }));
}

TEST_F(PrefetchExecutorTest, BatchMayBeLargerThanTheWindow) {
  ASSERT_OK(StartBatch(MakeStream({}), {MakeRange("large")}).get());
  EXPECT_GE(fetcher_->GetStatistics().fetched_bytes, 64 * kMiB);
}

TEST_F(PrefetchExecutorTest, NamesAreLookedUpAheadOfTheFetches) {
  executor_->SetPreloadTarget(&target_);
  const PrefetchStreamPtr stream = MakeStream({PrefetchTarget::kPageCache});
  std::future<Status> result = StartBatch(stream, {MakeRange("large")});
  EXPECT_TRUE(WaitUntil([&] { return target_.looked_up_bytes >= 46 * kMiB; }));
  EXPECT_FALSE(WasRequested(GetBlocks("large").at(45 * kMiB / kBlockBytes)));
  target_.FinishLookups();
  EXPECT_OK(result.get());
  EXPECT_EQ(target_.released_bytes, 64 * kMiB);
}

TEST_F(PrefetchExecutorTest, ABlockThatWaitsForTheWindowIsChargedOnce) {
  LoadExtents("large");
  proxy_.SetFault(FakeServer::MakeStallingFault());
  executor_->SetPreloadTarget(&target_);
  const PrefetchStreamPtr stream =
      MakeStream({.target = PrefetchTarget::kPageCache, .limits = {.initial_bytes = kGiB}});
  StartBatch(stream, {MakeRange("large", 0, 40 * kMiB)});
  StartBatch(stream, {MakeRange("large", 39 * kMiB, kMiB)});
  ASSERT_TRUE(WaitUntil([&] { return target_.looked_up_bytes == 41 * kMiB; }));
  EXPECT_LT(kGiB - stream->GetAvailableBytes(), kCostPerFetchedByte * 40 * kMiB + kMiB);
  // The read confirms that charge, so it must not also count as a miss.
  EXPECT_EQ(executor_->ConfirmRead(*LookUp("large").value(), 39 * kMiB, 1), 0);
}

TEST_F(PrefetchExecutorTest, AFailedFetchReleasesThePagesOfWaitingSlicesWithoutRequests) {
  LoadExtents("large");
  proxy_.SetFault(FakeServer::MakeStatusFault(404));
  executor_->SetPreloadTarget(&target_);
  target_.FinishLookups();
  const PrefetchStreamPtr stream = MakeStream({PrefetchTarget::kPageCache});
  EXPECT_FALSE(StartBatch(stream, {MakeRange("large")}).get().ok());
  EXPECT_GE(target_.claimed_bytes, 46 * kMiB);
  EXPECT_EQ(target_.released_bytes, target_.claimed_bytes);
  EXPECT_FALSE(WasRequested(GetBlocks("large").at(32 * kMiB / kBlockBytes)));
}

TEST_F(PrefetchExecutorTest, AStoredBlockLeavesTheCacheOfDecodedBlocks) {
  executor_->SetPreloadTarget(&target_);
  target_.FinishLookups();
  const BlockRef block = GetBlocks("small").front();
  ASSERT_OK(block_cache_.Decode({block, SharedBytes::FromString(std::string(kBlockBytes, 'x'))}));
  const PrefetchStreamPtr stream = MakeStream({PrefetchTarget::kPageCache});
  ASSERT_OK(StartBatch(stream, {MakeRange("small")}).get());
  EXPECT_EQ(block_cache_.Find(block), nullptr);
}

TEST_F(PrefetchExecutorTest, OneReadFarAheadKeepsTheLookahead) {
  const PrefetchStreamPtr stream = MakeStream({.limits = {.initial_bytes = kGiB}});
  ASSERT_OK(StartBatch(stream, {MakeRange("large", 0, 16 * kMiB)}).get());
  const EntryPtr file = LookUp("large").value();
  executor_->ConfirmRead(*file, 16 * kMiB - 1, 1);
  EXPECT_GT(stream->budget->GetLookaheadBytes(), kCostPerFetchedByte * 15 * kMiB);
  executor_->ConfirmRead(*file, 8 * kMiB, 8 * kMiB);  // The job has skipped the first half.
  EXPECT_EQ(stream->budget->GetLookaheadBytes(), 0);
}

TEST_F(PrefetchExecutorTest, OneReadAtTheEndOfAShortLookaheadConsumesIt) {
  const PrefetchStreamPtr stream = MakeStream({.limits = {.initial_bytes = kGiB}});
  ASSERT_OK(StartBatch(stream, {MakeRange("large", 0, 4 * kMiB)}).get());
  executor_->ConfirmRead(*LookUp("large").value(), 4 * kMiB - 1, 1);
  EXPECT_EQ(stream->budget->GetLookaheadBytes(), 0);
}

TEST_F(PrefetchExecutorTest, AStreamWaitsForItsBudgetAndSparesOthers) {
  PrefetchStreamPtr stream = MakeStream({.limits = {.initial_bytes = kCostPerFetchedByte * kMiB}});
  std::future<Status> limited = StartBatch(stream, {MakeRange("large")});
  const auto wait_for_budget = [&] {
    EXPECT_TRUE(WaitUntil([&] { return stream->GetAvailableBytes() == 0; }));
    EXPECT_OK(StartBatch(MakeStream({}), {MakeRange("small")}).get());
  };
  wait_for_budget();
  const uint64_t spent_bytes = stream->budget->GetLookaheadBytes();
  EXPECT_LT(spent_bytes, kCostPerFetchedByte * 4 * kMiB);

  const uint64_t read_bytes = spent_bytes / kCostPerFetchedByte;
  executor_->ConfirmRead(*LookUp("large").value(), 0, read_bytes);
  EXPECT_TRUE(
      WaitUntil([&] { return WasRequested(GetBlocks("large").at(read_bytes / kBlockBytes + 1)); }));
  wait_for_budget();
  // This batch is larger than the window, so it is still queued when `stream` is dropped.
  const PrefetchStreamPtr other_stream = MakeStream({});
  std::future<Status> other = StartBatch(other_stream, {MakeRange("large", 16 * kMiB)});
  stream.reset();
  executor_->Resume();
  EXPECT_TRUE(absl::IsCancelled(limited.get()));
  EXPECT_OK(other.get());
  EXPECT_FALSE(WasRequested(GetBlocks("large").at(8 * kMiB / kBlockBytes)));
}

TEST_F(PrefetchExecutorTest, AGuessIsCutAtItsBudgetAndRefundedByReads) {
  const std::vector<BlockRef> blocks = GetBlocks("small");
  const PrefetchStreamPtr stream =
      MakeStream({.limits = {.initial_bytes = 4 * GetFetchCostBytes(blocks.front())}});
  const auto run_guess = [&] {
    std::promise<Status> result;
    executor_->SubmitGuess(stream, blocks, [&](const Status& status) { result.set_value(status); });
    return result.get_future().get();
  };
  ASSERT_OK(run_guess());
  EXPECT_EQ(CountLocalBlocks("small"), 4);
  executor_->ConfirmRead(*LookUp("small").value(), 0, 2 * kBlockBytes);
  ASSERT_OK(run_guess());
  EXPECT_EQ(CountLocalBlocks("small"), 6);
}

TEST_F(PrefetchExecutorTest, AReadOfAnyBlockRefundsAGuessedPack) {
  const std::vector<BlockRef> blocks = GetBlocks("small");
  const uint64_t cost_bytes = GetFetchCostBytes(MakeWholeObjectBlock(blocks.front().pack));
  const PrefetchStreamPtr stream =
      MakeStream({.target = PrefetchTarget::kSite, .limits = {.initial_bytes = cost_bytes}});
  executor_->SubmitGuess(stream, blocks);
  EXPECT_EQ(stream->GetAvailableBytes(), 0);
  executor_->ConfirmRead(*LookUp("small").value(), kBlockBytes, 1);
  EXPECT_EQ(stream->GetAvailableBytes(), cost_bytes);
}

TEST_F(PrefetchExecutorTest, AHintedObjectCanStillBeGuessedForTheWorker) {
  const std::vector<BlockRef> objects = {MakeWholeObjectBlock(GetBlocks("small").front().pack)};
  const PrefetchStreamPtr hint_stream = MakeStream({PrefetchTarget::kSite});
  const PrefetchStreamPtr fetch_stream = MakeStream({});
  executor_->SubmitGuess(hint_stream, objects);
  executor_->SubmitGuess(fetch_stream, objects);
  EXPECT_TRUE(WaitUntil([&] { return CountLocalBlocks("small") > 0; }));
}

TEST_F(PrefetchExecutorTest, AFailedFetchDropsTheOtherBatchesOfItsStream) {
  proxy_.SetFault(FakeServer::MakeStatusFault(404));
  const PrefetchStreamPtr stream = MakeStream({});
  std::future<Status> first = StartBatch(stream, {MakeRange("large")});
  std::future<Status> second = StartBatch(stream, {MakeRange("small")});
  EXPECT_FALSE(first.get().ok());
  EXPECT_TRUE(absl::IsCancelled(second.get()));
}

TEST_F(PrefetchExecutorTest, RefusesTooManySteps) {
  EXPECT_FALSE(executor_->Submit(
      MakeStream({}), {.steps = std::vector<PrefetchStep>(PrefetchExecutor::kMaxQueuedSteps + 1)}));
  EXPECT_OK(StartBatch(MakeStream({}), std::vector<PrefetchStep>(PrefetchExecutor::kMaxQueuedSteps))
                .get());
}

}  // namespace
}  // namespace zenith
