// The revisions and disks of a simulation. Each publish adds one object, and both are one bit.
#pragma once

#include <memory>
#include <span>

#include "replication/epoch_history.h"
#include "replication/events.h"

namespace zenith::replication {

struct SimulatedRevision {
  RepositoryHead head;  // Its text is the index in the simulation's list of revisions.
  uint64_t publishes = 0;
  bool is_forged = false;

  uint64_t number() const { return head.manifest.revision; }
  bool is_rotated() const { return head.key_list.number > 1; }
};
using RevisionPointer = std::shared_ptr<const SimulatedRevision>;

RevisionPointer MakeFirstRevision();
// Returns the successor of `parent` that adds `publish`, which may be 0. With `rotates_key`, it
// replaces the signing key, which voids what the old key signs after `parent`.
RevisionPointer MakeRevision(const SimulatedRevision& parent, size_t index, uint64_t number,
                             uint64_t publish, bool rotates_key);

struct SimulatedDisk {
  NodeRecord record;
  RevisionPointer head;
  uint64_t objects = 0;
  bool is_restored_copy = false;
};

// The verdict of the trust rules: whether a node with `disk` moves to `offered`, keeps its head, or
// refuses a higher revision.
StatusOr<bool> ShouldAdopt(const SimulatedDisk& disk, const SimulatedRevision& offered,
                           std::span<const EpochHistory> peer_histories, bool is_replica);

}  // namespace zenith::replication
