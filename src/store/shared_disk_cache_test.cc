// Each DiskCache of these tests stands for a process: flock treats its descriptors alike.
#include <filesystem>
#include <fstream>
#include <random>

#include "base/testing/status_matchers.h"
#include "base/testing/temporary_directory.h"
#include "base/text.h"
#include "base/thread_pool.h"
#include "store/disk_cache.h"
#include "test_main/test_clock.h"

namespace zenith {
namespace {

namespace fs = std::filesystem;

std::string MakeContent(uint64_t number) {
  return std::to_string(number) + std::string(10'000, static_cast<char>(number));
}

Hash MakeHash(uint64_t number) { return ComputeHash(MakeContent(number)); }

void PutRange(DiskCache& cache, uint64_t begin, uint64_t end) {
  for (uint64_t number = begin; number < end; ++number)
    ASSERT_OK(cache.Put(MakeHash(number), MakeContent(number)));
}

class SharedDiskCacheTest : public testing::Test {
 protected:
  std::unique_ptr<DiskCache> OpenCache() const { return DiskCache::Open(options_).value(); }

  std::vector<std::unique_ptr<DiskCache>> OpenCaches(size_t count) const {
    std::vector<std::unique_ptr<DiskCache>> caches(count);
    std::ranges::generate(caches, [this] { return OpenCache(); });
    return caches;
  }

  void LoadForeignEntries(DiskCache& cache) const {
    const fs::path path = options_.directory + "/cache.lock";
    fs::last_write_time(path, fs::last_write_time(path) + std::chrono::hours(1));  // Coarse clocks.
    cache.LoadForeignEntries();
  }

  uint64_t SumFileSizes(const std::string& extension = ".cache-data") const {
    uint64_t total_size = 0;
    for (const auto& entry : fs::directory_iterator(options_.directory))
      total_size += entry.path().extension() == extension ? entry.file_size() : 0;
    return total_size;
  }

  const TemporaryDirectory directory_;
  DiskCacheOptions options_{.directory = directory_.GetPath("cache"),
                            .max_bytes = 2 * kMiB,
                            .lock_timeout = {},
                            .is_shared = true};
};

TEST_F(SharedDiskCacheTest, StoresAnEntryOnceForAllProcesses) {
  const auto caches = OpenCaches(20);
  for (const auto& cache : caches) PutRange(*cache, 10, 60);
  EXPECT_EQ(SumFileSizes(), 50 * MakeContent(10).size());
  PutRange(*caches[1], 60, 61);
  LoadForeignEntries(*caches[2]);
  EXPECT_EQ(caches[2]->Get(MakeHash(60)), MakeContent(60));
  EXPECT_EQ(caches[2]->GetStatistics().foreign_bytes, SumFileSizes());
}

TEST_F(SharedDiskCacheTest, AllProcessesStayWithinOneLimitAndEvictTheOldestEntries) {
  const auto caches = OpenCaches(20);
  std::mt19937_64 random(1);
  for (uint64_t number = 0; number < 2000; ++number) {
    PutRange(*caches[random() % caches.size()], number, number + 1);
    ASSERT_LE(SumFileSizes() + SumFileSizes(".cache-index"), options_.max_bytes);
  }
  for (const auto& cache : caches) {
    ASSERT_OK(cache->DropRemovedEntries());
    EXPECT_EQ(cache->GetStatistics().removed_bytes, 0);
    EXPECT_FALSE(cache->Contains(MakeHash(1700)));
    for (uint64_t number = 1940; number < 2000; ++number)
      ASSERT_TRUE(cache->Contains(MakeHash(number)));
  }
}

TEST_F(SharedDiskCacheTest, LargestLimitOfTheRunningProcessesApplies) {
  auto large_cache = OpenCache();
  PutRange(*large_cache, 0, 100);
  options_.max_bytes /= 8;
  const auto caches = OpenCaches(2);
  PutRange(*caches[0], 100, 150);
  ASSERT_OK(caches[1]->DropRemovedEntries());
  EXPECT_EQ(OpenCache()->GetStatistics().entry_count, 150);
  large_cache.reset();
  OpenCache();
  EXPECT_LE(SumFileSizes(), options_.max_bytes);
}

TEST_F(SharedDiskCacheTest, LimitOfARestartingProcessAppliesForTheGracePeriod) {
  for (const bool is_restart : {false, true}) {
    ManualClock clock;
    fs::remove_all(options_.directory);
    options_.limit_grace_period = std::chrono::milliseconds(60);
    DiskCacheOptions small_options = options_;
    small_options.max_bytes /= 8;
    small_options.is_restart = is_restart;
    small_options.min_free_bytes = 0;  // Each MiB of writes then checks the limit.
    auto large_cache = OpenCache();
    PutRange(*large_cache, 0, 100);
    if (is_restart) large_cache.reset();
    const auto small_cache = DiskCache::Open(small_options).value();
    clock.Advance(std::chrono::milliseconds(is_restart ? 0 : 100));
    ASSERT_OK(small_cache->DropRemovedEntries());
    large_cache.reset();
    clock.Advance(std::chrono::milliseconds(30));
    ASSERT_OK(small_cache->DropRemovedEntries());
    EXPECT_EQ(small_cache->GetStatistics().entry_count, 100);
    PutRange(*small_cache, 100, 220);
    EXPECT_GE(small_cache->GetStatistics().entry_count, 80);
    clock.Advance(std::chrono::milliseconds(31));
    PutRange(*small_cache, 220, 340);
    EXPECT_LE(SumFileSizes(), small_options.max_bytes) << is_restart;
  }
}

TEST_F(SharedDiskCacheTest, FilesOfASegmentThatWasCreatedTwiceAreNeverPaired) {
  for (const char* suffix : {".cache-index", ".cache-data"}) {
    fs::remove_all(options_.directory);
    PutRange(*OpenCache(), 0, 3);
    const auto caches = OpenCaches(2);
    // As in an eviction that has stalled between the two files.
    fs::remove(options_.directory + "/0000000001" + suffix);
    PutRange(*OpenCache(), 3, 10);
    LoadForeignEntries(*caches[0]);
    const auto late_cache = OpenCache();
    for (DiskCache* cache : {caches[0].get(), caches[1].get(), late_cache.get()}) {
      for (uint64_t number = 0; number < 10; ++number) cache->Get(MakeHash(number));
      EXPECT_EQ(cache->GetStatistics().corrupt_entry_count, 0) << suffix;
    }
  }
}

TEST_F(SharedDiskCacheTest, ProcessThatWasIdleWritesBehindTheNewestEntries) {
  const auto caches = OpenCaches(2);
  PutRange(*caches[0], 0, 1);
  PutRange(*caches[1], 1, 150);
  PutRange(*caches[0], 150, 151);
  PutRange(*caches[1], 151, 280);
  EXPECT_FALSE(caches[1]->Contains(MakeHash(0)));
  EXPECT_EQ(caches[1]->Get(MakeHash(150)), MakeContent(150));
}

TEST_F(SharedDiskCacheTest, ShortProcessesContinueOneSegment) {
  for (uint64_t number = 0; number < 10; ++number) PutRange(*OpenCache(), number, number + 1);
  EXPECT_EQ(std::distance(fs::directory_iterator(options_.directory), {}), 3);
  EXPECT_EQ(OpenCache()->GetStatistics().entry_count, 10);
}

TEST_F(SharedDiskCacheTest, ReplacesTheCorruptCopyOfAnotherProcess) {
  const auto caches = OpenCaches(2);
  PutRange(*caches[0], 0, 1);
  PutRange(*caches[1], 1, 2);
  std::fstream(options_.directory + "/0000000002.cache-data") << "corrupt";
  PutRange(*caches[0], 1, 2);
  LoadForeignEntries(*caches[1]);
  for (DiskCache* cache : {caches[0].get(), caches[1].get()})
    EXPECT_EQ(cache->Get(MakeHash(1)), MakeContent(1));
  EXPECT_EQ(OpenCache()->Get(MakeHash(1)), MakeContent(1));
}

TEST_F(SharedDiskCacheTest, CheckFindsWhatTheChangeTableHasLost) {
  const auto caches = OpenCaches(2);
  PutRange(*caches[0], 0, 1);
  LoadForeignEntries(*caches[1]);
  PutRange(*caches[0], 1, 30);
  std::ofstream(options_.directory + "/cache.lock") << std::string(100, 'x');
  ASSERT_OK(caches[1]->DropRemovedEntries());
  EXPECT_EQ(caches[1]->GetStatistics().entry_count, 30);
}

TEST_F(SharedDiskCacheTest, ProcessesShareADirectoryAgainAfterItsRemoval) {
  const auto caches = OpenCaches(2);
  PutRange(*caches[0], 0, 30);
  PutRange(*caches[1], 30, 31);
  fs::remove_all(options_.directory);
  const auto late_cache = OpenCache();
  PutRange(*late_cache, 100, 130);
  for (const auto& cache : caches) ASSERT_OK(cache->DropRemovedEntries());
  PutRange(*caches[0], 0, 5);
  for (DiskCache* cache : {caches[1].get(), late_cache.get()}) {
    LoadForeignEntries(*cache);
    EXPECT_EQ(cache->GetStatistics().entry_count, 35);
  }
}

TEST_F(SharedDiskCacheTest, SmallIndexRemovesNoEntryOfOtherProcesses) {
  const auto large_cache = OpenCache();
  PutRange(*large_cache, 0, 100);
  options_.max_entries = 32;
  const auto small_cache = OpenCache();
  PutRange(*small_cache, 100, 110);
  EXPECT_LE(small_cache->GetStatistics().entry_count, 32);
  ASSERT_OK(large_cache->DropRemovedEntries());
  EXPECT_EQ(large_cache->GetStatistics().entry_count, 110);
}

TEST_F(SharedDiskCacheTest, OpensWhatACrashLeavesAndExcludesAnUnsharedProcess) {
  PutRange(*OpenCache(), 0, 50);
  fs::remove(options_.directory + "/0000000001.cache-index");
  fs::remove(options_.directory + "/0000000002.cache-data");
  auto cache = OpenCache();
  EXPECT_EQ(cache->GetStatistics().entry_count, 24);
  PutRange(*cache, 100, 400);
  EXPECT_FALSE(fs::exists(options_.directory + "/0000000001.cache-data"));
  options_.is_shared = false;
  EXPECT_THAT(DiskCache::Open(options_), HasError(StatusCode::kFailedPrecondition, "in use"));
  cache.reset();
  EXPECT_EQ(OpenCache()->Get(MakeHash(399)), MakeContent(399));
}

TEST_F(SharedDiskCacheTest, ConcurrentProcessesCorruptNothing) {
  const auto caches = OpenCaches(4);
  EXPECT_OK(RunInParallel(4000, 8, [&](size_t index) {
    DiskCache& cache = *caches[index % caches.size()];
    const uint64_t number = MixBits(index) % 400;
    if (index % 101 == 0) ZENITH_RETURN_IF_ERROR(cache.DropRemovedEntries());
    if (index % 103 == 0) ZENITH_RETURN_IF_ERROR(DiskCache::Open(options_).status());
    cache.Renew(MakeHash(number));
    return cache.Get(MakeHash(number)) ? OkStatus()
                                       : cache.Put(MakeHash(number), MakeContent(number));
  }));
  for (const auto& cache : caches) {
    ASSERT_OK(cache->DropRemovedEntries());
    EXPECT_EQ(cache->GetStatistics().corrupt_entry_count, 0);
  }
  EXPECT_LE(SumFileSizes(), options_.max_bytes);
}

}  // namespace
}  // namespace zenith
