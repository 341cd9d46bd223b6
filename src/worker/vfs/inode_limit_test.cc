#include "worker/vfs/inode_limit.h"

#include <gtest/gtest.h>

namespace zenith {
namespace {

TEST(InodeLimitTest, GrowthCausesADropAtOnceAndInodesInUseOnlyPeriodically) {
  InodeLimit limit(1000);
  const MonotonicTime now = GetMonotonicTime();
  EXPECT_FALSE(limit.IsDropDue(1000, /*has_excess_trees=*/false, now));
  EXPECT_TRUE(limit.IsDropDue(1000, /*has_excess_trees=*/true, now));
  EXPECT_TRUE(limit.IsDropDue(1001, /*has_excess_trees=*/false, now));

  limit.RecordDrop(1100, now);
  EXPECT_FALSE(limit.IsDropDue(1300, /*has_excess_trees=*/true, now));
  EXPECT_TRUE(limit.IsDropDue(1400, /*has_excess_trees=*/false, now));
  EXPECT_TRUE(limit.IsDropDue(1100, /*has_excess_trees=*/false, now + std::chrono::minutes(1)));

  EXPECT_FALSE(limit.IsDropDue(10, /*has_excess_trees=*/false, now));
  EXPECT_FALSE(limit.IsDropDue(1000, /*has_excess_trees=*/false, now));
  EXPECT_TRUE(limit.IsDropDue(1001, /*has_excess_trees=*/false, now));
}

}  // namespace
}  // namespace zenith
