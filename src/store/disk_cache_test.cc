#include "store/disk_cache.h"

#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <random>

#include "base/testing/faulty_file_system.h"
#include "base/testing/status_matchers.h"
#include "base/text.h"
#include "base/thread_pool.h"

namespace zenith {
namespace {

namespace fs = std::filesystem;

std::string MakeContent(uint64_t number) {
  return std::to_string(number) + std::string(10'000, static_cast<char>(number));
}

Hash MakeHash(uint64_t number) { return ComputeHash(MakeContent(number)); }

class DiskCacheTest : public testing::Test {
 protected:
  void SetUp() override { Reopen(); }

  void Reopen() {
    cache_.reset();
    ASSERT_OK_AND_ASSIGN(cache_, DiskCache::Open(options_));
  }

  void PutRange(uint64_t begin, uint64_t end) {
    for (uint64_t number = begin; number < end; ++number) {
      ASSERT_OK(cache_->Put(MakeHash(number), MakeContent(number)));
    }
  }

  std::vector<fs::path> ListFiles() const {
    return {fs::directory_iterator(options_.directory), fs::directory_iterator()};
  }

  uint64_t SumFileSizes() const {
    uint64_t total_size = 0;
    for (const fs::path& path : ListFiles()) total_size += fs::file_size(path);
    return total_size;
  }

  static void OverwriteByte(const fs::path& path, uint64_t offset) {
    std::fstream(path, std::ios::in | std::ios::out).seekp(static_cast<int64_t>(offset)).put('!');
  }

  const TemporaryDirectory directory_;
  FaultyFileSystem file_system_;
  DiskCacheOptions options_{.directory = directory_.GetPath("cache"),
                            .max_bytes = 2 * kMiB,
                            .lock_timeout = std::chrono::milliseconds(20),
                            .file_system = &file_system_};
  std::unique_ptr<DiskCache> cache_;
};

TEST_F(DiskCacheTest, SyncedEntriesSurviveAPowerLoss) {
  PutRange(1, 4);
  ASSERT_OK(cache_->SyncNewestEntries());
  cache_.reset();
  file_system_.SimulatePowerLoss();
  Reopen();
  for (const uint64_t number : {1, 2, 3})
    EXPECT_EQ(cache_->Get(MakeHash(number)), MakeContent(number));
}

TEST_F(DiskCacheTest, SyncAllEntriesMakesEveryEntryDurable) {
  PutRange(1, 200);
  ASSERT_OK(cache_->SyncAllEntries());
  const uint64_t entry_count = cache_->GetStatistics().entry_count;
  cache_.reset();
  file_system_.SimulatePowerLoss();
  Reopen();
  EXPECT_EQ(cache_->GetStatistics().entry_count, entry_count);
}

TEST_F(DiskCacheTest, EraseOverwritesEveryCopyAndNoOtherEntry) {
  PutRange(1, 4);
  Reopen();
  PutRange(2, 3);  // An entry that this process has not verified is stored again.
  ASSERT_OK(
      cache_->EraseIf([&](HashPrefix prefix) { return prefix == GetHashPrefix(MakeHash(2)); }));
  EXPECT_FALSE(cache_->Contains(MakeHash(2)));
  for (const fs::path& path : ListFiles()) {
    EXPECT_EQ(ReadFile(GetRealFileSystem(), path, kMiB)->find(MakeContent(2)), std::string::npos);
  }
  Reopen();
  EXPECT_EQ(cache_->GetStatistics().entry_count, 2);
  EXPECT_EQ(cache_->Get(MakeHash(1)), MakeContent(1));
  EXPECT_EQ(cache_->Get(MakeHash(3)), MakeContent(3));
}

TEST_F(DiskCacheTest, EraseFailsUntilTheFilesOfAnEvictedSegmentAreRemoved) {
  file_system_.SetFaultHook([](std::string_view operation, const std::string& /*path*/) {
    return operation == "remove" ? PermissionDeniedError("read-only file system") : OkStatus();
  });
  PutRange(0, 250);
  ASSERT_FALSE(cache_->Contains(MakeHash(1)));
  const auto is_purged = [&](HashPrefix prefix) { return prefix == GetHashPrefix(MakeHash(1)); };
  EXPECT_FALSE(cache_->EraseIf(is_purged).ok());
  file_system_.SetFaultHook(nullptr);
  ASSERT_OK(cache_->EraseIf(is_purged));
  EXPECT_FALSE(IsEntryOnDisk(file_system_, options_.directory, MakeHash(1)));
  EXPECT_TRUE(cache_->Contains(MakeHash(249)));
}

TEST_F(DiskCacheTest, AReadThatOverlapsAnErasureDoesNotStoreItsEntryAgain) {
  // The verification of an entry follows its read, and precedes its copy.
  static std::function<void()> on_verification;
  options_.is_intact = [](const Hash& /*key*/, std::string_view /*bytes*/) {
    on_verification();
    return true;
  };
  on_verification = [&] { EXPECT_OK(cache_->EraseIf([](HashPrefix) { return true; })); };
  for (const bool is_renewal : {false, true}) {
    cache_.reset();
    fs::remove_all(options_.directory);
    Reopen();
    PutRange(0, is_renewal ? 130 : 190);
    ASSERT_TRUE(cache_->Contains(MakeHash(1)));
    is_renewal ? cache_->Renew(MakeHash(1)) : cache_->Get(MakeHash(1)).value_or("").size();
    EXPECT_FALSE(IsEntryOnDisk(file_system_, options_.directory, MakeHash(1)));
  }
}

TEST_F(DiskCacheTest, OffersOnlyResidentPagesForSendfile) {
  options_.checks_residency = true;
  Reopen();
  const std::string bytes = std::string(64 * kKiB, 'x');
  const Hash hash = ComputeHash(bytes);
  ASSERT_OK(cache_->Put(hash, bytes));
  const std::optional<CacheExtent> extent = cache_->FindVerified(hash);
  ASSERT_TRUE(extent);
  // A hole has no pages on any file system. The file keeps its size and modification time.
  struct stat attributes {};
  ASSERT_EQ(fstat(extent->descriptor, &attributes), 0);
  ASSERT_EQ(ftruncate(extent->descriptor, 0), 0);
  ASSERT_EQ(ftruncate(extent->descriptor, attributes.st_size), 0);
  const std::array<timespec, 2> times = {attributes.st_atim, attributes.st_mtim};
  ASSERT_EQ(futimens(extent->descriptor, times.data()), 0);
  EXPECT_FALSE(cache_->FindVerified(hash));
  ASSERT_OK(cache_->Put(hash, bytes));
  EXPECT_EQ(cache_->Get(hash), bytes);
}

TEST_F(DiskCacheTest, ChecksTheResidencyOfOnlyTheRangeThatIsSent) {
  options_.checks_residency = true;
  options_.max_bytes = 256 * kMiB;
  Reopen();
  const std::string bytes = std::string(8 * kMiB, 'x');
  const Hash hash = ComputeHash(bytes);
  ASSERT_OK(cache_->Put(hash, bytes));
  const int descriptor = cache_->FindVerified(hash).value().descriptor;
  struct stat attributes {};
  ASSERT_EQ(fstat(descriptor, &attributes), 0);
  ASSERT_EQ(ftruncate(descriptor, 4 * kMiB), 0);
  ASSERT_EQ(ftruncate(descriptor, attributes.st_size), 0);
  const std::array<timespec, 2> times = {attributes.st_atim, attributes.st_mtim};
  ASSERT_EQ(futimens(descriptor, times.data()), 0);
  EXPECT_TRUE(cache_->FindVerifiedForRange(hash, kKiB, 64 * kKiB));
  EXPECT_FALSE(cache_->FindVerifiedForRange(hash, 7 * kMiB, UINT64_MAX));
}

TEST_F(DiskCacheTest, ErasesDataWhoseRecordWasLost) {
  const auto lose_last_record = [&] {
    cache_.reset();
    for (const fs::path& path : ListFiles()) {
      if (path.extension() == ".cache-index") fs::resize_file(path, fs::file_size(path) - 24);
    }
    Reopen();
  };
  PutRange(1, 3);
  lose_last_record();
  PutRange(3, 5);
  lose_last_record();
  ASSERT_OK(cache_->EraseIf([](HashPrefix) { return false; }));
  for (const int index : {1, 2, 3, 4}) {
    const bool is_stored = std::ranges::any_of(ListFiles(), [&](const fs::path& path) {
      return ReadFile(GetRealFileSystem(), path, kMiB)->find(MakeContent(index)) !=
             std::string::npos;
    });
    EXPECT_EQ(is_stored, index % 2 == 1) << index;
    EXPECT_EQ(cache_->Get(MakeHash(index)).has_value(), is_stored) << index;
  }
}

TEST_F(DiskCacheTest, EntriesSurviveARestartButNeedVerificationBeforeSendfile) {
  PutRange(0, 50);
  EXPECT_TRUE(cache_->FindVerified(MakeHash(7)));
  Reopen();
  EXPECT_TRUE(cache_->Contains(MakeHash(7)));
  EXPECT_FALSE(cache_->FindVerified(MakeHash(7)));
  EXPECT_EQ(cache_->Get(MakeHash(7)), MakeContent(7));
  EXPECT_EQ(cache_->FindVerified(MakeHash(7))->size, MakeContent(7).size());
  EXPECT_EQ(cache_->ReadRange(MakeHash(42), 1, 2), "2*");
  EXPECT_FALSE(cache_->ReadRange(MakeHash(42), 10'000, 3));
  EXPECT_FALSE(cache_->Get(MakeHash(50)));
}

TEST_F(DiskCacheTest, DirectAndBufferedWritesShareSegments) {
  options_.max_bytes = 128 * kMiB;
  Reopen();
  std::vector<std::string> contents;
  for (uint64_t number = 0; number < 1000; ++number) contents.push_back(MakeContent(number));
  std::vector<CacheEntry> entries;
  for (const std::string& content : contents) entries.push_back({ComputeHash(content), content});
  ASSERT_OK(cache_->PutAll(std::span(entries).first(1), CacheWriteMode::kBuffered));
  ASSERT_OK(cache_->PutAll(std::span(entries).first(500), CacheWriteMode::kDirect));
  ASSERT_OK(cache_->PutAll(std::span(entries).first(503), CacheWriteMode::kBuffered));
  ASSERT_OK(cache_->PutAll(entries, CacheWriteMode::kDirect));
  const uint64_t used_bytes = cache_->GetStatistics().used_bytes;
  for (const CacheEntry& entry : entries) ASSERT_EQ(cache_->Get(entry.hash), entry.bytes);
  Reopen();
  for (const CacheEntry& entry : entries) ASSERT_EQ(cache_->Get(entry.hash), entry.bytes);
  EXPECT_EQ(cache_->GetStatistics().used_bytes, used_bytes);
  EXPECT_LT(SumFileSizes(), 10'100'000);
}

TEST_F(DiskCacheTest, DirectWriteAfterRemovalOfTheFilesStaysReadable) {
  PutRange(0, 1);
  for (const fs::path& path : ListFiles()) fs::remove(path);
  const std::string content = MakeContent(1);
  ASSERT_OK(cache_->PutAll({{{MakeHash(1), content}}}, CacheWriteMode::kDirect));
  EXPECT_EQ(cache_->Get(MakeHash(1)), content);
}

TEST_F(DiskCacheTest, BoundsTheBytesThatAreNotOnTheDisk) {
  options_.max_bytes = 16 * kMiB;
  uint64_t number = 0;
  for (const uint64_t max_dirty_count : {5, 250}) {  // Less than a segment, and several segments.
    options_.max_dirty_bytes = max_dirty_count * 10'010;
    Reopen();
    std::map<std::string, uint64_t> dirty_counts;
    file_system_.SetFaultHook([&](std::string_view operation, const std::string& path) {
      if (operation == "write" && path.ends_with("-data")) ++dirty_counts[path];
      if (operation == "sync") dirty_counts.erase(path);
      return OkStatus();
    });
    uint64_t peak_count = 0;
    for (const uint64_t end = number + 600; number < end; ++number) {
      PutRange(number, number + 1);
      uint64_t total_count = 0;
      for (const auto& [path, count] : dirty_counts) total_count += count;
      peak_count = std::max(peak_count, total_count);
    }
    file_system_.SetFaultHook(nullptr);
    EXPECT_EQ(peak_count, max_dirty_count);
  }
}

TEST_F(DiskCacheTest, DropsOnlyTheSegmentsWhoseFilesAreIncomplete) {
  PutRange(0, 50);  // 13 entries in each segment.
  fs::remove(options_.directory + "/0000000001.cache-index");
  fs::resize_file(options_.directory + "/0000000002.cache-data", 0);
  fs::remove(options_.directory + "/0000000004.cache-data");
  ASSERT_OK(cache_->DropRemovedEntries());
  EXPECT_EQ(cache_->GetStatistics().entry_count, 13);
  EXPECT_EQ(ListFiles().size(), 3);
  PutRange(0, 50);
  Reopen();
  EXPECT_EQ(cache_->GetStatistics().entry_count, 50);
}

TEST_F(DiskCacheTest, WritesToAnEmptiedDirectoryOnlyWithANewLock) {
  options_.file_system = &GetRealFileSystem();  // `file_system_` keeps a hard link to each file.
  Reopen();
  PutRange(0, 1);
  fs::remove_all(options_.directory);
  ASSERT_OK_AND_ASSIGN(auto other_cache, DiskCache::Open(options_));
  ASSERT_OK(other_cache->Put(MakeHash(2), MakeContent(2)));
  ASSERT_OK(cache_->DropRemovedEntries());
  EXPECT_FALSE(cache_->Contains(MakeHash(0)));
  EXPECT_THAT(cache_->Put(MakeHash(1), MakeContent(1)),
              HasError(StatusCode::kFailedPrecondition, "in use"));
  other_cache.reset();
  PutRange(0, 2);
  EXPECT_THAT(DiskCache::Open(options_), HasError(StatusCode::kFailedPrecondition, "in use"));
  Reopen();
  EXPECT_EQ(cache_->GetStatistics().entry_count, 3);
}

TEST_F(DiskCacheTest, NoticesModificationWhileOpen) {
  PutRange(0, 2);
  const fs::path path = options_.directory + "/0000000001.cache-data";
  OverwriteByte(path, 5);
  fs::last_write_time(path, fs::last_write_time(path) + std::chrono::seconds(1));  // Coarse clocks.
  EXPECT_FALSE(cache_->FindVerified(MakeHash(0)));
  EXPECT_FALSE(cache_->Get(MakeHash(0)));
  EXPECT_EQ(cache_->Get(MakeHash(1)), MakeContent(1));
  EXPECT_EQ(cache_->GetStatistics().corrupt_entry_count, 1);
  PutRange(0, 1);
  Reopen();
  EXPECT_EQ(cache_->Get(MakeHash(0)), MakeContent(0));
}

TEST_F(DiskCacheTest, RandomCorruptionCausesOnlyMisses) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 40; ++round) {
    for (uint64_t number = 0; number < 100; ++number) {
      if (!cache_->Get(MakeHash(number))) PutRange(number, number + 1);
      ASSERT_EQ(cache_->Get(MakeHash(number)), MakeContent(number));
    }
    cache_.reset();
    for (const fs::path& path : ListFiles()) {
      const uint64_t offset = random() % (fs::file_size(path) + 1);
      const uint64_t action = random() % 8;
      if (action == 0) fs::remove(path);
      if (action == 1) fs::resize_file(path, offset);
      if (action == 2) OverwriteByte(path, offset);
    }
    Reopen();
  }
}

TEST_F(DiskCacheTest, StaysWithinItsQuotaAndKeepsWhatIsRead) {
  for (uint64_t number = 0; number < 1000; number += 10) {
    PutRange(number, number + 10);
    ASSERT_TRUE(cache_->Get(MakeHash(0)));
    ASSERT_LE(SumFileSizes(), options_.max_bytes);
  }
  EXPECT_FALSE(cache_->Contains(MakeHash(1)));
  EXPECT_GT(SumFileSizes(), options_.max_bytes * 3 / 4);
  options_.max_bytes /= 4;
  Reopen();
  EXPECT_LE(SumFileSizes(), options_.max_bytes);
  EXPECT_TRUE(cache_->Get(MakeHash(999)));
}

TEST_F(DiskCacheTest, BoundsTheEntryCount) {
  options_.max_entries = 32;
  Reopen();
  PutRange(0, 100);
  EXPECT_THAT(cache_->GetStatistics().entry_count,
              testing::AllOf(testing::Le(32), testing::Ge(24)));
}

TEST_F(DiskCacheTest, KeepsUsedEntriesAtTheLimitOfTheEntryCount) {
  options_.max_bytes = 1024 * kMiB;
  options_.max_entries = 128;
  for (const bool is_shared : {false, true}) {
    options_.directory += "-next";
    options_.is_shared = is_shared;
    Reopen();
    PutRange(0, 3);
    for (uint64_t number = 8; number < 512; number += 8) {
      PutRange(number, number + 8);
      ASSERT_EQ(cache_->Get(MakeHash(0)), MakeContent(0));
      cache_->Renew(MakeHash(1));
    }
    EXPECT_TRUE(cache_->Contains(MakeHash(1)));
    EXPECT_FALSE(cache_->Contains(MakeHash(2)));
    EXPECT_EQ(cache_->GetStatistics().added_entry_count, 507);
  }
}

TEST_F(DiskCacheTest, FillsItsCapacityWithFewSegments) {
  options_.max_segment_count = 12;
  Reopen();
  PutRange(0, 180);
  EXPECT_EQ(cache_->GetStatistics().entry_count, 180);
  EXPECT_LE(ListFiles().size(), 2 * options_.max_segment_count + 1);
}

TEST_F(DiskCacheTest, EvictsTheSegmentsBeyondTheLimitOfTheirCount) {
  PutRange(0, 180);
  options_.max_segment_count = 12;
  ASSERT_GT(ListFiles().size(), 2 * options_.max_segment_count + 1);
  Reopen();
  EXPECT_EQ(ListFiles().size(), 2 * options_.max_segment_count + 1);
  EXPECT_TRUE(cache_->Contains(MakeHash(179)));
  PutRange(180, 400);
  EXPECT_LE(ListFiles().size(), 2 * options_.max_segment_count + 1);
}

TEST_F(DiskCacheTest, RefusesAnEntryLargerThanItselfWithoutEvicting) {
  PutRange(0, 10);
  const std::string content(options_.max_bytes, 'x');
  EXPECT_THAT(cache_->Put(ComputeHash(content), content),
              HasError(StatusCode::kResourceExhausted, options_.directory));
  EXPECT_EQ(cache_->GetStatistics().entry_count, 10);
}

TEST_F(DiskCacheTest, ShrinksWhenTheFilesystemIsFull) {
  PutRange(0, 150);
  file_system_.SetDiskSpace({.total_bytes = kGiB, .available_bytes = 0});
  Reopen();
  EXPECT_LT(SumFileSizes(), 800'000);
  EXPECT_TRUE(cache_->Get(MakeHash(149)));
}

TEST_F(DiskCacheTest, RecoversFromAFailureAtEveryStep) {
  for (uint64_t step = 0; step < 60; ++step) {
    file_system_.FailAfter(static_cast<int64_t>(step % 7), UnavailableError("injected"));
    const Status status = cache_->Put(MakeHash(step), MakeContent(step));
    file_system_.SetFaultHook(nullptr);
    EXPECT_EQ(cache_->Get(MakeHash(step)).has_value(), status.ok());
    PutRange(step, step + 1);
  }
  Reopen();
  for (uint64_t step = 0; step < 60; ++step) EXPECT_TRUE(cache_->Get(MakeHash(step))) << step;
}

TEST_F(DiskCacheTest, AnExtentStaysReadableAfterEviction) {
  PutRange(0, 2);
  const CacheExtent extent = cache_->FindVerified(MakeHash(1)).value();
  PutRange(2, 500);
  ASSERT_FALSE(cache_->Contains(MakeHash(1)));
  std::string bytes(extent.size, '\0');
  ASSERT_GT(pread(extent.descriptor, bytes.data(), bytes.size(), static_cast<off_t>(extent.offset)),
            0);
  EXPECT_EQ(bytes, MakeContent(1));
}

TEST_F(DiskCacheTest, RefusesASecondUser) {
  EXPECT_THAT(DiskCache::Open(options_), HasError(StatusCode::kFailedPrecondition, "in use"));
}

TEST_F(DiskCacheTest, ConcurrentUseWithEvictionCorruptsNothing) {
  EXPECT_OK(RunInParallel(5000, 8, [&](size_t index) {
    const uint64_t number = MixBits(index) % 300;
    cache_->FindVerified(MakeHash(number));
    if (cache_->Get(MakeHash(number))) return OkStatus();
    return cache_->Put(MakeHash(number), MakeContent(number));
  }));
  EXPECT_EQ(cache_->GetStatistics().corrupt_entry_count, 0);
  EXPECT_GT(cache_->GetStatistics().evicted_bytes, 0);
}

}  // namespace
}  // namespace zenith
