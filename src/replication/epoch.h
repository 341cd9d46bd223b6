// The rules of the replication protocol, without I/O. docs/replication.md explains them, and
// protocol_model_test.cc checks them exhaustively.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

namespace zenith {

// One origin process's reservation of the revision numbers from `first_revision` to `limit`.
struct Epoch {
  // Random, and different for each attempt to establish an epoch.
  uint64_t id = 0;
  uint64_t first_revision = 0;
  uint64_t limit = 0;
  // This record may replace another epoch's record whose limit is at most this. At first it is the
  // highest limit that recovery saw. It rises to `limit` once a quorum has stored that limit.
  uint64_t replaceable_limit = 0;
  // Set by a graceful stop: the epoch issued no number above this one.
  std::optional<uint64_t> last_revision;

  bool IsEstablished() const { return replaceable_limit == limit; }
  bool operator==(const Epoch&) const = default;
};

// The number of replicas that confirm a publish or extend an epoch.
constexpr size_t GetConfirmationQuorum(size_t replica_count) { return (replica_count + 1) / 2; }

// The number of replicas that overlap every confirmation quorum, and that establish an epoch.
constexpr size_t GetMajority(size_t replica_count) { return replica_count / 2 + 1; }

// Whether `answer_count` distinct replicas, of which `voter_count` are voters, together hold every
// confirmed publish. A replica that is no voter has restarted, possibly with an old disk.
constexpr bool OverlapsEveryConfirmation(size_t replica_count, size_t answer_count,
                                         size_t voter_count) {
  return voter_count >= GetMajority(replica_count) || answer_count >= replica_count;
}

// Whether a replica that holds `stored` may accept `offered`.
bool CanReplaceEpoch(const Epoch& stored, const Epoch& offered);

// Returns the epoch for an origin whose recovery found `seen_epochs` and `head_revision`. It
// reserves at least `reserved_count` numbers, none of which an earlier origin may have issued.
Epoch PlanEpoch(uint64_t id, std::span<const Epoch> seen_epochs, uint64_t head_revision,
                uint64_t reserved_count);

// Returns the lowest revision that an origin may confirm in `epoch`. That is the recovered head,
// unless an unreachable replica may hold a higher revision that does not descend from it: a later
// recovery would prefer that one, so only a revision of the new epoch is safe.
uint64_t GetFirstConfirmableRevision(const Epoch& epoch, std::span<const Epoch> seen_epochs,
                                     uint64_t head_revision);

}  // namespace zenith
