// The parts of a replica's machine. Internal to the replication library.
#pragma once

#include "replication/replica_machine.h"

namespace zenith::replication {

// replica_membership.cc

// Answers the queued offers, one at a time, each after the record has been written.
void HandleOffers(ReplicaState& state, Transition& transition);
// Takes over the list of confirming replicas from `status` if it is of a later epoch.
void DiscoverReplicas(ReplicaState& state, const NodeStatus& status);
// Until a node has named the confirming replicas, a mirror uses those that it has recorded.
const ReplicaUrls& GetReplicaUrls(const ReplicaState& state);
// Learns from the `responses` of the attempt's `queried_urls`. Returns whether that list is
// current.
bool RecordResponses(ReplicaState& state, Transition& transition,
                     std::span<const NodeResponse> responses);
// Whether `status` is that of an origin that accepts publishes.
bool IsReadyOrigin(const NodeStatus& status);
// Unlike the origin, a replica cannot count on the origin's disk when all replicas have answered.
bool HoldEveryConfirmation(size_t replica_count, std::span<const NodeResponse> responses);

// replica_catch_up.cc

// Starts kQueryingUpstreams.
void StartCatchUp(ReplicaState& state, Transition& transition);
// For kQueryingUpstreams to kSyncing. Returns OK once the replica holds every confirmed revision,
// and otherwise what it is waiting for, or nullopt while the attempt continues.
std::optional<Status> AdvanceCatchUp(ReplicaState& state, Transition& transition);

}  // namespace zenith::replication
