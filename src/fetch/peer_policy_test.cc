#include "fetch/peer_policy.h"

#include <gtest/gtest.h>

#include <deque>

namespace zenith {
namespace {

using namespace std::chrono_literals;
using Source = PeerPolicy::Source;

constexpr uint64_t kRequestBytes = 256 * kKiB;
constexpr ObjectKey kObject = 1;

// Sends the requests of `load` to a source that serves them in order, on a simulated clock.
struct SimulatedSource {
  // Keeps requests in flight for a second while `load` has room. Returns their largest number.
  size_t RunSecond(SourceLoad& load) {
    const MonotonicTime end_time = now + 1s;
    size_t max_request_count = 0;
    delivered_bytes = 0;
    while (now < end_time) {
      while (load.HasRoom()) {
        send_time = std::max(send_time, now) + Duration(1s) * kRequestBytes / bytes_per_second;
        responses.emplace_back(load.BeginRequest(kRequestBytes, now), send_time + latency);
      }
      max_request_count = std::max(max_request_count, load.request_count());
      now = std::max(now, responses.front().second);
      load.EndRequest(responses.front().first, /*is_delivered=*/true, now);
      responses.pop_front();
      delivered_bytes += kRequestBytes;
    }
    return max_request_count;
  }

  uint64_t bytes_per_second = 0;
  Duration latency{0};
  MonotonicTime now;
  MonotonicTime send_time;
  uint64_t delivered_bytes = 0;
  std::deque<std::pair<SourceLoad::Ticket, MonotonicTime>> responses;
};

TEST(SourceLoadTest, TheWindowFillsALinkOfAnyRoundTripWithABoundedQueue) {
  for (const Duration latency : {Duration(300us), Duration(10ms), Duration(30ms)}) {
    SourceLoad load({1000, kRequestBytes, kGiB});
    SimulatedSource source{400 * kMiB, latency};
    source.RunSecond(load);
    source.RunSecond(load);
    EXPECT_GT(source.delivered_bytes, 396 * kMiB);
    EXPECT_LT(load.EstimateResponseTime(kRequestBytes), 2 * latency + 30ms);
  }
}

TEST(SourceLoadTest, TheWindowFollowsTheRateWithinItsLimits) {
  SourceLoad load({1000, 2 * kMiB, 32 * kMiB});
  SimulatedSource source{10 * kGiB, 2ms};
  EXPECT_EQ(source.RunSecond(load), 32 * kMiB / kRequestBytes);
  source.bytes_per_second = 40 * kMiB;
  source.RunSecond(load);
  source.RunSecond(load);
  EXPECT_EQ(load.GetWindowBytes(), 2 * kMiB);

  SourceLoad narrow_load({5, 2 * kMiB, 32 * kMiB});
  EXPECT_EQ((SimulatedSource{10 * kGiB, 2ms}.RunSecond(narrow_load)), 5);
}

TEST(SourceLoadTest, RefusedAndCancelledRequestsNeverMakeASourceLookFaster) {
  SourceLoad load(fetch_tuning::kSinglePeerWindow);
  load.RecordResponseTime(kRequestBytes, 20ms);
  const double seconds_per_byte = load.seconds_per_byte();
  const MonotonicTime now;
  load.EndRequest(load.BeginRequest(kRequestBytes, now), /*is_delivered=*/false, now + 1ms);
  EXPECT_EQ(load.seconds_per_byte(), seconds_per_byte);
  EXPECT_EQ(load.round_trip_time(), 20ms);
  load.EndRequest(load.BeginRequest(kRequestBytes, now), /*is_delivered=*/false, now + 100ms);
  EXPECT_GT(load.seconds_per_byte(), seconds_per_byte);
}

class PeerPolicyTest : public testing::Test {
 protected:
  PeerPolicyTest() {
    policy_.proxy_load().RecordResponseTime(kRequestBytes, 10ms);
    policy_.peer_load().RecordResponseTime(kRequestBytes, 10ms);
  }

  PeerPointer AddHolder(Duration response_time) {
    const auto peer = std::make_shared<Peer>(Peer{.is_responsive = true});
    const InventoryEntry entry{kObject, {0, kRequestBytes}};
    peer->inventory.AddEntries({&entry, 1});
    peer->load.RecordResponseTime(kRequestBytes, response_time);
    return peers_.emplace_back(peer);
  }

  void FillWindow(SourceLoad& load) const {
    while (load.HasRoom()) load.BeginRequest(kRequestBytes, now_);
  }

  PeerPolicy::Choice ChooseSource(bool is_urgent = false, ObjectKey object = kObject) const {
    const BlockRange block{0, kRequestBytes};
    return policy_.ChooseSource(peers_, {object, {&block, 1}, is_urgent});
  }

