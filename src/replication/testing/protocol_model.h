// An explicit-state model checker for the replication protocol.
//
// Every message exchange is one step that may be postponed forever, which covers partitions and
// pauses. An origin reads the replicas one at a time, so its knowledge may be outdated. A replica
// may copy any higher revision ever issued and receive any epoch record ever made, which covers
// siblings and delayed or duplicated messages. A lost disk returns with any earlier content,
// undetected. Only an origin that knows no epoch relies on detecting that its disk is old.
#pragma once

#include <cstddef>
#include <string>

namespace zenith {

struct ModelBounds {
  int replica_count = 3;  // At most 4.
  int origin_count = 1;   // With 2, both may run at once, each on its own disk.
  int start_count = 2;    // Of origins, in all. At most 4.
  int publish_count = 2;
  int disk_loss_count = 0;
  int extension_count = 0;
  int reserved_count = 2;      // Revision numbers per epoch or extension.
  bool has_rotation = false;   // The first publish replaces the signing key.
  int unreplicated_count = 0;  // Publishes that the origin confirmed before it had replicas.
};

// Each value removes one rule or assumption of the protocol.
enum class Weakening {
  kNone,
  kNoReservation,
  kSmallEpochQuorum,
  kAnyClosedEpoch,
  kAcceptAnyHigherLimit,
  kSmallConfirmationQuorum,
  kAdmitBeforeCatchUp,
  kConfirmAnyHead,
  kConfirmWithoutEpoch,
  kSmallQueryQuorum,
  kRestartedReplicasVote,
  kOneMoreStaleNode,
  kLostRotationVoids,
  kRestoreWithoutNextRevision,
};

enum class Violation {
  kNone,
  kReusedRevision,  // One revision number was issued twice.
  kLostPublish,     // A recovered head, or a later revision, lacks a confirmed publish.
};

struct ModelResult {
  Violation violation = Violation::kNone;
  std::string trace;  // The steps that lead to the violation.
  size_t state_count = 0;
  int max_confirmed_count = 0;
};

// Visits every reachable state, or stops at the first violation.
ModelResult ExploreProtocol(const ModelBounds& bounds, Weakening weakening);

}  // namespace zenith
