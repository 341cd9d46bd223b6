#include "worker/content/worker_cache.h"

#include <filesystem>

#include "base/testing/status_matchers.h"
#include "base/testing/temporary_directory.h"
#include "base/text.h"

namespace zenith {
namespace {

// Opens the subdirectory `name` as version 0.4.0 does.
StatusOr<std::unique_ptr<DiskCache>> OpenUnsharedCache(const std::string& path, const char* name) {
  return DiskCache::Open({.directory = path + "/" + name, .max_bytes = kMiB});
}

TEST(WorkerCacheTest, ReadsTheEntriesOfAnOlderVersionThatStillRuns) {
  const TemporaryDirectory directory;
  const std::string path = directory.GetPath("cache");
  ASSERT_OK_AND_ASSIGN(auto first, OpenUnsharedCache(path, "data-0"));
  ASSERT_OK(first->Put(ComputeHash("first"), "first"));

  ASSERT_OK_AND_ASSIGN(auto second, OpenWorkerCache(path, kMiB));
  EXPECT_TRUE(second->Contains(ComputeHash("first")));
  EXPECT_EQ(second->ReadRange(ComputeHash("first"), 1, 2), "ir");
  EXPECT_EQ(second->Get(ComputeHash("first")), "first");
  ASSERT_OK(second->Put(ComputeHash("second"), "second"));
  EXPECT_EQ(second->GetStatistics().entry_count, 2);
  EXPECT_EQ(first->Get(ComputeHash("first")), "first");

  first.reset();
  second.reset();
  ASSERT_OK_AND_ASSIGN(const auto third, OpenWorkerCache(path, kMiB));
  EXPECT_EQ(third->GetStatistics().entry_count, 1);
  EXPECT_EQ(third->Get(ComputeHash("second")), "second");
}

// Writes 2 MiB, and returns the hash of the last entry.
Hash FillCache(DiskCache& cache, char filler) {
  Hash hash;
  for (int index = 0; index < 128; ++index) {
    const std::string bytes = std::to_string(index) + std::string(16 * kKiB, filler);
    hash = ComputeHash(bytes);
    EXPECT_OK(cache.Put(hash, bytes));
  }
  return hash;
}

uint64_t SumFileSizes(const std::string& directory) {
  uint64_t byte_count = 0;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(directory))
    byte_count += entry.is_regular_file() ? entry.file_size() : 0;
  return byte_count;
}

TEST(WorkerCacheTest, NewEntriesEvictThoseOfAnOlderVersionOnceItHasEnded) {
  const TemporaryDirectory directory;
  const std::string path = directory.GetPath("cache");
  ASSERT_OK_AND_ASSIGN(auto second, OpenUnsharedCache(path, "data-1"));
  const Hash hash = FillCache(*second, 'a');
  ASSERT_OK_AND_ASSIGN(const auto third, OpenWorkerCache(path, kMiB));
  FillCache(*third, 'b');
  const uint64_t second_bytes = SumFileSizes(path + "/data-1");
  EXPECT_GT(second_bytes, kMiB / 2);

  second.reset();
  EXPECT_TRUE(third->Get(hash));
  EXPECT_EQ(SumFileSizes(path + "/data-1"), second_bytes);
  ASSERT_OK(third->Put(ComputeHash("small"), "small"));
  EXPECT_GT(SumFileSizes(path + "/data-1"), kMiB / 2);
  FillCache(*third, 'c');
  EXPECT_LE(SumFileSizes(path), kMiB);
}

}  // namespace
}  // namespace zenith
