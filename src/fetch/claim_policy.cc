#include "fetch/claim_policy.h"

#include <algorithm>

namespace zenith {

using namespace fetch_tuning;  // NOLINT(google-build-using-namespace)

bool ClaimPolicy::NeedsGrants(const PeerSet& peers, MonotonicTime now) const {
  if (futile_wait_time_ >= GetWaitTimeout()) return false;
  const Duration inventory_timeout =
      std::clamp(worker_count_ * kFirstInventoryTimeoutPerWorker, kMinFirstInventoryTimeout,
                 kMaxFirstInventoryTimeout);
  return !has_assignment_ || IsIdle(now) || (!is_direct_ && peers.IsUsable(inventory_timeout, now));
}

bool ClaimPolicy::IsIdle(MonotonicTime now) const {
  return !claim_time_ ||
         now - *claim_time_ >=
             (is_direct_ && has_assignment_ ? kDirectAssignmentLifetime : kPeerExpiryTime);
}

size_t ClaimPolicy::GetRequestLimit() const {
  return std::clamp(kMaxSiteProxyRequests / worker_count_, kMinProxyRequestLimit,
                    kMaxProxyRequestLimit);
}

Duration ClaimPolicy::GetWaitTimeout() const {
  return std::clamp(worker_count_ * kClaimWaitTimeoutPerWorker, kMinClaimWaitTimeout,
                    kMaxClaimWaitTimeout);
}

std::vector<BlockRange> ClaimPolicy::TakeGrantedBlocks(ScheduledFetch& fetch, bool is_fetching,
                                                       MonotonicTime now) const {
  if (!fetch.wait_time) fetch.wait_time = now;
  if (!is_fetching && now - *fetch.wait_time >= GetWaitTimeout()) return fetch.missing_blocks;
  std::vector<BlockRange> blocks = std::exchange(fetch.granted_blocks, {});
  std::erase_if(blocks, [&](const BlockRange& block) {
    return !std::ranges::binary_search(fetch.missing_blocks, block.offset, {}, &BlockRange::offset);
  });
  return blocks;
}

bool ClaimPolicy::IsOverdue(const ScheduledFetch& fetch, MonotonicTime now) {
  return fetch.denial_time && now - *fetch.denial_time >= kOverdueTime;
}

bool ClaimPolicy::IsClaimDue(const ScheduledFetch& fetch, MonotonicTime now) const {
  // For all fetches together, so that `claim_delay_` bounds the rate of claims.
  if (claim_time_ && now - *claim_time_ < claim_delay_) return false;
  return !fetch.denial_time || now - fetch.claim_time >= kOverdueTime;
}

std::optional<Claim> ClaimPolicy::Update(std::span<const ScheduledFetchPointer> waiting_fetches,
                                         std::span<const ScheduledFetchPointer> fetching_fetches,
                                         bool are_proxies_missing, MonotonicTime now) {
  if (wait_update_time_) futile_wait_time_ += now - *wait_update_time_;
  // A worker that is fetching is not idle, even if no peer ever has anything for it.
  const bool is_idle = !waiting_fetches.empty() && fetching_fetches.empty();
  wait_update_time_ = is_idle ? std::optional(now) : std::nullopt;

  const Duration interval = is_direct_ ? kDirectClaimInterval : kLeaseRenewalInterval;
  const auto is_due = [&](const ScheduledFetchPointer& fetch) { return IsClaimDue(*fetch, now); };
  const bool is_renewal_due =
      !fetching_fetches.empty() && (!claim_time_ || now - *claim_time_ >= interval);
  if (is_claim_pending_ || now < retry_time_ ||
      !(is_renewal_due || std::ranges::any_of(waiting_fetches, is_due)))
    return std::nullopt;

  Claim claim{.object = (waiting_fetches.empty() ? fetching_fetches : waiting_fetches)[0]->object};
  // Renewals come first, because a claim is cut at kMaxClaimedBlocks.
  for (const ScheduledFetchPointer& fetch : fetching_fetches) {
    for (const BlockRequestPointer& request : fetch->requests) {
      if (request->peer != nullptr) continue;
      AddBlocks(fetch, request->blocks, BlockState::kFetching, claim);
      // The age of a request is a lower bound of its response time.
      if (const Duration age = now - request->ticket.start_time; age >= kDirectClaimInterval)
        RecordProxyResponse(request->ticket.size, age);
    }
  }
  for (const ScheduledFetchPointer& fetch : waiting_fetches) {
    const bool is_overdue = IsOverdue(*fetch, now);
    if (fetch->denial_time && !is_overdue) continue;
    fetch->claim_time = now;
    AddBlocks(fetch, fetch->missing_blocks,
              is_overdue ? BlockState::kOverdue : BlockState::kMissing, claim);
  }
  if (response_bytes_ > 0 && !are_proxies_missing) {
    claim.response_time = std::chrono::floor<std::chrono::milliseconds>(
        std::chrono::duration<double>(response_byte_seconds_ / response_bytes_));
  }
  response_bytes_ = response_byte_seconds_ = 0;
  is_claim_pending_ = true;
  if (IsIdle(now)) has_assignment_ = false;
  claim_time_ = now;
  return claim;
}

void ClaimPolicy::AddBlocks(const ScheduledFetchPointer& fetch, std::span<const BlockRange> blocks,
                            BlockState state, Claim& claim) {
  for (const BlockRange& block : blocks) {
    if (claim.blocks.size() == kMaxClaimedBlocks) return;
    claim.blocks.push_back({MakeBlockKey(fetch->object, block.offset), state});
    pending_blocks_.push_back({state == BlockState::kFetching ? nullptr : fetch, block});
  }
}

void ClaimPolicy::HandleAssignment(const Assignment* assignment, MonotonicTime now) {
  is_claim_pending_ = false;
  const std::vector<PendingBlock> blocks = std::exchange(pending_blocks_, {});
  if (assignment == nullptr) {
    // The first retry may go to the other tracker. Further ones would add to a link's overload.
    retry_time_ = now + retry_delay_;
    retry_delay_ = std::clamp<Duration>(2 * retry_delay_, kFirstClaimRetryDelay, kMaxClaimDelay);
    return;
  }
  retry_delay_ = Duration(0);
  has_assignment_ = true;
  worker_count_ = std::max<int64_t>(static_cast<int64_t>(assignment->worker_count), 1);
  window_bytes_ = assignment->window_bytes;
  is_direct_ = assignment->is_direct;
  if (is_direct_) futile_wait_time_ = Duration(0);
  if (assignment->has_duplicates) duplicate_time_ = now;
  bool has_grant = is_direct_;
  bool has_denial = false;
  for (size_t index = 0; index < blocks.size(); ++index) {
    const auto& [fetch, block] = blocks[index];
    if (fetch == nullptr) continue;
    if (is_direct_ || assignment->grants[index]) {
      fetch->granted_blocks.push_back(block);
      has_grant = true;
    } else {
      if (!fetch->denial_time) fetch->denial_time = now;
      has_denial = true;
    }
  }
  if (has_grant) {
    claim_delay_ = Duration(0);
  } else if (has_denial) {
    claim_delay_ = std::max(std::min<Duration>(2 * claim_delay_, assignment->max_claim_delay),
                            kFirstClaimDelay);
  }
}

void ClaimPolicy::RecordIntroductions(size_t peer_count) {
  if (!has_assignment_)
    worker_count_ =
        std::max(worker_count_, kWorkersPerIntroduction * static_cast<int64_t>(peer_count));
}

void ClaimPolicy::RecordProxyResponse(uint64_t size, Duration response_time) {
  response_bytes_ += static_cast<double>(size);
  response_byte_seconds_ += static_cast<double>(size) * ToSeconds(response_time);
}

}  // namespace zenith
