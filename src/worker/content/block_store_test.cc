#include "worker/content/block_store.h"

#include <future>

#include "base/signing.h"
#include "base/testing/status_matchers.h"
#include "base/testing/temporary_directory.h"
#include "base/testing/wait_until.h"
#include "fetch/testing/fake_server.h"
#include "http/protocol.h"
#include "worker/content/memory_budget.h"

namespace zenith {
namespace {

using namespace std::chrono_literals;

// Reads and writes wait until Resume.
class HungDiskCache final : public DiskCache {
 public:
  explicit HungDiskCache(DiskCache& disk) : disk_(disk) {}

  void Resume() { resume_.set_value(); }

  Status PutAll(std::span<const CacheEntry> entries, CacheWriteMode mode) override {
    if (mode == CacheWriteMode::kDirect) ++direct_write_count;
    is_resumed_.wait();
    return disk_.PutAll(entries, mode);
  }
  std::optional<std::string> Get(const Hash& hash) override {
    is_resumed_.wait();
    return disk_.Get(hash);
  }
  std::optional<std::string> ReadRange(const Hash& hash, uint64_t offset, uint64_t size) override {
    is_resumed_.wait();
    return disk_.ReadRange(hash, offset, size);
  }
  uint64_t Renew(const Hash& hash) override { return disk_.Renew(hash); }
  bool Contains(const Hash& hash) const override { return disk_.Contains(hash); }
  std::optional<CacheExtent> FindVerified(const Hash& /*hash*/) override { return std::nullopt; }
  DiskCacheStatistics GetStatistics() const override { return disk_.GetStatistics(); }

  std::atomic<int> direct_write_count = 0;

 private:
  DiskCache& disk_;
  std::promise<void> resume_;
  const std::shared_future<void> is_resumed_ = resume_.get_future().share();
};

class BlockStoreTest : public testing::Test {
 protected:
  ~BlockStoreTest() override {
    if (!is_resumed_) ResumeDisk();
    fetcher_->Stop();
    store_->Stop();
  }

  void OpenStore(Duration disk_timeout) {
    store_.emplace(*fetcher_, hung_disk_, writer_, errors_, disk_timeout);
  }
  void ResumeDisk() {
    hung_disk_.Resume();
    is_resumed_ = true;
  }

  std::future<StatusOr<std::string>> StartLoad(const ObjectRef& object) {
    return StartLoad(MakeWholeObjectBlock(object), FetchPriority::kDemand);
  }

  std::future<StatusOr<std::string>> StartLoad(const BlockRef& block, FetchPriority priority) {
    const auto result = std::make_shared<std::promise<StatusOr<std::string>>>();
    store_->Load({{block}}, priority, [result](size_t, const StatusOr<SharedBytes>& bytes) {
      if (!bytes.ok()) return result->set_value(bytes.status());
      result->set_value(std::string(bytes->view));
    });
    return result->get_future();
  }

