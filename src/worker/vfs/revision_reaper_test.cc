#include <gtest/gtest.h>

#include "worker/vfs/inode_limit.h"

namespace zenith {
namespace {

TEST(RevisionReaperTest, LookupsAloneCauseNoDrop) {
  constexpr uint64_t kCount = RevisionReaper::kRetainedTreeCount;
  RevisionReaper reaper(/*adopted_number=*/100);
  EXPECT_FALSE(reaper.HasExcessTrees(1000));
  for (const uint64_t adopted_number : {uint64_t{100}, 100 + kCount}) {
    for (uint64_t number = 1; number <= 100; ++number) reaper.RecordUse(number);
    EXPECT_FALSE(reaper.HasExcessTrees(adopted_number + kCount - 1));
    EXPECT_TRUE(reaper.HasExcessTrees(adopted_number + kCount));
    reaper.RecordDrop(adopted_number + kCount);
  }
}

}  // namespace
}  // namespace zenith
