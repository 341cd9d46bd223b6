#include "worker/preload/watch_table.h"

#include <gtest/gtest.h>

namespace zenith {
namespace {

constexpr int kMaxWatchCount = 64;
constexpr int kFilesPerDirectory = 10;

class WatchTableTest : public testing::Test {
 protected:
  // Returns the number of directories that were forgotten before a job had entered them.
  int AddDirectory(int watch_id, int file_count = kFilesPerDirectory) {
    for (int index = 0; index < file_count; ++index)
      table_.AddItem(watch_id, std::to_string(index), {directory_});
    return static_cast<int>(std::ranges::count(table_.EnforceLimits(), directory_,
                                               &WatchTable::Eviction::unentered_directory));
  }

  bool ReadFile(int watch_id, int index) {
    const bool is_known = table_.UseItem(watch_id, std::to_string(index)) != nullptr;
    table_.RemoveItem(watch_id, std::to_string(index));
    return is_known;
  }

  const std::shared_ptr<const WatchTable::Directory> directory_ =
      std::make_shared<WatchTable::Directory>();
  WatchTable table_{kMaxWatchCount, size_t{kMaxWatchCount} * kFilesPerDirectory};
};

TEST_F(WatchTableTest, ADirectoryWaitsForItsJobHoweverManyOthersThatJobPasses) {
  AddDirectory(0);
  for (int watch_id = 1; watch_id < 100 * kMaxWatchCount; ++watch_id) {
    ASSERT_EQ(AddDirectory(watch_id), 0);
    for (int index = 0; index < kFilesPerDirectory / 2; ++index)
      ASSERT_TRUE(ReadFile(watch_id, index));
  }
  EXPECT_TRUE(ReadFile(0, 3));
  EXPECT_FALSE(ReadFile(0, 3));
  EXPECT_FALSE(ReadFile(1, kFilesPerDirectory - 1));
}

TEST_F(WatchTableTest, ALongerLookaheadIsReportedAndSparesTheJobsDirectory) {
  int lost_count = AddDirectory(0);
  ASSERT_TRUE(ReadFile(0, 0));
  for (int watch_id = 1; watch_id < kMaxWatchCount + 5; ++watch_id)
    lost_count += AddDirectory(watch_id);
  EXPECT_EQ(lost_count, 5);
  EXPECT_TRUE(ReadFile(0, 1));
  EXPECT_FALSE(ReadFile(5, 0));
  EXPECT_TRUE(ReadFile(6, 0));
}

TEST_F(WatchTableTest, TheLimitOnFilesHoldsForFewLargeDirectories) {
  constexpr int kFileCount = kMaxWatchCount * kFilesPerDirectory * 2 / 3;
  EXPECT_EQ(AddDirectory(0, kFileCount), 0);
  EXPECT_EQ(AddDirectory(1, kFileCount), 1);
  EXPECT_FALSE(ReadFile(0, 0));
  EXPECT_TRUE(ReadFile(1, kFileCount - 1));
}

}  // namespace
}  // namespace zenith
