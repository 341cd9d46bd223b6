#include "fetch/peer_scheduler.h"

#include <gtest/gtest.h>

namespace zenith {
namespace {

using namespace fetch_tuning;  // NOLINT(google-build-using-namespace)

constexpr ObjectKey kObject = 1;
constexpr uint64_t kBlockBytes = 100'000;

// One worker on a simulated clock. It has at most one peer, and its proxies send no blocks.
class PeerSchedulerTest : public testing::Test, private PeerNetwork {
 protected:
  enum class PeerBehavior { kSends, kSendsOnlyRequiredBlocks, kSendsNothing, kListsNothing };

  void IntroducePeer() {
    scheduler_.AddPeers({{{"peer"}}}, now_);
    RunFor(10ms);
  }

  ScheduledFetchPointer AddFetch(bool is_demand = true, size_t block_count = 1) {
    const auto fetch = std::make_shared<ScheduledFetch>(ScheduledFetch{kObject, {}, is_demand});
    while (fetch->blocks.size() < block_count)
      fetch->blocks.push_back({kBlockBytes * fetch_count_++, kBlockBytes});
    scheduler_.AddFetch(fetch, now_);
    return fetch;
  }

  void RunFor(Duration duration) {
    for (const MonotonicTime end_time = now_ + duration; now_ < end_time; now_ += 1ms) {
      for (const auto& respond : std::exchange(responses_, {})) respond();
      if (claim_ && assignment_) {
        assignment_->grants.assign(std::exchange(claim_, {})->blocks.size(), true);
        if (denied_index_ < assignment_->grants.size()) assignment_->grants[denied_index_] = false;
        scheduler_.HandleAssignment(&*assignment_, now_);
      }
      scheduler_.Advance(now_);
    }
  }

  // While `assignment` is empty, claims wait for their answer.
  void SetAssignment(std::optional<Assignment> assignment) { assignment_ = std::move(assignment); }

  void FailProxyRequests() {
    for (const auto& [fetch, request] : std::exchange(proxy_requests_, {}))
      EndWithoutBlocks(*fetch, request);
  }

  void DeliverProxyRequests() {
    for (const auto& [fetch, request] : std::exchange(proxy_requests_, {})) {
      scheduler_.EndTransfer(*request, /*is_delivered=*/true, now_);
      scheduler_.EndRequest(*fetch, request, request->blocks, now_);
    }
  }

  size_t denied_index_ = SIZE_MAX;  // Of a block in each claim.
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

  void WithdrawRequest(const ScheduledFetchPointer& fetch,
                       const BlockRequestPointer& request) override {
    std::erase(proxy_requests_, std::pair(fetch, request));
    responses_.emplace_back([=, this] { EndWithoutBlocks(*fetch, request); });
  }

  void EndWithoutBlocks(ScheduledFetch& fetch, const BlockRequestPointer& request) {
    scheduler_.EndTransfer(*request, /*is_delivered=*/false, now_);
    scheduler_.EndRequest(fetch, request, {}, now_);
  }

  void RequestInventory(const PeerPointer& peer, bool) override {
    responses_.emplace_back([=, this] {
      PeerScheduler::InventoryResponse response;
      if (peer_behavior_ != PeerBehavior::kListsNothing)
        response.update = {1, {{kObject, {0, kGiB}}}};
      scheduler_.HandleInventory(*peer, &response, now_);
    });
  }

  void SendClaim(Claim claim) override { claim_ = std::move(claim); }

  void FailFetch(const ScheduledFetchPointer& fetch) override {
    fetch->is_finished = true;
    ++failure_count_;
  }

  bool AreProxiesMissing(MonotonicTime) const override { return false; }

