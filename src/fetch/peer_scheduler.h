// Assigns fetches to peers and to the proxies. journal/peer-sets.md and journal/block-claims.md
// have the measurements.
#pragma once

#include <random>

#include "fetch/claim_policy.h"
#include "fetch/peer_set.h"

namespace zenith {

// Speculative fetches queue behind a window per source, and are assigned only when they leave the
// queue. A late request is hedged at another source. While the proxies are saturated, a block that
// no peer has goes to them only with the tracker's grant.
//
// It has no I/O, clock or thread of its own, so the simulation of a storm runs it unchanged. Only
// Advance uses `network`; call it after the other methods. Not thread-safe.
class PeerScheduler {
 public:
  struct InventoryResponse {
    InventoryUpdate update;
    bool is_downloading = false;
    bool supports_long_polls = false;
    std::optional<Duration> response_time;  // Unknown for a long poll.
  };

  PeerScheduler(PeerNetwork* network, uint32_t seed) : network_(*network), random_(seed) {}

  void AddFetch(const ScheduledFetchPointer& fetch, MonotonicTime now);
  // Starts the requests that are due. Returns when to call it again if nothing else happens.
  std::optional<MonotonicTime> Advance(MonotonicTime now);

  // A request that is not `is_delivered` has failed, or was refused or cancelled.
  void EndTransfer(BlockRequest& request, bool is_delivered, MonotonicTime now);
  // `blocks` are those that have arrived intact. If the proxies have delivered none, the fetch is
  // left to the peers.
  void EndRequest(ScheduledFetch& fetch, const BlockRequestPointer& request,
                  std::span<const BlockRange> blocks, MonotonicTime now);

  void AddPeers(std::span<const Introduction> peers, MonotonicTime now);
  // `response` is null if the peer has refused or failed.
  void HandleInventory(Peer& peer, const InventoryResponse* response, MonotonicTime now);
  void RecordFailure(const Peer& peer, MonotonicTime now) { peer_set_.RecordFailure(peer, now); }
  // See ClaimPolicy::HandleAssignment.
  void HandleAssignment(const Assignment* assignment, MonotonicTime now);

  bool AreProxiesSaturated(MonotonicTime now) const { return claims_.AreProxiesSaturated(now); }
  const std::vector<ScheduledFetchPointer>& fetches() const { return fetches_; }

 private:
  // The state of one call of Advance.
  struct Pass {
    bool IsInClaimWindow(const ScheduledFetch& fetch) const;
    void AddToClaimWindow(const ScheduledFetch& fetch);

    MonotonicTime now;
    bool needs_grants = false;
    bool has_proxy_window = false;
    bool withdraws_requests = false;
    bool has_near_peer = false;
    int64_t claim_window_bytes = 0;          // What is left of it.
    std::vector<ObjectKey> claimed_objects;  // The first kMinClaimedObjects.
    bool lacks_holder = false;
    std::vector<ScheduledFetchPointer> waiting_fetches;
  };

  Pass BeginPass(MonotonicTime now);
  void HandleStall(ScheduledFetch& fetch, MonotonicTime now);
  bool IsBelowRequestLimit(const ScheduledFetch& fetch, size_t claimed_count, MonotonicTime now);
  bool IsExemptFromGrants(const ScheduledFetch& fetch, MonotonicTime now) const;
  bool MayClaim(ScheduledFetch& fetch, const Pass& pass);
  bool IsListedByPeer(const ScheduledFetch& fetch) const;
  bool MayPeerDeliver(const ScheduledFetch& fetch) const;
  void AssignFetch(const ScheduledFetchPointer& fetch, Pass& pass);
  bool IsLate(const ScheduledFetch& fetch, MonotonicTime now) const;
  PeerPolicy::Choice ChooseSource(ScheduledFetch& fetch, bool is_urgent, const Pass& pass);
  // Returns true if `fetch` has no request at the proxies, or that one is withdrawn.
  bool WithdrawExcessRequest(const ScheduledFetchPointer& fetch, const Pass& pass);
  void RequestWithGrant(const ScheduledFetchPointer& fetch, Pass& pass);
  void RequestFromPeer(const ScheduledFetchPointer& fetch, const PeerPointer& peer,
                       MonotonicTime now);
  // Requests the run from the first of `blocks` to the last.
  void RequestFromProxies(const ScheduledFetchPointer& fetch, std::span<const BlockRange> blocks,
                          const Pass& pass);
  void RefreshInventories(const Pass& pass);

  PeerNetwork& network_;
  std::minstd_rand random_;
  std::vector<ScheduledFetchPointer> fetches_;  // The oldest first.
  PeerSet peer_set_;
  PeerPolicy policy_;
  ClaimPolicy claims_;
  std::optional<MonotonicTime> peer_delivery_time_;
  MonotonicTime proxy_stall_end_time_;  // Until then, every request to a peer `is_required`.
  bool is_overdue_ = false;             // In the last pass, a fetch was.
};

}  // namespace zenith
