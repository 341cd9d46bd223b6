// Which worker of a site may fetch a block from the proxies while the others wait for peers.
#pragma once

#include <array>
#include <optional>
#include <random>

#include "base/clock.h"
#include "base/recent_map.h"
#include "http/claim_protocol.h"

namespace zenith {

using WorkerId = uint32_t;

// The first worker that claims a block gets a lease, which it renews while it is fetching. Another
// gets the block only if it is overdue there and the lease has expired, so a lost grantee costs one
// more copy, however many workers wait. Uses about 30 MiB at most. No I/O; not thread-safe.
class BlockLeases {
 public:
  struct Decision {
    bool is_granted = true;
    // A random earlier claimant. Each is connected to one before it, and so to the grantee.
    std::optional<WorkerId> other_claimant;
  };

  // `delay` is how long a block may take from its grant to the last worker, beyond an idle site's
  // time.
  Decision ClaimBlock(const ClaimedBlock& block, WorkerId worker, Duration delay, MonotonicTime now,
                      std::minstd_rand& random);

 private:
  struct Lease {
    MonotonicTime grant_time;
    MonotonicTime renewal_time;
    WorkerId grantee = 0;
    uint32_t claim_count = 0;
    std::array<WorkerId, 4> claimants = {};  // A reservoir sample.
  };

  // At the proxies' 6 GB/s and 40 KB per block, this covers more than kLeaseMemoryTime / 2.
  RecentMap<BlockKey, Lease> leases_{229'000};
};

}  // namespace zenith