  PeerScheduler scheduler_{this, /*seed=*/1};
  MonotonicTime now_{std::chrono::hours(1)};
  std::vector<std::function<void()>> responses_;
  std::optional<Assignment> assignment_ = Assignment();
  std::optional<Claim> claim_;  // Unanswered.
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

TEST_F(PeerSchedulerTest, OnlyTheFirstMissAfterAPausePrecedesTheAssignment) {
  for (int round = 0; round < 2; ++round) {
    SetAssignment(std::nullopt);
    AddFetch();
    RunFor(1ms);
    AddFetch();
    AddFetch(/*is_demand=*/false);
    RunFor(kClaimTimeout);
    EXPECT_EQ(proxy_requests_.size(), 1);
    SetAssignment(Assignment());
    RunFor(1ms);
    EXPECT_EQ(proxy_requests_.size(), 3);
    FailProxyRequests();
    RunFor(2 * kDirectAssignmentLifetime);
  }
}

class RefusedReadTest : public PeerSchedulerTest, public testing::WithParamInterface<uint64_t> {};

TEST_P(RefusedReadTest, NeedsAGrantOnlyAtSaturatedProxies) {
  peer_behavior_ = PeerBehavior::kSendsNothing;
  SetAssignment(Assignment{.is_direct = false, .window_bytes = GetParam()});
  AddFetch();
  RunFor(2ms);
  SetAssignment(std::nullopt);
  IntroducePeer();
  AddFetch();
  RunFor(kRequiredDelay / 2);
  EXPECT_EQ(proxy_requests_.size(), GetParam() == kMaxGrantWindowBytes ? 2 : 1);
}

INSTANTIATE_TEST_SUITE_P(Windows, RefusedReadTest,
                         testing::Values(kMinGrantWindowBytes, kMaxGrantWindowBytes));

TEST_F(PeerSchedulerTest, ASilentTrackerDelaysFetchesOnlyByTheWaitTimeout) {
  SetAssignment(std::nullopt);
  AddFetch(/*is_demand=*/false);
  RunFor(kMinClaimWaitTimeout + 2ms);
  EXPECT_EQ(proxy_requests_.size(), 1);
}

TEST_F(PeerSchedulerTest, TheWorkersOfASiteShareABoundedNumberOfProxyRequests) {
  SetAssignment(Assignment{.worker_count = 5000});
  for (int count = 0; count < 100; ++count) AddFetch(/*is_demand=*/false);
  RunFor(2 * kMaxPeerQueueTime);
  EXPECT_EQ(proxy_requests_.size(), kMinProxyRequestLimit);
  for (int count = 0; count < 100; ++count) AddFetch();
  RunFor(kMinClaimWaitTimeout);
  EXPECT_EQ(proxy_requests_.size(), 2 * kMinProxyRequestLimit);
  RunFor(1ms);
  EXPECT_EQ(proxy_requests_.size(), 100 + kMinProxyRequestLimit);
}

TEST_F(PeerSchedulerTest, SpeculationBeyondTheGrantWindowIsWithdrawnWhenAStormBegins) {
  peer_behavior_ = PeerBehavior::kListsNothing;
  IntroducePeer();
  for (int count = 0; count < 100; ++count) AddFetch(/*is_demand=*/false);
  RunFor(10ms);
  EXPECT_EQ(proxy_requests_.size(), 100);
  SetAssignment(
      Assignment{.is_direct = false, .has_duplicates = true, .window_bytes = 3 * kBlockBytes});
  RunFor(2 * kLastPeerTimeout);
  EXPECT_EQ(proxy_requests_.size(), 3);
  EXPECT_EQ(failure_count_, 0);
}

TEST_F(PeerSchedulerTest, ARequestToTheProxiesSpansNoDeniedBlock) {
  peer_behavior_ = PeerBehavior::kListsNothing;
  SetAssignment(Assignment{.is_direct = false});
  IntroducePeer();
  denied_index_ = 1;
  AddFetch(/*is_demand=*/false, /*block_count=*/3);
  for (const uint64_t block_index : {0, 2}) {
    RunFor(10ms);
    ASSERT_EQ(proxy_requests_.size(), 1);
    const std::vector<BlockRange> blocks = proxy_requests_.front().second->blocks;
    ASSERT_EQ(blocks.size(), 1);
    EXPECT_EQ(blocks.front().offset, block_index * kBlockBytes);
    DeliverProxyRequests();
  }
}

}  // namespace
}  // namespace zenith
