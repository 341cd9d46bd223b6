// MissCollapser on a disk that is slow or hangs.
#include <thread>

#include "proxy/miss_collapser.h"
#include "proxy/testing/proxy_fixture.h"

namespace zenith {
namespace {

using namespace std::chrono_literals;

// Has the entries "hung" and "resident". A read of the first hangs. Writes are slow, and serial.
class ImpairedDiskCache final : public DiskCache {
 public:
  Status PutAll(std::span<const CacheEntry> /*entries*/, CacheWriteMode /*mode*/) override {
    MutexLock lock(mutex_);
    const MonotonicTime end_time = write_end_time_ =
        std::max(write_end_time_, GetMonotonicTime()) + 50ms;
    lock.unlock();
    recovered_.wait_until(end_time);
    ++write_count;
    return OkStatus();
  }
  std::optional<std::string> Get(const Hash& hash) override {
    if (hash == ComputeHash("resident")) return "resident";
    recovered_.wait();
    return std::nullopt;
  }
  std::optional<std::string> ReadRange(const Hash& /*hash*/, uint64_t /*offset*/,
                                       uint64_t /*size*/) override {
    return std::nullopt;
  }
  bool Contains(const Hash& hash) const override {
    return hash == ComputeHash("hung") || hash == ComputeHash("resident");
  }
  std::optional<CacheExtent> FindVerified(const Hash& /*hash*/) override { return std::nullopt; }
  DiskCacheStatistics GetStatistics() const override { return {}; }

  std::promise<void> recovery;
  std::atomic<int> write_count = 0;

 private:
  const std::shared_future<void> recovered_ = recovery.get_future();
  Mutex mutex_;
  MonotonicTime write_end_time_ ABSL_GUARDED_BY(mutex_);
};

class MissCollapserDiskTest : public testing::Test {
 protected:
  void TearDown() override {
    client_->Stop();
    disk_->recovery.set_value();
  }

  // The result says whether the request has succeeded.
  std::future<bool> Request(const std::string& content, FetchPriority priority, FetchRoute route) {
    const ObjectRef object{ComputeHash(content), content.size()};
    const std::string prefix(route.IsSibling() ? kSiblingUrlPath : "");
    source_.SetResponse(prefix + MakeObjectUrlPath(object.hash),
                        {200, {}, HttpBody::FromString(content)});
    const auto result = std::make_shared<std::promise<bool>>();
    client_->Post([=, this] {
      misses_.AddWaiter({{object}, route, priority}, {[result](const StatusOr<MissResult>& miss) {
                          result->set_value(miss.ok());
                        }});
    });
    return result->get_future();
  }
  std::future<bool> Demand(const std::string& content) {
    return Request(content, FetchPriority::kDemand, {source_.url()});
  }
  std::future<bool> Copy(const std::string& content) {
    return Request(content, FetchPriority::kBackground, {.sibling_url = source_.url()});
  }
  size_t CountCopyRequests(const std::string& content) {
    return source_.CountRequests(std::string(kSiblingUrlPath) +
                                 MakeObjectUrlPath(ComputeHash(content)));
  }

  const TemporaryDirectory directory_;
  FakeUpstream source_;
  SuspectObjects suspects_{directory_.path()};
  std::unique_ptr<ImpairedDiskCache> owned_disk_ = std::make_unique<ImpairedDiskCache>();
  ImpairedDiskCache* const disk_ = owned_disk_.get();
  ProxyCache cache_{std::move(owned_disk_), &suspects_};
  PartCache parts_{cache_};
  const std::unique_ptr<HttpClient> client_ = HttpClient::Create().value();
  PurgeRecord purge_record_{directory_.path()};
  SiblingSet siblings_{{*ParseUrl(source_.url())}, purge_record_};
  SharedObjectLog shared_objects_{parts_, 0};
  ManifestCache manifests_{client_.get(), [](const std::string&, const Manifest&) {}};
  MissCollapser misses_{&parts_, client_.get(), &siblings_, &shared_objects_, &manifests_};
};

TEST_F(MissCollapserDiskTest, FetchesAnObjectWhoseReadHangsWhileOtherReadsSucceed) {
  std::future<bool> hung = Demand("hung");
  ASSERT_TRUE(WaitUntil([&] {
    EXPECT_TRUE(Demand("resident").get());
    return hung.wait_for(50ms) == std::future_status::ready;
  }));
  EXPECT_TRUE(hung.get());
}

TEST_F(MissCollapserDiskTest, OneHungReadDoesNotStopLaterReadsOfTheDisk) {
  ASSERT_TRUE(Demand("hung").get());
  EXPECT_TRUE(Request("resident", FetchPriority::kDemand, {source_.url() + "/absent"}).get());
}

TEST_F(MissCollapserDiskTest, DemandIsStoredBeforeQueuedCopies) {
  constexpr int kCopyCount = 400;
  siblings_.SetResponsive(source_.url(), true);
  for (int index = 0; index < kCopyCount; ++index) Copy(std::to_string(index));
  ASSERT_TRUE(WaitUntil([&] { return CountCopyRequests(std::to_string(kCopyCount - 1)) > 0; }));
  const int write_count = disk_->write_count;
  EXPECT_TRUE(Request("demand", FetchPriority::kDemand, {.sibling_url = source_.url()}).get());
  EXPECT_LT(disk_->write_count - write_count, kCopyCount / 2);
}

TEST_F(MissCollapserDiskTest, CopiesFromASiblingWaitForTheDisk) {
  siblings_.SetResponsive(source_.url(), true);
  std::string content;
  for (int index = 0; index < 64; ++index) {
    content.assign(2 * kMiB, static_cast<char>(index));
    Copy(content);
    ASSERT_TRUE(WaitUntil([&] { return CountCopyRequests(content) > 0; }));
  }
  EXPECT_GE(disk_->write_count, 32);
}

}  // namespace
}  // namespace zenith
