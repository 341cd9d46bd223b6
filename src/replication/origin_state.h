// The state of an origin process. A plain value: origin_machine.h has the function that changes it.
#pragma once

#include <set>

#include "replication/replica_lists.h"
#include "replication/transition.h"

namespace zenith::replication {

// The options, and what the start has found in the directory.
struct OriginConfig {
  ReplicaUrls replica_urls;
  bool is_forced = false;  // Whichever replicas answer count as enough.
  bool allows_replica_removal = false;
  bool has_replica_key = false;
  bool allows_unverified_replicas = false;
  std::optional<uint64_t> accepted_revision;  // The operator has reviewed those up to it.
  bool is_standby = false;  // It yields to any other origin, and takes over once that is lost.
  std::vector<std::string> upstream_urls;
  Duration takeover_timeout = kDefaultTakeoverTimeout;

  bool was_demoted = false;  // See OriginState::is_demoted.
  bool is_restored_copy = false;
  bool has_never_run = false;    // No origin has been ready on this result of `zenith init`.
  uint64_t failed_revision = 0;  // Of an interrupted commit. It must not be issued again.
  uint64_t first_epoch_id = 0;   // Random. Later epochs of this process count up from it.
};

enum class OriginPhase {
  kStarting,
  kNeedsNextRevision,  // A restored origin without replicas waits for the operator.
  kRecovering,         // See RecoveryStep. A standby stays in this phase.
  kBecomingReady,      // It stores its role.
  kStandalone,         // Ready, and without replicas.
  kLeading,            // Ready, with an established epoch.
  kAbandoning,         // It ends its epoch in order to recover again, as after a lost object.
  kReplaced,           // Another origin has established a later epoch.
  kClosing,            // It stops, and stores the last number that it has issued.
  kAnnouncingClose,    // It passes that record on to the replicas.
  kStopped,
};

// The steps of one attempt to recover, in their order. Each names what it waits for.
enum class RecoveryStep {
  kWaiting,
  kQuerying,           // The statuses of enough replicas to overlap every confirmation.
  kDroppingKeyChange,  // The replacement of a restored head whose key change was never confirmed.
  kStoringReview,      // The record, before unexpected revisions are adopted.
  kSyncing,            // The manifests of the responses.
  kCompletingHead,
  kRepairingHead,    // A commit without the lost objects.
  kResettingHead,    // The commit of the replicas' manifest, which abandons the later ones.
  kAwaitingCopies,   // A majority that holds what the origin confirmed without replicas.
  kStoringProposal,  // The new epoch on the origin's own disk.
  kProposing,        // That epoch on a majority.
  // The same processes, which still hold it. kStoringReview and kSyncing follow once more.
  kVerifyingProposal,
  // If the list of replicas changes.
  kAwaitingNewCopies,  // A majority of the new list that holds the head.
  kProposingList,      // The new list on a majority of each list.
  kStoringList,
  kAnnouncingList,  // The last record that the removed replicas receive.
};

struct RecoveryState {
  ReplicaLists lists;
  bool is_forced = false;
  std::optional<Epoch> own_epoch;  // When the recovery began.
  uint64_t skipped_revision = 0;   // The highest that was rejected. The new epoch starts above it.

  // Over all attempts.
  std::vector<Epoch> seen_epochs;  // Excludes `proposal`.
  std::optional<Epoch> proposal;
  // The highest revision that a replica holds and no sync has copied, unless a quorum has shown
  // that it is unconfirmed. An origin below it would supersede that revision.
  std::optional<uint64_t> required_revision;
  std::set<std::string> answered_urls;
  std::set<std::string> answered_instances;
  // By URL, the error of each replica whose latest reply was rejected. It may hold any revision.
  std::map<std::string, Status> rejections;
  bool is_behind = false;
  // By URL, since when each attempt has found a recent heartbeat in `own_epoch` at that replica.
  std::map<std::string, MonotonicTime> heartbeat_start_times;
  bool has_seen_origin_url = false;  // A replica follows a server that has taken over.

