#include "proxy/block_leases.h"

#include "proxy/tuning.h"

namespace zenith {

using namespace proxy_tuning;  // NOLINT(google-build-using-namespace)

BlockLeases::Decision BlockLeases::ClaimBlock(const ClaimedBlock& block, WorkerId worker,
                                              Duration delay, MonotonicTime now,
                                              std::minstd_rand& random) {
  Lease* lease = leases_.Find(block.key);
  if (lease == nullptr ||
      now - lease->renewal_time > kLeaseMemoryTime + kDelaysPerLeaseMemory * delay) {
    leases_.InsertOrAssign(block.key, {now, now, worker, 1, {worker}});
    return {};
  }
  Decision decision;
  auto& claimants = lease->claimants;
  const WorkerId claimant =
      claimants[random() % std::min<size_t>(lease->claim_count, claimants.size())];
  if (claimant != worker || lease->grantee != worker)
    decision.other_claimant = claimant != worker ? claimant : lease->grantee;
  if (block.state != BlockState::kOverdue && lease->grantee != worker) {
    const size_t index = lease->claim_count < claimants.size()
                             ? lease->claim_count
                             : random() % (lease->claim_count + 1);
    if (index < claimants.size()) claimants[index] = worker;
    ++lease->claim_count;
  }
  const bool is_expired =
      now - lease->renewal_time > kLeaseTime + delay ||
      now - lease->grant_time > kMaxRenewedLeaseTime + kDelaysPerRenewedLease * delay;
  decision.is_granted =
      lease->grantee == worker || (is_expired && block.state != BlockState::kMissing);
  if (decision.is_granted) {
    if (std::exchange(lease->grantee, worker) != worker) lease->grant_time = now;
    lease->renewal_time = now;
  }
  return decision;
}

}  // namespace zenith
