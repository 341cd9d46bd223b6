#include "worker/vfs/walk/link_order.h"

#include <gmock/gmock.h>

namespace zenith {
namespace {

using testing::ElementsAre;

std::vector<int> GetStages(const std::vector<ChangedLink>& links) {
  return AssignLinkStages(links, "/sw");
}

TEST(LinkOrderTest, IndependentLinksShareTheFirstStage) {
  EXPECT_THAT(GetStages({{"a/current", "v1"}, {"b/current", "v1"}, {"a/v10", "x"}}),
              ElementsAre(0, 0, 0));
}

TEST(LinkOrderTest, ChainIsOrderedFromItsFirstLink) {
  EXPECT_THAT(
      GetStages({{"lib/z.so.1", "z.so.1.2"}, {"lib/z.so", "z.so.1"}, {"bin/z", "../lib/z.so"}}),
      ElementsAre(2, 1, 0));
}

TEST(LinkOrderTest, LinkFollowsThoseWhoseTargetItIsInsideOrPartOf) {
  EXPECT_THAT(GetStages({{"current", "/sw/v1"}, {"v1/lib/z.so", "/usr/lib/z.so"}}),
              ElementsAre(0, 1));
  EXPECT_THAT(GetStages({{"python", "current/bin/python"}, {"current", "v1"}}), ElementsAre(0, 1));
}

TEST(LinkOrderTest, CycleIsCapped) {
  EXPECT_THAT(GetStages({{"a", "b"}, {"b", "a"}}), ElementsAre(kMaxLinkStage, kMaxLinkStage));
}

}  // namespace
}  // namespace zenith
