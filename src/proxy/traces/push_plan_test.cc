#include "proxy/traces/push_plan.h"

#include <gmock/gmock.h>

namespace zenith {
namespace {

using testing::ElementsAre;

class PushPlanTest : public testing::Test {
 protected:
  PushPlan MakePlan(bool is_dense_pack_cached) const {
    const auto estimate_fetch_bytes = [&](const ObjectPart& part) {
      return is_dense_pack_cached && part == dense_ ? 0 : part.CountBytes();
    };
    return MakePushPlan(bundle_, SiteShard(), estimate_fetch_bytes);
  }

  const ObjectPart catalog_{MakeObjectRef("catalog")};
  const ObjectPart sparse_{MakeObjectRef("sparse"), {{1, 2}}};
  const ObjectPart sparse_pack_{sparse_.object, {{0, 6}}};
  const ObjectPart dense_{MakeObjectRef("dense"), {{0, 5}}};
  const ObjectPart nearby_{MakeObjectRef("nearby"), {{0, 6}}};
  TraceBundle bundle_{.catalogs = {catalog_.object},
                      .packs = {sparse_.object, dense_.object, nearby_.object},
                      .pack_ranges = {sparse_.ranges, {}},
                      .is_predicted = true};
};

TEST_F(PushPlanTest, OnlyAMostlyNewReleaseNeedsTheRestOfItsPacksAndTheNearbyOnes) {
  const PushPlan plan = MakePlan(/*is_dense_pack_cached=*/false);
  EXPECT_THAT(plan.traced_parts, ElementsAre(catalog_, sparse_, dense_));
  EXPECT_THAT(plan.guesses, ElementsAre(ObjectPart{sparse_.object, {{0, 1}, {3, 3}}}, nearby_));
  EXPECT_TRUE(plan.needs_guesses);
  EXPECT_FALSE(MakePlan(/*is_dense_pack_cached=*/true).needs_guesses);
}

TEST_F(PushPlanTest, ObservedTracesHaveNoGuesses) {
  bundle_.is_predicted = false;
  EXPECT_THAT(MakePlan(/*is_dense_pack_cached=*/false).guesses, testing::IsEmpty());
}

TEST_F(PushPlanTest, ABundleWithoutRangesNamesWholePacks) {
  bundle_.pack_ranges.clear();
  EXPECT_THAT(MakePlan(/*is_dense_pack_cached=*/true).traced_parts,
              ElementsAre(catalog_, sparse_pack_, dense_, nearby_));
}

}  // namespace
}  // namespace zenith
