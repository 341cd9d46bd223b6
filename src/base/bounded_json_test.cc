#include "base/bounded_json.h"

#include "base/testing/status_matchers.h"

namespace zenith {
namespace {

std::string MakeNestedArrays(int depth) {
  return std::string(depth, '[') + std::string(depth, ']');
}

TEST(BoundedJsonTest, LimitsDepthAndValueCount) {
  EXPECT_OK(ParseBoundedJson(MakeNestedArrays(kMaxJsonDepth)));
  EXPECT_THAT(ParseBoundedJson(MakeNestedArrays(kMaxJsonDepth + 1)),
              HasError(StatusCode::kDataLoss, "nested deeper"));
  EXPECT_OK(ParseBoundedJson("[1,2,3]", 3));
  EXPECT_THAT(ParseBoundedJson("[1,2,3,4]", 3), HasError(StatusCode::kDataLoss, "more than 3"));
  EXPECT_THAT(ParseBoundedJson("[1,"), HasError(StatusCode::kDataLoss, "parse error"));
}

TEST(BoundedJsonTest, IgnoresTheContentOfStrings) {
  const nlohmann::json value = {"\\", "\"" + std::string(100, '['), std::string(100, ',')};
  EXPECT_EQ(ParseBoundedJson(SerializeJson(value), 3).value(), value);
}

}  // namespace
}  // namespace zenith
