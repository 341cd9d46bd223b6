#include "fetch/peer_health.h"

#include <gtest/gtest.h>

namespace zenith {
namespace {

TEST(PeerHealthTest, PausesForDoublingPeriodsOnlyWhilePeersWasteTime) {
  PeerHealth health;
  MonotonicTime now = GetMonotonicTime();
  int peer_count = 0;
  const auto record_failures = [&](bool wasted_time) {
    for (int index = 0; index < PeerHealth::kFailuresBeforePause; ++index) {
      health.RecordFailure(std::to_string(peer_count++), wasted_time, now);
    }
  };
  record_failures(false);
  EXPECT_TRUE(health.IsAvoided("0", now));
  EXPECT_FALSE(health.IsAvoided("0", now + PeerHealth::kAvoidTime));
  EXPECT_FALSE(health.IsPaused(now));
  record_failures(true);
  EXPECT_TRUE(health.IsPaused(now));
  now += PeerHealth::kFirstPause;
  EXPECT_FALSE(health.IsPaused(now));
  record_failures(true);
  EXPECT_TRUE(health.IsPaused(now + PeerHealth::kFirstPause));
}

}  // namespace
}  // namespace zenith
