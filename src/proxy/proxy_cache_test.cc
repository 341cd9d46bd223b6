#include "proxy/proxy_cache.h"

#include <future>
#include <thread>

#include "base/testing/faulty_file_system.h"
#include "base/testing/status_matchers.h"
#include "base/testing/temporary_directory.h"

namespace zenith {
namespace {

// Holds its one write until the test sets `is_purged`, or for a limited time.
class SlowDiskCache final : public DiskCache {
 public:
  Status PutAll(std::span<const CacheEntry> /*entries*/, CacheWriteMode /*mode*/) override {
    is_writing.set_value();
    is_purged.get_future().wait_for(std::chrono::milliseconds(200));
    has_written = true;
    return OkStatus();
  }
  Status EraseIf(const std::function<bool(HashPrefix)>& /*should_erase*/) override {
    if (!has_written) has_erased_early = true;
    return OkStatus();
  }
  std::optional<std::string> Get(const Hash& /*hash*/) override { return std::nullopt; }
  std::optional<std::string> ReadRange(const Hash& /*hash*/, uint64_t /*offset*/,
                                       uint64_t /*size*/) override {
    return std::nullopt;
  }
  bool Contains(const Hash& /*hash*/) const override { return false; }
  std::optional<CacheExtent> FindVerified(const Hash& /*hash*/) override { return std::nullopt; }
  DiskCacheStatistics GetStatistics() const override { return {}; }

  std::promise<void> is_writing;
  std::promise<void> is_purged;
  std::atomic<bool> has_written = false;
  std::atomic<bool> has_erased_early = false;
};

TEST(ProxyCacheTest, ARepeatedErasureKeepsWhatWasFetchedSinceTheFirst) {
  const TemporaryDirectory directory;
  FaultyFileSystem file_system;
  SuspectObjects suspects(directory.path());
  ProxyCache cache(
      DiskCache::Open({.directory = directory.path(), .file_system = &file_system}).value(),
      &suspects);
  file_system.FailAfter(0, PermissionDeniedError("read-only file system"));
  cache.Store(ComputeHash("earlier"), "earlier", cache.inventory_count());
  EXPECT_FALSE(cache.ApplyInventory({}).ok());
  const uint64_t inventory_count = cache.inventory_count();
  cache.Store(ComputeHash("stored"), "stored", inventory_count);
  EXPECT_FALSE(cache.ApplyInventory({}, /*is_repetition=*/true).ok());
  cache.Store(ComputeHash("in flight"), "in flight", inventory_count);
  EXPECT_FALSE(cache.Contains(ComputeHash("earlier")));
  EXPECT_TRUE(cache.Contains(ComputeHash("stored")));
  EXPECT_TRUE(cache.Contains(ComputeHash("in flight")));
}

TEST(ProxyCacheTest, APurgeErasesOnlyAfterTheWritesInProgressHaveEnded) {
  auto owned_disk = std::make_unique<SlowDiskCache>();
  SlowDiskCache& disk = *owned_disk;
  const TemporaryDirectory directory;
  SuspectObjects suspects(directory.path());
  ProxyCache cache(std::move(owned_disk), &suspects);
  const std::jthread writer([&] { cache.Store(ComputeHash("pack"), "pack", 0); });
  disk.is_writing.get_future().wait();
  EXPECT_TRUE(cache.ApplyInventory({}).ok());
  disk.is_purged.set_value();
  EXPECT_FALSE(disk.has_erased_early);
}

}  // namespace
}  // namespace zenith
