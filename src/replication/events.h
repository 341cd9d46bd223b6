// The inputs and outputs of a node's state machine. A driver carries out each action
// asynchronously, and answers each one that has a result with exactly one event.
#pragma once

#include <variant>

#include "base/logging.h"
#include "replication/epoch_offer.h"
#include "replication/node_record.h"
#include "replication/quorum.h"
#include "replication/repository_head.h"
#include "replication/tuning.h"

namespace zenith::replication {

// Actions.

// Atomically and durably replaces the record. One is outstanding at most. Result: RecordStored.
struct StoreRecord {
  NodeRecord record;
};

// Result: StatusReceived, which is an error for a node of another repository.
struct RequestStatus {
  uint64_t id = 0;
  std::string url;
  std::optional<EpochOffer> offer;         // To sign and send with the request.
  std::optional<uint64_t> after_revision;  // The node may wait a second for a later revision.
  std::chrono::milliseconds timeout = kStatusTimeout;
  // Set by an origin that has a quorum. The replica gets a HeartbeatReceived.
  std::optional<uint64_t> heartbeat_epoch_id;
};

// An operation on the repository. One is outstanding at most. Result: TaskFinished.
struct RunTask {
  enum class Type {
    kSyncToResponses,  // SyncNewestFirst for `query`.
    kMarkCaughtUp,     // The directory no longer counts as a restored copy.
    // Of an origin.
    kCompleteHead,  // Fetches from `source_urls` what the head reaches and the repository lacks.
    kReplaceHead,   // Commits `manifest`, which verifies without regard to the stored key list.
    kResetHead,     // Commits `manifest`, which is earlier than the head.
    // Succeeds if the head needs a lost object, as one of `missing_objects` may be, that no replica
    // delivers and that `manifest` does not need.
    kDetectLoss,
    kForgetAbsentObjects,  // Removes their corruption marks.
    // Of a replica.
    kValidateHead,  // Fails unless the head matches the trusted root key.
    kCheckHead,     // Completes and repairs the head.
    kRepairHead,    // Repairs the head, if the check of the directory has finished.
  };

  Type type = Type::kSyncToResponses;
  StatusQueryResult query;
  std::string manifest;
  ReplicaUrls source_urls;
  std::vector<Hash> missing_objects;
  // If set, a commit proceeds without a lost object that all of these replicas deny having.
  std::optional<ReplicaUrls> loss_witness_urls;
};

// Commits a revision with the current tree, like a publish. Result: EmptyRevisionFinished.
struct CommitEmptyRevision {};

// Responds to an OfferReceived, with the node's status unless `error` is set.
struct AnswerOffer {
  uint64_t id = 0;
  Status error;
  bool should_poll_upstreams = false;
};

struct WriteLog {
  LogLevel level = LogLevel::kInfo;
  std::string text;
  Status recurring_error;  // Set by a retry loop, whose lines the driver throttles.
};

using Action =
    std::variant<StoreRecord, RequestStatus, RunTask, CommitEmptyRevision, AnswerOffer, WriteLog>;

struct Output {
  std::vector<Action> actions;
  MonotonicTime wake_time = MonotonicTime::max();  // Of the next Tick. Replaces the earlier one.
};

// Events.

// Starts the machine, and reports that time has passed. Harmless at any moment.
struct Tick {};

struct RecordStored {
  Status result;
};

struct StatusReceived {
  uint64_t id = 0;
  StatusOr<NodeStatus> status;
};

struct TaskFinished {
  Status result;
  StatusQueryResult query;        // After kSyncToResponses.
  Status missing_object_error;    // Of reading the stored copy of what kCompleteHead did not get.
  bool is_store_checked = false;  // Every object of the head has been checked since the start.
};

// An origin's commit of GetNextRevision lies between these two.
struct CommitStarted {};
struct CommitFinished {
  uint64_t used_revision = 0;  // Set if the manifest may have been visible despite a failure.
};

struct EmptyRevisionFinished {
  Status result;
};

// A publisher waits for a confirmation.
struct ConfirmationAwaited {};

struct StopRequested {};

// The URL at which the replicas reach an origin.
struct ListeningStarted {
  std::string url;
};

struct HeartbeatReceived {
  uint64_t epoch_id = 0;
  std::optional<PublicKey> signer;  // Of this epoch ID and of `sequence_number`.
  uint64_t sequence_number = 0;     // Rises with each request of the origin's process.
};

// A replica has verified the signature of `offer`.
struct OfferReceived {
  uint64_t id = 0;
  EpochOffer offer;
};

// What a replica's polls of its upstreams have achieved since its start.
struct UpstreamsPolled {
  ReplicaUrls urls;
  ReplicaUrls working_urls;
  bool has_tried_every_upstream = false;
  bool has_reached_origin = false;
  bool has_reached_copy = false;
  bool has_fresh_timestamp = false;    // The origin has vouched for a stored head since the start.
  bool is_origin_unreachable = false;  // The upstream that has last answered as an origin.
  ReplicaUrls unreachable_urls;        // Their last poll has returned no manifest.
};

using Event =
    std::variant<Tick, RecordStored, StatusReceived, TaskFinished, CommitStarted, CommitFinished,
                 EmptyRevisionFinished, ConfirmationAwaited, StopRequested, ListeningStarted,
                 HeartbeatReceived, OfferReceived, UpstreamsPolled>;

// What holds when an event is handled.
struct Environment {
  MonotonicTime now;
  const RepositoryHead* head = nullptr;  // Null while there is no manifest.
};

}  // namespace zenith::replication
