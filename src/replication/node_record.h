// All that the replication protocol stores on a node. See docs/replication.md.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "replication/node_status.h"

namespace zenith::replication {

enum class Role {
  // The directory has issued its revisions itself. An origin on any other directory takes this role
  // once it has recovered, because that directory may lack issued revisions.
  kOrigin,
  kReplica,  // It may belong to the confirming replicas.
  kMirror,   // It has never accepted an offer, or every URL of the list leads to another process.
};

// How far a replica has come since it lost its disk.
enum class SyncPhase {
  kFirstSync,   // It has started without a manifest, and has not caught up since.
  kUnverified,  // It may have lost an epoch, which catching up does not copy.
  kVerified,    // An origin has admitted it since.
};

// Why an origin's directory has last been a standby's. It is kNone once the server has taken over.
enum class StandbyCause {
  kNone,
  kOption,       // The operator's choice, so a start without --standby promotes the server.
  kReplacement,  // Another origin has replaced it. --promote turns this into kOption.
};

// Revisions that an origin with an intact directory has found on its replicas, or that those may
// have from an unknown origin. Its device was then rolled back, a second origin has run, or the
// signing key is stolen.
struct PendingReview {
  uint64_t own_revision = 0;
  uint64_t recovered_revision = 0;
  // A rollback undoes neither of these.
  bool changes_format_version = false;
  bool changes_purge_list = false;
  bool operator==(const PendingReview&) const = default;
};

struct NodeRecord {
  // Whether the file was corrupt, and no epoch has been stored since.
  bool IsEpochLost() const { return role == Role::kReplica && !epoch; }
  bool operator==(const NodeRecord&) const = default;

  Role role = Role::kMirror;
  SyncPhase phase = SyncPhase::kVerified;

  // A mirror keeps the epoch that it had as a replica, which still fences old origins.
  std::optional<Epoch> epoch;
  ReplicaUrls replica_urls;      // Of `epoch`.
  std::optional<Hash> key_list;  // See EpochHistory.
  std::optional<RepositoryIdentity> repository;
  ReplicaNames replica_names;
  // Of the origin of `epoch`, if that has taken over as a standby. The replicas follow it there.
  std::string origin_url;

  // Of an origin.

  // No revision up to this one is abandoned. Replicas cannot show that a revision is unconfirmed if
  // the origin confirmed it alone, or if more disks are old than the fault assumption allows.
  uint64_t confirmed_revision = 0;
  bool requires_signatures = false;
  uint64_t replica_names_limit =
      0;  // Of the latest epoch from which it has copied `replica_names`.
  std::optional<PendingReview> review;
  // That of its own manifest, from the adoption of revisions under review until its next commit.
  std::optional<uint64_t> own_lifetime_seconds;
  StandbyCause standby_cause = StandbyCause::kNone;

  // Of a replica or mirror.

  // Not in the file, but in memory that outlasts the process: since an origin admitted the replica,
  // its machine has kept running, and the file has lost no epoch. See replica/epoch_witness.h.
  bool is_witnessed = false;
  // Kept like `is_witnessed`, until that is set: the earliest process since whose start the file
  // has lost no epoch. Empty until it accepts an offer.
  std::string first_instance;
  std::string default_name;  // With which it first accepted an offer.
  // The keys of which the origin of `epoch` requires one in each status. Unless this is empty, that
  // origin signs its own status too, and a starting replica ignores unsigned statuses.
  std::vector<PublicKey> replica_keys;
  // Each `origin_url` so far under the latest signing key. No offer under that key removes one.
  FollowedOrigins followed_origins;
  ReplicaUrls discovered_urls;  // The confirming replicas, as other nodes know them from an epoch.
};

// Returns what a node must assume if its record is corrupt.
inline NodeRecord MakeLostRecord() {
  return {.role = Role::kReplica, .phase = SyncPhase::kFirstSync};
}

// 0.4.0 and earlier read the epoch and its list from the result, and ignore the rest.
std::string EncodeNodeRecord(const NodeRecord& record);

struct DecodedNodeRecord {
  NodeRecord record;
  bool has_only_epoch = false;  // 0.4.0 or earlier wrote it, and keeps the rest in other files.
};
StatusOr<DecodedNodeRecord> DecodeNodeRecord(std::string_view text);

}  // namespace zenith::replication
