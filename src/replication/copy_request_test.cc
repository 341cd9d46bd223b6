#include "replication/copy_request.h"

#include "base/testing/golden.h"
#include "base/testing/status_matchers.h"

namespace zenith {
namespace {

TEST(CopyRequestTest, ReadsGoldenRequest) {
  const std::vector<ObjectRef> objects = {MakeObjectRef("first"), MakeObjectRef("second")};
  EXPECT_EQ(
      DecodeCopyRequest(LoadGoldenFile("copy-request.v1", EncodeCopyRequest(objects))).value(),
      objects);
}

TEST(CopyRequestTest, LimitsTheCountAndSizeOfObjects) {
  std::vector<ObjectRef> objects(kMaxCopyObjectCount, {ComputeHash(""), kMaxObjectBytes});
  EXPECT_OK(DecodeCopyRequest(EncodeCopyRequest(objects)));
  objects.push_back(objects.back());
  EXPECT_FALSE(DecodeCopyRequest(EncodeCopyRequest(objects)).ok());
  objects = {{ComputeHash(""), kMaxObjectBytes + 1}};
  EXPECT_THAT(DecodeCopyRequest(EncodeCopyRequest(objects)),
              HasError(StatusCode::kDataLoss, "invalid size"));
}

}  // namespace
}  // namespace zenith
