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

TEST(PeerTrackerTest, IntroducesOnlyOtherWorkersThatRecentlyAnnouncedTheSameObjects) {
  PeerTracker tracker(0);
  EXPECT_THAT(tracker.Announce("a:1", {.objects = {1, 2}}, kStartTime), IsEmpty());
  EXPECT_THAT(tracker.Announce("a:1", {.objects = {2}}, kStartTime), IsEmpty());
  EXPECT_THAT(tracker.Announce("b:1", {.objects = {3}}, kStartTime), IsEmpty());
  EXPECT_THAT(tracker.Announce("c:1", {.objects = {4, 2}}, kStartTime), ElementsAre("a:1"));
  EXPECT_THAT(tracker.Announce("d:1", {.objects = {2}}, kStartTime + seconds(601)), IsEmpty());
}

TEST(PeerTrackerTest, IntroducesWorkersOnlyWhileTheSiteIsLoaded) {
  PeerTracker tracker(3);
  MonotonicTime now = kStartTime;
  const auto count_introductions = [&](int worker_count, milliseconds wait_time) {
    size_t count = 0;
    for (int round = 0; round < 10; ++round, now += kAnnouncementInterval) {
      for (int worker = 0; worker < worker_count; ++worker) {
        count += tracker.Announce(std::to_string(worker), {1, wait_time, {7}}, now).size();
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
  PeerTracker tracker(0);
  tracker.Announce("first", {.objects = {1}}, kStartTime);
  for (int worker = 0; worker < 66'000; ++worker) {
    tracker.Announce(std::to_string(worker), {}, kStartTime);
  }
  EXPECT_THAT(tracker.Announce("last", {.objects = {1}}, kStartTime), IsEmpty());
  std::set<std::string> introduced;
  for (int worker = 0; worker < 1000; ++worker) {
    const auto peers = tracker.Announce(std::to_string(worker), {.objects = {2}}, kStartTime);
    EXPECT_LE(peers.size(), kMaxPeersPerResponse);
    introduced.insert(peers.begin(), peers.end());
  }
  EXPECT_GT(introduced.size(), 700);
}

TEST(PeerTrackerTest, RejectsMalformedAnnouncements) {
  PeerTracker tracker(0);
  const std::string valid = EncodeAnnouncement({80, std::chrono::hours(1), {1}});
  EXPECT_EQ(tracker.HandleRequest({.body = valid}).status, 200);
  for (const std::string& body :
       {valid + "x", valid.substr(0, valid.size() - 1), EncodeAnnouncement({}),
        EncodeAnnouncement({80, {}, std::vector<ObjectKey>(kMaxAnnouncedObjects + 1)})}) {
    EXPECT_EQ(tracker.HandleRequest({.body = body}).status, 400);
  }
}

}  // namespace
}  // namespace zenith
