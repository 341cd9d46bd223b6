// What PeerScheduler decides on, and the I/O that it asks for.
#pragma once

#include <optional>

#include "fetch/peer_policy.h"
#include "http/claim_protocol.h"

namespace zenith {

struct BlockRequest {
  PeerPointer peer;                // Null for the proxies.
  std::vector<BlockRange> blocks;  // In ascending order. For the proxies, they are adjacent.
  SourceLoad::Ticket ticket;       // Of the proxies, or of all peers.
  SourceLoad::Ticket peer_ticket;  // Of `peer`.
  bool is_transferred = false;
  bool is_delivered = false;  // The response had status 200.
  bool is_late = false;
  bool is_required = false;  // See kRequiredHeader.
  bool lacks_grant = false;  // It went to the proxies while the worker needed no grants.
  bool is_withdrawn = false;
};
using BlockRequestPointer = std::shared_ptr<BlockRequest>;

// A run of adjacent blocks that a worker needs. Its creator sets the first four fields.
struct ScheduledFetch {
  ObjectKey object = 0;
  std::vector<BlockRange> blocks;
  bool is_demand = false;
  bool is_finished = false;  // The scheduler then forgets it.

  std::vector<BlockRange> missing_blocks;
  std::vector<BlockRequestPointer> requests;  // In progress, the oldest first.
  std::vector<PeerPointer> asked_peers;       // Those in `requests`, and those that lack a block.
  MonotonicTime start_time;
  std::optional<MonotonicTime> far_time;      // From when peers in other racks may be asked.
  bool lacks_holder = false;                  // Spares the search until an inventory changes.
  std::optional<MonotonicTime> refusal_time;  // Of the oldest refusal in `asked_peers`.
  bool is_required = false;                   // See kRequiredHeader.
  std::optional<MonotonicTime> failure_time;  // When it fails. Set once the proxies have failed.
  std::optional<MonotonicTime> listing_time;  // Since when only unavailable peers list its blocks.

  // These belong to ClaimPolicy.
  std::optional<MonotonicTime> wait_time;    // Since when it needs a grant.
  std::optional<MonotonicTime> denial_time;  // Of the first denial.
  MonotonicTime claim_time;                  // Of the latest claim.
  std::vector<BlockRange> granted_blocks;
};
using ScheduledFetchPointer = std::shared_ptr<ScheduledFetch>;

// A worker implements it with HTTP, and the simulation of a storm with modeled links. Each request
// is answered once, by the named method of PeerScheduler, and never inside the call that starts it.
class PeerNetwork {
 public:
  virtual ~PeerNetwork() = default;

  // EndTransfer, and after the verification EndRequest.
  virtual void RequestBlocks(const ScheduledFetchPointer& fetch,
                             const BlockRequestPointer& request) = 0;
  // Cancels the request of `fetch` at the proxies, which still ends as above.
  virtual void WithdrawRequest(const ScheduledFetchPointer& fetch,
                               const BlockRequestPointer& request) = 0;
  // HandleInventory. It starts at `peer->inventory_index`.
  virtual void RequestInventory(const PeerPointer& peer, bool is_long_poll) = 0;
  // HandleAssignment.
  virtual void SendClaim(Claim claim) = 0;
  // The proxies have failed `fetch`, and no peer can deliver it. May be repeated until the fetch
  // `is_finished`.
  virtual void FailFetch(const ScheduledFetchPointer& fetch) = 0;

  // True if the proxies have lately sent many bytes only after a fetch of their own.
  virtual bool AreProxiesMissing(MonotonicTime now) const = 0;
};

}  // namespace zenith
