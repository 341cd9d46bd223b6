#include "proxy/peer_tracker.h"

#include <set>

#include "base/testing/status_matchers.h"

namespace zenith {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr MonotonicTime kStartTime{std::chrono::hours(1)};

std::vector<std::string> Announce(PeerTracker& tracker, const std::string& address,
                                  const Announcement& announcement, MonotonicTime now) {
  std::vector<std::string> addresses;
  for (const Introduction& peer : tracker.Announce(address, /*rack=*/0, announcement, now))
    addresses.push_back(peer.address);
  return addresses;
}

TEST(PeerTrackerTest, IntroducesOnlyOtherWorkersThatRecentlyAnnouncedTheSameObjects) {
  PeerTracker tracker(0, /*seed=*/1);
  EXPECT_THAT(Announce(tracker, "a:1", {.objects = {1, 2}}, kStartTime), IsEmpty());
  EXPECT_THAT(Announce(tracker, "a:1", {.objects = {2}}, kStartTime), IsEmpty());
  EXPECT_THAT(Announce(tracker, "b:1", {.objects = {3}}, kStartTime), IsEmpty());
  EXPECT_THAT(Announce(tracker, "c:1", {.objects = {4, 2}}, kStartTime), ElementsAre("a:1"));
  EXPECT_THAT(Announce(tracker, "d:1", {.objects = {2}}, kStartTime + seconds(601)), IsEmpty());
}

TEST(PeerTrackerTest, IntroducesWorkersOnlyWhileTheSiteIsLoaded) {
  PeerTracker tracker(3, /*seed=*/1);
  MonotonicTime now = kStartTime;
  const auto count_introductions = [&](int worker_count, milliseconds wait_time) {
    size_t count = 0;
    for (int round = 0; round < 10; ++round, now += kAnnouncementInterval) {
      for (int worker = 0; worker < worker_count; ++worker) {
        count += Announce(tracker, std::to_string(worker), {1, wait_time, {7}}, now).size();
      }
    }
    return count;
  };
  EXPECT_EQ(count_introductions(2, kAnnouncementInterval), 0);
  EXPECT_EQ(count_introductions(100, milliseconds(5)), 0);
  EXPECT_GT(count_introductions(4, kAnnouncementInterval), 0);
  EXPECT_GT(count_introductions(1, milliseconds(0)), 0);
  now += seconds(10);
  EXPECT_EQ(count_introductions(1, kAnnouncementInterval), 0);
}

TEST(PeerTrackerTest, SpreadsIntroductionsAndForgetsWorkersBeyondItsLimit) {
  PeerTracker tracker(0, /*seed=*/1);
  Announce(tracker, "first", {.objects = {1}}, kStartTime);
  for (int worker = 0; worker < 66'000; ++worker) {
    Announce(tracker, std::to_string(worker), {}, kStartTime);
  }
  EXPECT_THAT(Announce(tracker, "last", {.objects = {1}}, kStartTime), IsEmpty());
  std::set<std::string> introduced;
  for (int worker = 0; worker < 1000; ++worker) {
    const auto peers = Announce(tracker, std::to_string(worker), {.objects = {2}}, kStartTime);
    EXPECT_LE(peers.size(), kMaxPeersPerResponse);
    introduced.insert(peers.begin(), peers.end());
  }
  EXPECT_GT(introduced.size(), 700);
}

TEST(PeerTrackerTest, IntroducesMostlyWorkersOfTheSameRack) {
  PeerTracker tracker(0, /*seed=*/1);
  for (int worker = 0; worker < 1000; ++worker)
    tracker.Announce(std::to_string(worker), worker / 40, {.objects = {1}}, kStartTime);
  const std::vector<Introduction> peers = tracker.Announce("41", 1, {.objects = {1}}, kStartTime);
  ASSERT_EQ(peers.size(), kMaxPeersPerResponse);
  for (size_t index = 0; index < peers.size(); ++index) {
    EXPECT_EQ(peers[index].is_near, index < 6);
    EXPECT_EQ(peers[index].is_near, std::stoi(peers[index].address) / 40 == 1);
  }
}

TEST(PeerTrackerTest, ARackIsNamedByItsLabelOrElseByAnAddressPrefix) {
  EXPECT_EQ(ComputeRackId("", "192.0.2.1"), ComputeRackId("", "192.0.2.31"));
  EXPECT_NE(ComputeRackId("", "192.0.2.1"), ComputeRackId("", "192.0.2.32"));
  EXPECT_EQ(ComputeRackId("", "2001:db8::1"), ComputeRackId("", "2001:db8::ffff:1:2"));
  EXPECT_NE(ComputeRackId("", "2001:db8::1"), ComputeRackId("", "2001:db8:0:1::1"));
  EXPECT_EQ(ComputeRackId("a", "192.0.2.1"), ComputeRackId("a", "2001:db8::1"));
  EXPECT_NE(ComputeRackId("a", "192.0.2.1"), ComputeRackId("b", "192.0.2.1"));
}

TEST(PeerTrackerTest, GrantsABlockToOneWorkerAtATime) {
  PeerTracker tracker(0, /*seed=*/1);
  const auto claim_block = [&](const char* address, BlockState state, int time_ms) {
    return tracker.AssignBlocks(address, 0, {.blocks = {{7, state}}},
                                kStartTime + milliseconds(time_ms));
  };
  EXPECT_TRUE(claim_block("a", BlockState::kMissing, 0).grants[0]);
  const Assignment denial = claim_block("b", BlockState::kMissing, 0);
  EXPECT_FALSE(denial.grants[0]);
  EXPECT_EQ(denial.peers.at(0).address, "a");
  claim_block("a", BlockState::kFetching, 400);
  EXPECT_FALSE(claim_block("b", BlockState::kOverdue, 800).grants[0]);
  // The lease has expired.
  EXPECT_FALSE(claim_block("c", BlockState::kMissing, 1000).grants[0]);
  EXPECT_TRUE(claim_block("b", BlockState::kOverdue, 1000).grants[0]);
  EXPECT_FALSE(claim_block("c", BlockState::kOverdue, 1200).grants[0]);
  // Renewals cannot keep it for ever.
  for (int time_ms = 1200; time_ms <= 2600; time_ms += 200)
    claim_block("b", BlockState::kFetching, time_ms);
  EXPECT_TRUE(claim_block("c", BlockState::kOverdue, 2600).grants[0]);
  EXPECT_TRUE(claim_block("d", BlockState::kMissing, 6000).grants[0]);
}

TEST(PeerTrackerTest, SlowProxiesGetLongerLeasesAndASmallerWindow) {
  PeerTracker tracker(0, /*seed=*/1);
  MonotonicTime now = kStartTime;
  const auto report_response_time = [&](milliseconds response_time) {
    Assignment assignment;
    for (int round = 0; round < 30; ++round, now += milliseconds(100))
      assignment =
          tracker.AssignBlocks("a", 0, {1, response_time, 1, {{7, BlockState::kFetching}}}, now);
    return assignment.window_bytes;
  };
  const auto take_over_lease = [&] {
    return tracker.AssignBlocks("b", 0, {.blocks = {{7, BlockState::kOverdue}}}, now).grants ==
           std::vector{true};
  };
  EXPECT_EQ(report_response_time(seconds(1)), kMinGrantWindowBytes);
  EXPECT_FALSE(take_over_lease());
  EXPECT_EQ(report_response_time(milliseconds(5)), kMaxGrantWindowBytes);
  EXPECT_TRUE(take_over_lease());
  EXPECT_EQ(report_response_time(seconds(1)), kMinGrantWindowBytes);
  EXPECT_EQ(tracker.AssignBlocks("c", 0, {}, now + seconds(10)).window_bytes, kMaxGrantWindowBytes);
}

TEST(PeerTrackerTest, WorkersNeedNoGrantsWhileTheProxiesAnswerFast) {
  PeerTracker tracker(3, /*seed=*/1);
  MonotonicTime now = kStartTime;
  const auto count_direct_workers = [&](int worker_count, milliseconds response_time) {
    int count = 0;
    for (int round = 0; round < 30; ++round, now += milliseconds(100)) {
      count = 0;
      for (int worker = 0; worker < worker_count; ++worker)
        count += tracker.AssignBlocks(std::to_string(worker), 0, {1, response_time}, now).is_direct;
    }
    return count;
  };
  EXPECT_EQ(count_direct_workers(100, milliseconds(2)), 100);
  EXPECT_EQ(count_direct_workers(100, milliseconds(200)), 0);
  EXPECT_EQ(count_direct_workers(2, milliseconds(200)), 2);
  EXPECT_EQ(count_direct_workers(100, milliseconds(2)), 100);
}

TEST(PeerTrackerTest, RejectsMalformedClaims) {
  PeerTracker tracker(0, /*seed=*/1);
  const std::string valid = EncodeClaim({80, std::chrono::hours(1), 1, {{2}}});
  EXPECT_EQ(tracker.HandleClaim({.body = valid}).status, 200);
  for (const std::string& body :
       {valid + "x", valid.substr(0, valid.size() - 1), EncodeClaim({}),
        EncodeClaim({80, {}, 1, {{2, static_cast<BlockState>(3)}}}),
        EncodeClaim({80, {}, 1, std::vector<ClaimedBlock>(kMaxClaimedBlocks + 1)})}) {
    EXPECT_EQ(tracker.HandleClaim({.body = body}).status, 400);
  }
}

TEST(PeerTrackerTest, RejectsMalformedAnnouncements) {
  PeerTracker tracker(0, /*seed=*/1);
  const std::string valid = EncodeAnnouncement({80, std::chrono::hours(1), {1}});
  EXPECT_EQ(tracker.HandleAnnouncement({.body = valid}).status, 200);
  for (const std::string& body :
       {valid + "x", valid.substr(0, valid.size() - 1), EncodeAnnouncement({}),
        EncodeAnnouncement({80, {}, std::vector<ObjectKey>(kMaxAnnouncedObjects + 1)})}) {
    EXPECT_EQ(tracker.HandleAnnouncement({.body = body}).status, 400);
  }
}

}  // namespace
}  // namespace zenith
