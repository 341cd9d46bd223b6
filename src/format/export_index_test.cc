#include "format/export_index.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "base/testing/golden.h"
#include "base/testing/status_matchers.h"

namespace zenith {
namespace {

ExportIndex MakeIndex() {
  ExportIndex index = {ComputeHash("store"),
                       "manifest",
                       {"app", "nightly/latest"},
                       {"production"},
                       {{7, ComputeHash("root")}},
                       "traces",
                       2,
                       {{MakeObjectRef("first"), 1, 36}, {MakeObjectRef("second"), 2, 5 * kGiB}},
                       {{7, 0, 100}, {UINT64_MAX, 20, 30}}};
  std::ranges::sort(index.objects, {}, &ExportedObject::object);
  return index;
}

TEST(ExportIndexTest, DecodesTheGoldenFile) {
  const std::string bytes = LoadGoldenFile("export_index.v1", EncodeExportIndex(MakeIndex()));
  const ExportIndex index = DecodeExportIndex(bytes).value();
  EXPECT_EQ(index, MakeIndex());
  EXPECT_EQ(index.FindObject(ComputeHash("second"))->offset, 5 * kGiB);
  EXPECT_EQ(index.FindObject(ComputeHash("third")), nullptr);
}

TEST(ExportIndexTest, ExportsExactlyTheExtentsOfItsMergedRanges) {
  // Each block has 40 bytes of content in 20 stored ones.
  const auto make_extent = [](const char* pack, uint32_t offset, uint32_t size) {
    Extent extent;
    extent.block = BlockRef{MakeObjectRef(pack), offset / 40 * 20, 20, 40};
    extent.block_offset = offset % 40;
    extent.length = size;
    return extent;
  };
  ExportIndex index;
  for (const uint32_t offset : {30, 10, 60, 40, 20, 10})
    index.ranges.push_back(ExportedRange::FromExtent(make_extent("first", offset, 10)));
  index.ranges.push_back(ExportedRange::FromExtent(make_extent("second", 0, 10)));
  MergeRanges(index.ranges);
  EXPECT_EQ(index.ranges.size(), 3);
  for (uint32_t offset = 0; offset < 70; offset += 10) {
    EXPECT_EQ(index.IsExported(make_extent("first", offset, 10)), offset != 0 && offset != 50);
    EXPECT_EQ(index.IsExported(make_extent("second", offset, 10)), offset == 0);
    EXPECT_FALSE(index.IsExported(make_extent("third", offset, 10)));
  }
}

TEST(ExportIndexTest, RefusesEveryTruncationAndChangedByte) {
  const std::string bytes = EncodeExportIndex(MakeIndex());
  for (size_t size = 0; size < bytes.size(); ++size) {
    std::string changed = bytes;
    changed[size] ^= 1;
    EXPECT_THAT(DecodeExportIndex(changed), HasError(StatusCode::kDataLoss, "corrupt"));
    EXPECT_THAT(DecodeExportIndex(bytes.substr(0, size)), HasError(StatusCode::kDataLoss, "trunc"));
  }
}

TEST(ExportIndexTest, RefusesUnsortedObjects) {
  ExportIndex index = MakeIndex();
  std::ranges::reverse(index.objects);
  EXPECT_THAT(DecodeExportIndex(EncodeExportIndex(index)),
              HasError(StatusCode::kDataLoss, "malformed"));
}

}  // namespace
}  // namespace zenith
