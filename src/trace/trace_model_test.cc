#include "trace/trace_model.h"

#include <gmock/gmock.h>

namespace zenith {
namespace {

constexpr uint64_t kPage = kTracePageBytes;

TraceModel BuildModel(const std::vector<Trace>& traces) {
  return TraceModel(BuildTraceSet(traces));
}

TEST(TraceModelTest, CutsOverlappingRangesIntoUnitsWithTheirTraces) {
  const uint64_t size = 9 * kPage + 5;
  const TraceModel model =
      BuildModel({{{{"b", size, 10, 3 * kPage - 20}, {.path = "a", .kind = StepKind::kAbsent}}},
                  {{{"b", size, 9 * kPage, 1}, {"b", size, 2 * kPage, 2 * kPage}}}});
  std::vector<std::pair<ProfileStep, TraceMask>> units;
  for (uint32_t unit = 0; unit < model.units().size(); ++unit) {
    units.emplace_back(model.GetStep(unit), model.units()[unit].traces);
  }
  const decltype(units) expected = {{{.path = "a", .kind = StepKind::kAbsent}, 1},
                                    {{"b", size, 0, 2 * kPage}, 1},
                                    {{"b", size, 2 * kPage, kPage}, 3},
                                    {{"b", size, 3 * kPage, kPage}, 2},
                                    {{"b", size, 9 * kPage, 5}, 2}};
  EXPECT_EQ(units, expected);
  EXPECT_TRUE(std::ranges::equal(model.GetOrder(0), std::vector<uint32_t>{1, 2, 0}));
  EXPECT_TRUE(std::ranges::equal(model.GetOrder(1), std::vector<uint32_t>{4, 2, 3}));
  EXPECT_EQ(model.GetPosition(1, 3), 2);
  EXPECT_EQ(model.FindUnits({1, StepKind::kRead, kPage, 2 * kPage}), std::pair(1U, 3U));
  EXPECT_EQ(model.FindUnits({1, StepKind::kRead, 4 * kPage, kPage}), std::pair(4U, 4U));
  EXPECT_EQ(model.paths().FindPath({"", "c"}), std::nullopt);
}

TEST(TraceModelTest, KeepsTheUnitsOfEachDirectoryAndSubtreeTogether) {
  const ProfileStep listing{.path = "a", .kind = StepKind::kListing};
  const TraceModel model =
      BuildModel({{{{"a/z", 1, 0, 1}, {"a/m/x", 1, 0, 1}, {"a-b/x", 1, 0, 1}, {"z", 1, 0, 1}}},
                  {{{"a/b", 1, 0, 1}, listing}}});
  std::vector<std::string> paths;
  for (uint32_t unit = 0; unit < model.units().size(); ++unit) {
    paths.push_back(model.GetStep(unit).path);
  }
  EXPECT_THAT(paths, testing::ElementsAre("z", "a-b/x", "a", "a/b", "a/z", "a/m/x"));
  const TracedDirectory& directory = model.directories()[model.paths().FindDirectory("a/").value()];
  EXPECT_EQ(std::tuple(directory.first_unit, directory.end_unit, directory.traces),
            std::tuple(2, 5, 3));
  EXPECT_EQ(model.FindSubtreeUnits("a/"), std::pair(2U, 6U));
}

TEST(TraceModelTest, BoundsTheUnitsOfHugeRanges) {
  const uint64_t size = uint64_t{1} << 62;
  const TraceModel model = BuildModel({{{{"a", size, 0, size}, {"b", size, 0, size}}}});
  EXPECT_EQ(model.units().size(), TraceModel::kMaxBytesPerTrace / TraceModel::kMaxUnitBytes);
  EXPECT_TRUE(model.GetAttributes(0).is_truncated);
}

}  // namespace
}  // namespace zenith