  // Of the current attempt.
  RecoveryStep step = RecoveryStep::kWaiting;
  MonotonicTime start_time;   // In kWaiting, that of the next attempt.
  bool is_following = false;  // The attempt of a standby ends after kSyncing.
  bool has_overlap = false;   // Of the responses in kQuerying.
  bool has_proposed = false;  // `query` holds the responses to `proposal`.
  bool is_proposal_verified = false;
  bool is_head_current = false;  // A majority has stored `proposal`.
  StatusQueryResult query;
  std::string obstacle;  // Why the standby could not take over.
  Status completeness;   // Of the head, before it was reset.
  Epoch epoch;           // The result.
};

// A ready origin's view of one replica.
struct ReplicaView {
  std::string url;
  std::optional<NodeStatus> status;  // Unset after an error.
  std::string error;
  uint64_t request_id = 0;  // Of `status`.
  MonotonicTime request_time;

  // Of the replica's current process.
  std::string instance;
  // The head when this origin first heard from it. That covers all that an earlier process may have
  // confirmed.
  uint64_t admission_revision = 0;
  uint64_t first_later_request_id = 0;  // Of the requests that began after its first response.
  // Later responses have shown that it lost no successor's epoch before its start.
  bool is_successor_ruled_out = false;

  uint64_t pending_request_id = 0;  // 0 if no request is outstanding.
  MonotonicTime pending_request_time;
  MonotonicTime retry_time;  // Of the next request, if the replica lags or needs an offer.
  MonotonicTime poll_time;   // Of the next request otherwise.
  Duration retry_delay = kFirstReplicaRetryDelay;
};

struct LeaderState {
  Epoch epoch;  // As offered. The record may hold an extension that is not yet durable.
  uint64_t first_limit = 0;  // With which `epoch` was proposed.
  std::vector<ReplicaView> replicas;
  uint64_t first_confirmable_revision = 0;
  bool is_old_revision_awaited = false;
  MonotonicTime loss_detection_time;
  // Since when another origin's proposal has kept a replica from accepting `epoch`.
  std::optional<MonotonicTime> rival_proposal_time;

  // These outlast a recovery from a lost object.
  std::optional<uint64_t> confirmed_revision;
  std::vector<std::pair<uint64_t, uint64_t>> abandoned_ranges;  // First and last revision.
  // The replica processes that predate this origin's first epoch. Only the operator's start
  // declares that the origin has no successor.
  std::set<std::string> recovery_instances;
  MonotonicTime quorum_time;  // By which no other origin can have confirmed a publish.
};

struct OriginState {
  OriginState(OriginConfig options, const NodeRecord& stored)
      : config(std::move(options)), core(stored) {}

  OriginConfig config;
  NodeCore core;
  OriginPhase phase = OriginPhase::kStarting;
  Status readiness;  // Why the origin is not ready.
  bool is_serving = false;
  bool is_intact = false;  // It has a manifest, and is neither a restored copy nor a follower.
  uint64_t next_epoch_id = config.first_epoch_id;
  std::string url;

  bool is_standby = false;  // Until it has taken over.
  bool is_in_sync = false;  // The standby's last attempt has copied all confirmed revisions.
  std::optional<MonotonicTime>
      origin_loss_time;  // Since when each attempt has found the origin lost.
  // In kReplaced. The driver replaces the machine, and all that depends on the revisions that it
  // has issued, by one with `was_demoted`.
  bool is_demoted = false;

  std::optional<RecoveryState> recovery;
  LeaderState leader;
  std::map<std::string, bool> is_signed_by_url;  // Of each replica's latest status.

  bool is_committing = false;
  uint64_t failed_revision = config.failed_revision;  // The last number of a failed commit.
  uint64_t revision_before_loss = 0;                  // The head when it last abandoned revisions.
  uint64_t first_revision = 0;                        // The next number when it became ready.
  MonotonicTime gap_deadline;
  bool is_empty_revision_running = false;
  MonotonicTime empty_revision_retry_time;

  std::optional<MonotonicTime> stop_deadline;
};

}  // namespace zenith::replication
