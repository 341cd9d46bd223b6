#include "http/claim_protocol.h"

#include "base/testing/golden.h"
#include "base/testing/status_matchers.h"

namespace zenith {
namespace {

using std::chrono::milliseconds;

TEST(ClaimProtocolTest, DecodesTheGoldenClaim) {
  const Claim claim{4000, milliseconds(12), 1, {{MakeBlockKey(1, 40'000), BlockState::kOverdue}}};
  ASSERT_OK_AND_ASSIGN(const Claim decoded,
                       DecodeClaim(LoadGoldenFile("peer-claim-v1", EncodeClaim(claim))));
  EXPECT_EQ(EncodeClaim(decoded), EncodeClaim(claim));
}

TEST(ClaimProtocolTest, DecodesTheGoldenAssignmentOnlyForItsNumberOfBlocks) {
  const Assignment assignment{false,
                              true,
                              milliseconds(250),
                              5000,
                              kMinGrantWindowBytes,
                              {true, false},
                              {{"192.0.2.1:80", true}, {"[::1]:81", false}}};
  const std::string bytes = LoadGoldenFile("peer-assignment-v1", EncodeAssignment(assignment));
  ASSERT_OK_AND_ASSIGN(const Assignment decoded, DecodeAssignment(bytes, 2));
  EXPECT_EQ(EncodeAssignment(decoded), EncodeAssignment(assignment));
  for (const size_t block_count : {1, 3})
    EXPECT_THAT(DecodeAssignment(bytes, block_count), HasError(StatusCode::kDataLoss, "malformed"));
  EXPECT_FALSE(DecodeAssignment(EncodeAssignment({.peers = {{":80"}}}), 0).ok());
}

}  // namespace
}  // namespace zenith
