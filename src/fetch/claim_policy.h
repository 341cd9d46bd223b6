// When a worker needs the tracker's grant for the proxies, and when it asks for one.
#pragma once

#include "fetch/peer_network.h"
#include "fetch/peer_set.h"

namespace zenith {

// A worker whose claims are granted leads the storm, and claims at once. One whose claims are
// denied follows, and claims ever later, because its peers will have the blocks by then. Grants are
// hints: waiting for them is bounded. journal/block-claims.md has the reasons.
//
// No I/O; not thread-safe.
class ClaimPolicy {
 public:
  // False if the worker may use the proxies freely.
  bool NeedsGrants(const PeerSet& peers, MonotonicTime now) const;
  // True if the worker has sent no claim lately. A storm may have begun meanwhile, so it
  // NeedsGrants until its next claim is answered. Demand that comes before that claim is exempt, so
  // that a lone miss waits for nothing.
  bool IsIdle(MonotonicTime now) const;
  // True if the tracker has lately reduced the window of a worker that needs grants.
  bool AreProxiesSaturated(MonotonicTime now) const {
    return !is_direct_ && window_bytes_ < kMaxGrantWindowBytes && !IsIdle(now);
  }
  // The number of speculative requests that the worker may have at the proxies.
  size_t GetRequestLimit() const;
  uint64_t window_bytes() const { return window_bytes_; }
  // True if the tracker has seen other workers claim the same blocks.
  bool HasDuplicates(MonotonicTime now) const {
    return duplicate_time_ && now - *duplicate_time_ < fetch_tuning::kDeliveryLifetime;
  }

  // Returns the missing blocks of `fetch` that may be requested from the proxies now. If there are
  // none, the fetch counts as waiting for a grant. Speculative fetches whose wait has timed out go
  // one at a time: not while the worker `is_fetching` from the proxies.
  std::vector<BlockRange> TakeGrantedBlocks(ScheduledFetch& fetch, bool is_fetching,
                                            MonotonicTime now) const;
  static bool IsOverdue(const ScheduledFetch& fetch, MonotonicTime now);

  // Call after each scheduling pass, with the fetches that wait for a grant, the oldest first, and
  // those that have a request at the proxies. Returns the claim to send, if one is due.
  std::optional<Claim> Update(std::span<const ScheduledFetchPointer> waiting_fetches,
                              std::span<const ScheduledFetchPointer> fetching_fetches,
                              bool are_proxies_missing, MonotonicTime now);
  // `assignment` answers the last claim. It is null if the tracker has failed, and another is to be
  // asked.
  void HandleAssignment(const Assignment* assignment, MonotonicTime now);

  void RecordIntroductions(size_t peer_count);
  void RecordProxyResponse(uint64_t size, Duration response_time);
  void RecordPeerDelivery() { futile_wait_time_ = Duration(0); }

 private:
  struct PendingBlock {
    ScheduledFetchPointer fetch;  // Null unless the block waits for a grant.
    BlockRange block;
  };

  Duration GetWaitTimeout() const;
  bool IsClaimDue(const ScheduledFetch& fetch, MonotonicTime now) const;
  void AddBlocks(const ScheduledFetchPointer& fetch, std::span<const BlockRange> blocks,
                 BlockState state, Claim& claim);

  bool is_direct_ = true;
  bool has_assignment_ = false;
  int64_t worker_count_ = 1;
  uint64_t window_bytes_ = kMaxGrantWindowBytes;
  bool is_claim_pending_ = false;
  std::vector<PendingBlock> pending_blocks_;  // Those of the last claim.
  std::optional<MonotonicTime> claim_time_;
  std::optional<MonotonicTime> duplicate_time_;
  Duration claim_delay_{0};
  Duration retry_delay_{0};  // After the next claim that fails.
  MonotonicTime retry_time_;
  // Of the proxies' responses since the last claim.
  double response_bytes_ = 0;
  double response_byte_seconds_ = 0;
  Duration futile_wait_time_{0};  // Since the last delivery from a peer.
  std::optional<MonotonicTime> wait_update_time_;
};

}  // namespace zenith
