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
                       {{MakeObjectRef("first"), 1, 36}, {MakeObjectRef("second"), 2, 5 * kGiB}}};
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
