// Which replicas a starting origin must hear from, when its --replica options may have changed.
#pragma once

#include <functional>
#include <span>
#include <string>
#include <vector>

#include "replication/epoch_offer.h"
#include "replication/quorum.h"

namespace zenith {

// Decides on the `responses` of some members of one list of `replica_count` replicas.
using QuorumRule =
    std::function<bool(size_t replica_count, std::span<const NodeResponse> responses)>;

// Returns each URL of `lists` once.
ReplicaUrls MergeLists(std::span<const ReplicaUrls> lists);

// Whether `rule` holds for each of `lists` that is not empty.
bool HasQuorumInEach(std::span<const ReplicaUrls> lists, std::span<const NodeResponse> responses,
                     const QuorumRule& rule);

// Returns kFailedPrecondition, naming the option that permits it, if `previous` has a replica that
// `configured` lacks.
Status CheckNoReplicaIsRemoved(const ReplicaUrls& previous, const ReplicaUrls& configured);

// Collects the lists of the epoch records that a recovery sees. Not thread-safe.
class ReplicaLists {
 public:
  explicit ReplicaLists(ReplicaUrls configured) : configured_(std::move(configured)) {}

  // A mirror reports a list without an epoch, which counts only while no epoch is known.
  void AddRecord(const std::optional<Epoch>& epoch, const ReplicaUrls& urls);

  // Returns the lists under which the latest publishes may have been confirmed, the oldest first:
  // several after an interrupted change, and the configured one if there is no other.
  std::vector<ReplicaUrls> ListPrevious() const;
  // Returns those, and the configured list.
  std::vector<ReplicaUrls> ListAll() const;
  bool HasChanged() const { return ListPrevious() != std::vector<ReplicaUrls>{configured_}; }

  // Whether the previous origin had replicas, and so issued only numbers that an epoch reserved.
  bool WereNumbersReserved() const;

  const ReplicaUrls& configured() const { return configured_; }

 private:
  ReplicaUrls configured_;
  std::vector<EpochOffer> records_;  // Those that no established epoch supersedes, by limit.
  uint64_t min_limit_ = 0;
};

}  // namespace zenith
