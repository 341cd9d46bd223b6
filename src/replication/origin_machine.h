// The origin's side of the replication protocol, without I/O. See docs/replication.md.
#pragma once

#include "replication/origin_state.h"

namespace zenith::replication {

Output HandleEvent(OriginState& state, Event event, const Environment& environment);

// Refuses a `config` that `record` alone shows to remove replicas. Recovery checks the rest.
Status CheckReplicaList(const OriginConfig& config, const NodeRecord& record,
                        const RepositoryHead* head);

// Unavailable, with the reason, until recovery has finished; kFailedPrecondition if the origin
// needs the operator.
Status CheckReady(const OriginState& state);

// Returns the number of the next manifest. kResourceExhausted while the reserved ones are used up.
StatusOr<uint64_t> GetNextRevision(const OriginState& state, const RepositoryHead* head);

// Whether ceil(R/2) voters serve `revision`, which the history of the head includes.
bool IsConfirmed(const OriginState& state, uint64_t revision);

// Returns kFailedPrecondition, with instructions for the operator, if a review is pending.
Status CheckNoReviewIsPending(const NodeRecord& record);

// Whether the origin ignores the statuses that no replica key has signed.
bool RequiresSignatures(const OriginState& state);

// Fills in what only the machine knows.
void AddStatus(const OriginState& state, NodeStatus& status);

}  // namespace zenith::replication
