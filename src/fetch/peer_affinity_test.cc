#include "fetch/peer_affinity.h"

#include <gtest/gtest.h>

namespace zenith {
namespace {

TEST(PeerAffinityTest, KeepsAPeerOnlyWhileItsResponsesAreCompletePromptAndRecent) {
  PeerAffinity affinity;
  const Hash object = ComputeHash("object");
  const MonotonicTime now = GetMonotonicTime();
  EXPECT_EQ(affinity.FindPeer(object, now), std::nullopt);

  affinity.RecordResponse(object, "first", true, {}, now);
  affinity.RecordResponse(object, "second", false, {}, now);
  EXPECT_EQ(affinity.FindPeer(object, now), "first");
  EXPECT_EQ(affinity.FindPeer(object, now + PeerAffinity::kLifetime), std::nullopt);

  affinity.RecordResponse(object, "first", false, {}, now);
  EXPECT_EQ(affinity.FindPeer(object, now), std::nullopt);

  affinity.RecordResponse(object, "first", true, {}, now);
  affinity.RecordResponse(object, "first", true, 2 * PeerAffinity::kMaxResponseTime, now);
  EXPECT_EQ(affinity.FindPeer(object, now), std::nullopt);
}

}  // namespace
}  // namespace zenith
