#include "fetch/peer_scheduler.h"

#include <gtest/gtest.h>

namespace zenith {
namespace {

using namespace fetch_tuning;  // NOLINT(google-build-using-namespace)

constexpr ObjectKey kObject = 1;
constexpr uint64_t kBlockBytes = 100'000;

// One worker on a simulated clock. Its only peer lists all blocks, and its proxies never answer.
class PeerSchedulerTest : public testing::Test, private PeerNetwork {
 protected:
  enum class PeerBehavior { kSends, kSendsOnlyRequiredBlocks, kSendsNothing };

  void IntroducePeer() {
    scheduler_.AddPeers({{{"peer"}}}, now_);
    RunFor(10ms);
  }

  ScheduledFetchPointer AddFetch(bool is_demand = true) {
    const auto fetch = std::make_shared<ScheduledFetch>(
        ScheduledFetch{kObject, {{kBlockBytes * fetch_count_++, kBlockBytes}}, is_demand});
    scheduler_.AddFetch(fetch, now_);
    return fetch;
  }

  void RunFor(Duration duration) {
    for (const MonotonicTime end_time = now_ + duration; now_ < end_time; now_ += 1ms) {
      for (const auto& respond : std::exchange(responses_, {})) respond();
      scheduler_.Advance(now_);
    }
  }

  void FailProxyRequests() {
    for (const auto& [fetch, request] : std::exchange(proxy_requests_, {})) {
      scheduler_.EndTransfer(*request, /*is_delivered=*/false, now_);
      scheduler_.EndRequest(*fetch, request, {}, now_);
    }
  }

  PeerBehavior peer_behavior_ = PeerBehavior::kSends;
  std::vector<std::pair<ScheduledFetchPointer, BlockRequestPointer>> proxy_requests_;
  int failure_count_ = 0;

 private:
  void RequestBlocks(const ScheduledFetchPointer& fetch,
                     const BlockRequestPointer& request) override {
    if (request->peer == nullptr) return proxy_requests_.push_back({fetch, request});
    const bool is_sent =
        peer_behavior_ == PeerBehavior::kSends ||
        (peer_behavior_ == PeerBehavior::kSendsOnlyRequiredBlocks && request->is_required);
    responses_.emplace_back([=, this] {
      scheduler_.EndTransfer(*request, /*is_delivered=*/true, now_);
      scheduler_.EndRequest(*fetch, request, is_sent ? request->blocks : std::vector<BlockRange>(),
                            now_);
    });
  }

  void RequestInventory(const PeerPointer& peer, bool) override {
    responses_.emplace_back([=, this] {
      const PeerScheduler::InventoryResponse response{{1, {{kObject, {0, kGiB}}}}};
      scheduler_.HandleInventory(*peer, &response, now_);
    });
  }

  void SendClaim(Claim) override {}

  void FailFetch(const ScheduledFetchPointer& fetch) override {
    fetch->is_finished = true;
    ++failure_count_;
  }

  bool AreProxiesMissing(MonotonicTime) const override { return false; }

  PeerScheduler scheduler_{this, /*seed=*/1};
  MonotonicTime now_{std::chrono::hours(1)};
  std::vector<std::function<void()>> responses_;
  uint64_t fetch_count_ = 0;
};

TEST_F(PeerSchedulerTest, APeerAtItsUploadLimitIsAskedAgainWhileTheProxiesStall) {
  peer_behavior_ = PeerBehavior::kSendsOnlyRequiredBlocks;
  IntroducePeer();
  const ScheduledFetchPointer first_fetch = AddFetch();
  RunFor(kRequiredDelay);
  EXPECT_FALSE(first_fetch->is_finished);
  RunFor(kRequiredDelay);
  EXPECT_TRUE(first_fetch->missing_blocks.empty());
  const ScheduledFetchPointer second_fetch = AddFetch();
  RunFor(10ms);
  EXPECT_TRUE(second_fetch->missing_blocks.empty());
}

TEST_F(PeerSchedulerTest, AFetchThatTheProxiesHaveFailedIsLeftToThePeers) {
  peer_behavior_ = PeerBehavior::kSendsOnlyRequiredBlocks;
  IntroducePeer();
  const ScheduledFetchPointer fetch = AddFetch();
  RunFor(5ms);
  ASSERT_EQ(proxy_requests_.size(), 1);
  FailProxyRequests();
  RunFor(kRequiredDelay);
  EXPECT_TRUE(fetch->missing_blocks.empty());
  EXPECT_EQ(failure_count_, 0);
}

TEST_F(PeerSchedulerTest, AFetchFailsWhenNoSourceMakesProgress) {
  AddFetch();
  RunFor(5ms);
  FailProxyRequests();
  RunFor(1ms);
  EXPECT_EQ(failure_count_, 1);

  peer_behavior_ = PeerBehavior::kSendsNothing;
  IntroducePeer();
  AddFetch();
  RunFor(5ms);
  FailProxyRequests();
  RunFor(kLastPeerTimeout);
  EXPECT_EQ(failure_count_, 1);
  RunFor(1ms);
  EXPECT_EQ(failure_count_, 2);
  EXPECT_TRUE(proxy_requests_.empty());
}

TEST_F(PeerSchedulerTest, AnIdlePeerIsAskedAgainWhileTheProxiesStall) {
  IntroducePeer();
  RunFor(2 * kPeerExpiryTime);
  const ScheduledFetchPointer fetch = AddFetch();
  RunFor(kRequiredDelay);
  EXPECT_FALSE(fetch->is_finished);
  RunFor(10ms);
  EXPECT_TRUE(fetch->missing_blocks.empty());
}

}  // namespace
}  // namespace zenith