  TemporaryDirectory directory_;
  FakeRepository repository_;
  FakeServer replica_{repository_};
  FakeServer proxy_{repository_, FakeServer::Kind::kZenithProxy};
  std::unique_ptr<Fetcher> fetcher_ =
      Fetcher::Create({.replica_urls = {replica_.url()}, .timeout = 60s}).value();
  const std::unique_ptr<DiskCache> disk_ =
      DiskCache::Open({.directory = directory_.path()}).value();
  HungDiskCache hung_disk_{*disk_};
  bool is_resumed_ = false;
  CatalogCache catalogs_{kMiB};
  ErrorLog errors_;
  CacheWriter writer_{hung_disk_, catalogs_, errors_};
  std::optional<BlockStore> store_;
};

TEST_F(BlockStoreTest, WritesAreDirectOnlyWhileTheDiskKeepsUp) {
  OpenStore(60s);
  const auto queue_object = [this](uint64_t size) {
    const SharedBytes bytes = SharedBytes::FromString(GenerateRandomBytes(size));
    writer_.QueueObject(MakeObjectRef(bytes.view), bytes, /*is_pack=*/false);
  };
  queue_object(kMiB);
  ASSERT_TRUE(WaitUntil([&] { return hung_disk_.direct_write_count == 1; }));
  queue_object(GetShareBytes(kWriteBacklogMemory) * 3 / 4);
  ResumeDisk();
  ASSERT_TRUE(WaitUntil([&] { return writer_.GetQueuedBytes() == 0; }));
  EXPECT_EQ(hung_disk_.direct_write_count, 1);
  EXPECT_EQ(disk_->GetStatistics().entry_count, 2);
}

TEST_F(BlockStoreTest, WritesAreBufferedWhileJobsReadBlocksBack) {
  OpenStore(60s);
  ResumeDisk();
  const ObjectRef object = repository_.AddObject("content");
  ASSERT_OK(disk_->PutAll({{{object.hash, "content"}}}, CacheWriteMode::kBuffered));
  ASSERT_OK(StartLoad(object).get());
  for (const int expected_direct_write_count : {0, 1}) {
    const SharedBytes bytes = SharedBytes::FromString(GenerateRandomBytes(kMiB));
    writer_.QueueObject(MakeObjectRef(bytes.view), bytes, /*is_pack=*/false);
    ASSERT_TRUE(WaitUntil([&] { return writer_.GetQueuedBytes() == 0; }));
    EXPECT_EQ(hung_disk_.direct_write_count, expected_direct_write_count);
  }
}

TEST_F(BlockStoreTest, LoadsShareOneRequestAndDoNotWaitForWrites) {
  OpenStore(60s);
  const ObjectRef object = repository_.AddObject("content");
  std::vector<std::future<StatusOr<std::string>>> loads;
  for (int index = 0; index < 10; ++index) loads.push_back(StartLoad(object));
  for (auto& load : loads) EXPECT_EQ(load.get().value(), "content");
  EXPECT_EQ(StartLoad(object).get().value(), "content");
  EXPECT_EQ(replica_.GetObjectRequests().size(), 1);
  for (uint64_t size = 0; size < 2 * GetShareBytes(kWriteBacklogMemory); size += 8 * kMiB) {
    ASSERT_OK(StartLoad(repository_.AddObject(GenerateRandomBytes(8 * kMiB))).get());
  }
}

TEST_F(BlockStoreTest, DemandPromotesAPrefetchInFlight) {
  fetcher_ =
      Fetcher::Create({.replica_urls = {replica_.url()}, .proxy_urls = {proxy_.url()}}).value();
  OpenStore(60s);
  ASSERT_OK(StartLoad(repository_.AddObject("shows that this is a Zenith proxy")).get());
  const auto is_promoted = std::make_shared<std::atomic<bool>>(false);
  proxy_.SetFault([is_promoted](const HttpRequest& request, HttpResponse&) {
    if (request.headers.Get(kPromoteHeader)) *is_promoted = true;
    return !ParseObjectUrlPath(request.path).has_value();
  });
  const ObjectRef object = repository_.AddObject("content");
  const auto prefetch = StartLoad(MakeWholeObjectBlock(object), FetchPriority::kSpeculative);
  ASSERT_TRUE(WaitUntil([&] { return proxy_.CountRequests(object.hash) > 0; }));
  EXPECT_FALSE(*is_promoted);
  const auto read = StartLoad(object);
  EXPECT_TRUE(WaitUntil([&] {
    proxy_.ReportProgress(kMiB);  // Marks the request as a miss, which a proxy may queue.
    return is_promoted->load();
  }));
}

TEST_F(BlockStoreTest, AWaiterRetriesWithItsOwnPack) {
  OpenStore(60s);
  BlockRef kept = MakeWholeObjectBlock(MakeObjectRef("content"));
  BlockRef collected = kept;
  kept.pack = repository_.AddObject("content of the kept pack");
  collected.pack = MakeObjectRef("content of the collected pack");
  std::promise<void> has_joined;
  replica_.SetFault([joined = has_joined.get_future().share()](const HttpRequest&, HttpResponse&) {
    joined.wait();
    return true;
  });
  auto first = StartLoad(collected, FetchPriority::kDemand);
  auto second = StartLoad(kept, FetchPriority::kDemand);
  has_joined.set_value();
  EXPECT_THAT(first.get(), HasError(StatusCode::kNotFound, "404"));
  EXPECT_EQ(second.get().value_or("failed"), "content");
}

TEST_F(BlockStoreTest, FetchesWhatAHungDiskHolds) {
  OpenStore(60s);
  std::map<std::string, std::future<StatusOr<std::string>>> loads;
  for (int index = 0; index < 20; ++index) {
    const std::string content = fmt::format("content {}", index);
    ASSERT_OK(disk_->Put(ComputeHash(content), content));
    loads[content] = StartLoad(repository_.AddObject(content));
  }
  for (auto& [content, load] : loads) EXPECT_EQ(load.get().value(), content);
}

TEST_F(BlockStoreTest, SlowDiskDeliversWhatNoSourceHas) {
  OpenStore(600s);
  ASSERT_OK(disk_->Put(ComputeHash("content"), "content"));
  auto load = StartLoad(MakeObjectRef("content"));
  ASSERT_TRUE(WaitUntil([&] { return fetcher_->GetStatistics().failed_request_count > 2; }));
  ResumeDisk();
  EXPECT_EQ(load.get().value(), "content");
}

TEST_F(BlockStoreTest, HungDiskWithoutASourceTimesOut) {
  OpenStore(1s);
  ASSERT_OK(disk_->Put(ComputeHash("content"), "content"));
  EXPECT_THAT(StartLoad(MakeObjectRef("content")).get(), HasError(StatusCode::kNotFound, "404"));
}

TEST(CacheWriterTest, ABacklogLargerThanTheCacheEvictsNoCatalogInUse) {
  const TemporaryDirectory directory;
  const auto disk =
      DiskCache::Open({.directory = directory.GetPath("cache"), .max_bytes = 2 * kMiB}).value();
  const ObjectRef catalog = MakeObjectRef("catalog");
  ASSERT_OK(disk->Put(catalog.hash, "catalog"));
  CatalogCache decoded_catalogs(kMiB);
  decoded_catalogs.Insert(catalog, ListingPtr(), 1);
  HungDiskCache hung_disk(*disk);
  ErrorLog errors;
  {
    CacheWriter writer(hung_disk, decoded_catalogs, errors);
    for (int index = 0; index < 100; ++index) {
      const std::string bytes = GenerateRandomBytes(64 * kKiB);
      writer.QueueObject(MakeObjectRef(bytes), SharedBytes::FromString(bytes), /*is_pack=*/false);
    }
    hung_disk.Resume();
  }
  EXPECT_TRUE(disk->Contains(catalog.hash));
}

}  // namespace
}  // namespace zenith
