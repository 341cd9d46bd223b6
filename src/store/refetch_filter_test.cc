#include "store/refetch_filter.h"

#include "base/testing/faulty_file_system.h"
#include "base/testing/status_matchers.h"
#include "base/text.h"
#include "store/disk_cache.h"

namespace zenith {
namespace {

constexpr uint64_t kEntryBytes = 10'000;
constexpr uint64_t kCapacityCount = 400;

class RefetchFilterTest : public testing::Test {
 protected:
  // Reads the entries [begin, end), stores those that miss, and returns the number of hits.
  uint64_t ReadEntries(uint64_t begin, uint64_t end, bool is_optional = true) {
    uint64_t hit_count = 0;
    for (uint64_t number = begin; number < end; ++number) {
      const std::string bytes = fmt::format("{:{}}", number, kEntryBytes);
      const CacheEntry entry = {ComputeHash(bytes), bytes, is_optional};
      if (cache_->Get(entry.hash)) {
        ++hit_count;
      } else {
        EXPECT_OK(cache_->PutAll({&entry, 1}, CacheWriteMode::kBuffered));
      }
    }
    return hit_count;
  }

  const TemporaryDirectory directory_;
  const std::unique_ptr<DiskCache> cache_ =
      DiskCache::Open({.directory = directory_.path(), .max_bytes = kCapacityCount * kEntryBytes})
          .value();
};

TEST_F(RefetchFilterTest, LoopOfThreeCapacitiesHitsInEveryLaterPass) {
  EXPECT_EQ(ReadEntries(0, 3 * kCapacityCount), 0);
  for (int pass = 0; pass < 6; ++pass)
    EXPECT_GT(ReadEntries(0, 3 * kCapacityCount), kCapacityCount / 2) << pass;
}

TEST_F(RefetchFilterTest, ReadsAloneEvictNoRecentEntry) {
  ReadEntries(0, 2 * kCapacityCount);
  const auto get_entry = [&](uint64_t number) {
    return cache_->Get(ComputeHash(fmt::format("{:{}}", number, kEntryBytes)));
  };
  const uint64_t unread_number = kCapacityCount * 7 / 4;
  for (uint64_t number = kCapacityCount; number < 2 * kCapacityCount; ++number) {
    if (number != unread_number) get_entry(number);
  }
  EXPECT_TRUE(get_entry(unread_number));
}

TEST_F(RefetchFilterTest, SmallEvictedSetIsStoredAgainAtOnce) {
  ReadEntries(0, 2 * kCapacityCount);
  EXPECT_EQ(ReadEntries(0, kCapacityCount / 5), 0);
  EXPECT_EQ(ReadEntries(0, kCapacityCount / 5), kCapacityCount / 5);
}

TEST_F(RefetchFilterTest, LargeEvictedSetReplacesUnusedEntries) {
  ReadEntries(0, 2 * kCapacityCount);
  for (int pass = 0; pass < 2; ++pass) ReadEntries(0, kCapacityCount / 2);
  EXPECT_EQ(ReadEntries(0, kCapacityCount / 2), kCapacityCount / 2);
}

TEST_F(RefetchFilterTest, NewAndRequiredEntriesAreAlwaysStored) {
  for (int pass = 0; pass < 2; ++pass) ReadEntries(0, 3 * kCapacityCount);
  ReadEntries(kCapacityCount, kCapacityCount * 3 / 2, /*is_optional=*/false);
  EXPECT_EQ(ReadEntries(kCapacityCount, kCapacityCount * 3 / 2), kCapacityCount / 2);
  ReadEntries(4 * kCapacityCount, kCapacityCount * 9 / 2);
  EXPECT_EQ(ReadEntries(4 * kCapacityCount, kCapacityCount * 9 / 2), kCapacityCount / 2);
}

}  // namespace
}  // namespace zenith
