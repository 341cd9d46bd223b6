// The parts of the origin's machine. Internal to the replication library.
#pragma once

#include "replication/origin_machine.h"

namespace zenith::replication {

// origin_machine.cc

// Returns kFailedPrecondition if an origin that knows no epoch needs --next-revision.
Status CheckNextRevisionIsKnown(const OriginState& state, const RepositoryHead& head);
// Changes the record. `epoch` is not durable yet.
void SetOwnEpoch(const OriginState& state, Transition& transition, const Epoch& epoch,
                 const ReplicaUrls& urls);
RequestStatus MakeOfferRequest(const OriginState& state, const Epoch& epoch,
                               const ReplicaUrls& urls);
uint64_t ComputeNextRevision(const OriginState& state, uint64_t head_revision);

// origin_authentication.cc

// Fails unless `status` is that of a replica, with a signature if that is required.
Status CheckStatusSource(const OriginState& state, const NodeStatus& status);
// Learns the bindings of URLs to names that the responses of `query` report, and then moves each
// response that contradicts one to the errors.
void RejectImpostors(NodeRecord& record, StatusQueryResult& query);
// For a ready origin. Binds an unbound `url`, and notes whether `status` is signed.
Status AuthenticateReplica(OriginState& state, Transition& transition, const std::string& url,
                           const NodeStatus& status);
// Names the replicas whose unsigned statuses are accepted. Empty if there is none.
std::string GetSignatureWarning(const OriginState& state);

// origin_recovery.cc

void StartRecovery(OriginState& state, Transition& transition);
// Returns true once `state.recovery->epoch` is established.
bool AdvanceRecovery(OriginState& state, Transition& transition);

// suspect_revisions.cc

// False if the manifest of `status` is not above `head`, or the key list of `head` rules it out.
bool CanAdopt(const RepositoryHead* head, const NodeStatus& status);
// Whether an offer under the key of its manifest has made the replica follow a URL that is neither
// this server's nor one of its upstreams. Without access to a server or its traffic, a thief of the
// signing key has no other way to deliver a revision.
bool HasFollowedUnknownOrigin(const OriginState& state, const NodeStatus& status);
// Call before the adoption of the manifest of `status`, if that needs a review.
void AddToReview(Transition& transition, const NodeStatus& status);
// Removes the manifests that no origin has issued from `state.recovery->query`, or else their whole
// responses.
void RejectForgedRevisions(OriginState& state, Transition& transition);
// Removes the newest responses from `recovery.query` for as long as `rule` holds without them.
void RejectUnconfirmedRevisions(RecoveryState& recovery, Transition& transition,
                                const QuorumRule& rule);
// Returns the manifest that must replace the head of a restored directory, if the responses show
// that its key list is unconfirmed and rules out a later revision of the replicas.
std::optional<std::string> FindManifestAfterLostKeyChange(const OriginState& state,
                                                          const RepositoryHead* head);

// origin_standby.cc

bool StartsAsStandby(const OriginState& state);
// Whether the replicas may lack this server as an --upstream, so that its offers must name its URL.
bool NeedsOwnUrl(const OriginState& state);
void BecomeStandby(OriginState& state, Transition& transition);
// Stops the origin for good, because `status`, of the replica at `url`, has a later epoch.
void YieldToSuccessor(OriginState& state, Transition& transition, const std::string& url,
                      const NodeStatus& status);
// Whether the origin becomes a standby if the epoch of `status` replaces its own.
bool IsDemotedBy(const OriginState& state, const NodeStatus& status);
// Returns the response of the recovery's query whose epoch a starting origin must not replace.
const NodeResponse* FindSuccessor(const OriginState& state);
// For a server with --standby on an intact directory, which may be an image of the running
// origin's. Updates `heartbeat_start_times` from the recovery's query, and returns the response of
// a replica that keeps receiving heartbeats in that directory's epoch.
const NodeResponse* TrackHeartbeatsOfOwnEpoch(OriginState& state, MonotonicTime now);
// Whether the responses of this attempt and the earlier ones let a standby take over.
bool ShouldTakeOver(OriginState& state, const Transition& transition);
// Removes the responses whose revision too few replicas have reached for it to be confirmed.
void KeepConfirmedRevisions(OriginState& state);
// Schedules the standby's next attempt.
void FinishFollowing(OriginState& state, Transition& transition, const StatusQueryResult& synced);

// origin_leader.cc

void StartLeading(OriginState& state, Transition& transition);
// Ignores `received` unless it answers the pending request to a replica.
void RecordReplicaStatus(OriginState& state, Transition& transition, StatusReceived& received);
void AdvanceLeader(OriginState& state, Transition& transition);
// Whether only an empty revision can supersede, or make confirmable, what earlier epochs have left.
bool NeedsEmptyRevision(const LeaderState& leader, uint64_t head_revision);

// origin_quorums.cc

// Whether a majority may have lost their epochs since this origin's start.
bool HasUnverifiedMajority(const LeaderState& leader);
// Whether a replica holds the proposal of an origin that started after this one. Only a quorum
// without it shows that it has failed.
bool HasLaterProposal(const LeaderState& leader);
// Whether `replica` may have lost the epoch of a successor of this origin when it restarted.
bool MayHaveLostLaterEpoch(const LeaderState& leader, const ReplicaView& replica);
// Whether a confirmation quorum has held the epoch in response to `request_id` or later requests,
// which proves that no other origin had taken over before.
bool HasQuorumSince(const LeaderState& leader, uint64_t request_id);
bool CanAdmit(const LeaderState& leader, const ReplicaView& replica);
// An origin that loses its disk learns from the replicas which servers have confirmed.
bool HoldsNames(const NodeRecord& record, const NodeStatus& status);
// Returns why too few replicas could confirm a publish now, or an empty string.
std::string GetQuorumWarning(const LeaderState& leader, uint64_t head_revision);
// Establishes an extension, and raises the quorum time and the confirmed revision.
void UpdateQuorums(OriginState& state, uint64_t head_revision);

inline constexpr char kUnverifiedMajorityWarning[] =
    "no publish is confirmed, because a majority of the replicas have an empty or restored "
    "directory and may have lost the epoch of another origin; unless another origin has replaced "
    "this one, restart it";

}  // namespace zenith::replication