  const MonotonicTime now_ = MonotonicTime() + 1h;
  PeerPolicy policy_;
  std::vector<PeerPointer> peers_;
};

TEST_F(PeerPolicyTest, TheFastestPeerWithRoomInItsWindowIsChosen) {
  const PeerPointer slow_peer = AddHolder(15ms);
  const PeerPointer fast_peer = AddHolder(1ms);
  EXPECT_EQ(ChooseSource().peer, fast_peer);
  FillWindow(fast_peer->load);
  EXPECT_EQ(ChooseSource().source, Source::kPeer);
  EXPECT_EQ(ChooseSource().peer, slow_peer);
}

TEST_F(PeerPolicyTest, EquallyFastProxiesGetOnlyTheBlocksThatNoPeerHas) {
  FillWindow(AddHolder(10ms)->load);
  EXPECT_EQ(ChooseSource().source, Source::kQueue);
  EXPECT_EQ(ChooseSource(/*is_urgent=*/false, kObject + 1).source, Source::kProxies);
  EXPECT_FALSE(ChooseSource(/*is_urgent=*/false, kObject + 1).has_holder);
}

TEST_F(PeerPolicyTest, DemandIgnoresWindows) {
  FillWindow(AddHolder(10ms)->load);
  EXPECT_EQ(ChooseSource(/*is_urgent=*/true).source, Source::kPeer);
}

TEST_F(PeerPolicyTest, NoFetchWaitsForPeersThatAreMuchSlowerThanTheProxies) {
  const PeerPointer peer = AddHolder(21ms);
  EXPECT_EQ(ChooseSource().source, Source::kProxies);
  EXPECT_EQ(ChooseSource(/*is_urgent=*/true).source, Source::kProxies);
  FillWindow(peer->load);
  policy_.peer_load().RecordResponseTime(kRequestBytes, 200ms);
  EXPECT_EQ(ChooseSource().source, Source::kProxies);
}

TEST_F(PeerPolicyTest, ANearPeerIsPreferredToAFasterOne) {
  AddHolder(1ms);
  const PeerPointer near_peer = AddHolder(15ms);
  near_peer->is_near = true;
  EXPECT_EQ(ChooseSource().peer, near_peer);
}

TEST_F(PeerPolicyTest, ALatePeerIsNoHolder) {
  AddHolder(1ms)->is_responsive = false;
  EXPECT_EQ(ChooseSource().source, Source::kProxies);
  const PeerPointer other_peer = AddHolder(15ms);
  EXPECT_EQ(ChooseSource().peer, other_peer);
}

TEST(PeerHedgeTest, DemandIsHedgedByTheLatencyOfTheLan) {
  const auto get_delay_ms = [](Duration response_time, uint64_t size, bool is_demand) {
    PeerPolicy policy;
    policy.peer_load().RecordResponseTime(kRequestBytes, response_time);
    return std::chrono::round<std::chrono::milliseconds>(policy.GetHedgeDelay(size, is_demand))
        .count();
  };
  EXPECT_EQ(get_delay_ms(300us, kRequestBytes, /*is_demand=*/true), 5);
  EXPECT_EQ(get_delay_ms(4ms, kRequestBytes, /*is_demand=*/true), 12);
  EXPECT_EQ(get_delay_ms(4ms, 7 * kRequestBytes, /*is_demand=*/true), 32);
  EXPECT_EQ(get_delay_ms(1s, kRequestBytes, /*is_demand=*/true), 500);
  EXPECT_EQ(get_delay_ms(4ms, kRequestBytes, /*is_demand=*/false), 50);
  EXPECT_EQ(get_delay_ms(30ms, kRequestBytes, /*is_demand=*/false), 120);
  EXPECT_EQ(PeerPolicy().GetHedgeDelay(kRequestBytes, /*is_demand=*/true), 50ms);
}

TEST_F(PeerPolicyTest, ALatePeerIsPolledSoonAndOneThatKeepsRefusingRarely) {
  Peer peer{.is_responsive = true, .use_time = now_, .refresh_time = now_};
  const auto get_interval = [&](bool is_urgent) { return peer.GetRefreshTime(is_urgent) - now_; };
  EXPECT_EQ(get_interval(/*is_urgent=*/true), 1s);
  peer.is_downloading = true;
  EXPECT_EQ(get_interval(/*is_urgent=*/false), 1s);
  EXPECT_EQ(get_interval(/*is_urgent=*/true), 50ms);
  peer.supports_long_polls = true;
  EXPECT_EQ(get_interval(/*is_urgent=*/true), 4ms);
  peer.Suspend();
  EXPECT_EQ(get_interval(/*is_urgent=*/false), 30ms);
  peer.Suspend();
  peer.Suspend();
  EXPECT_EQ(get_interval(/*is_urgent=*/false), 120ms);
  for (int count = 0; count < 1000; ++count) peer.Suspend();
  EXPECT_EQ(get_interval(/*is_urgent=*/true), 960ms);
}

}  // namespace
}  // namespace zenith
