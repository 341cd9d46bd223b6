// What an origin or a replica reports at URL/status.
#pragma once

#include <chrono>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/hash.h"
#include "base/signing.h"
#include "base/status.h"
#include "format/manifest.h"
#include "replication/epoch.h"
#include "replication/repository_identity.h"

namespace zenith {

inline constexpr std::string_view kOriginRole = "origin";
inline constexpr std::string_view kReplicaRole = "replica";
inline constexpr std::string_view kStandbyRole = "standby";

using ReplicaUrls = std::vector<std::string>;
// By URL, the name of the replica that confirms there.
using ReplicaNames = std::map<std::string, std::string>;

// By URL, the signing key, in hexadecimal, of the offer that has told a replica to follow that URL.
using FollowedOrigins = std::map<std::string, std::string>;

// What a node last heard from one of its upstreams or, for an origin, its replicas.
struct PeerStatus {
  std::string url;
  std::optional<uint64_t> revision;
  std::string error;
};

struct NodeStatus {
  std::string role;
  std::string instance;      // Random, and new at every start.
  int64_t unix_seconds = 0;  // The node's clock.

  // What is stored, whether or not it is served. Unset and empty for an empty repository.
  std::optional<uint64_t> revision;
  std::string manifest;
  Manifest decoded_manifest;                     // Not encoded.
  std::optional<RepositoryIdentity> repository;  // Of the manifest, or else of the epoch.
  std::optional<Epoch> epoch;
  std::optional<Hash> epoch_key_list;     // Of a replica. See EpochHistory.
  std::vector<std::string> replica_urls;  // The replicas that confirm publishes.
  std::string name;                       // Of a replica: its --url, or its host name and port.
  ReplicaNames replica_names;
  // Of an origin after 0.5.0: its --replica-key options.
  std::vector<PublicKey> replica_keys;
  std::string origin_url;            // Of a replica. See NodeRecord.
  FollowedOrigins followed_origins;  // Likewise.
  // Of a replica after 0.4.0. See GetOriginSilence.
  std::optional<std::chrono::milliseconds> origin_silence;

  bool is_serving = false;             // It answers requests for the manifest.
  bool is_voter = false;               // An origin has found this replica process up to date.
  std::string error;                   // Why it does not serve, or does not accept publishes.
  std::optional<Hash> missing_object;  // What made a replica's last sync fail.
  std::vector<PeerStatus> peers;
  // A replica's directory is a restored copy or was empty, and has not caught up since.
  bool is_stale = false;
  // A replica may have lost a later epoch than `epoch`, and has not been admitted since.
  bool is_epoch_unverified = false;
  bool is_epoch_witnessed = false;  // See NodeRecord::is_witnessed.
  std::string first_instance;       // See NodeRecord.
  bool reaches_origin = false;      // An origin has answered the replica's last poll of it.
  // Not encoded. A voter has stored another list of replicas than that of its admission.
  bool is_list_changing = false;
  // Not encoded. One of the requester's StatusRequest::status_keys has signed this status.
  bool is_signed = false;

  // For operators. These take no part in the protocol, and DecodeNodeStatus ignores them.
  double lag_seconds = 0;  // For how long a replica has known of a revision that it lacks.
  std::string warning;     // Why a server that serves cannot do all of its job.
  uint64_t corrupt_object_count = 0;
  uint64_t purge_revision = 0;  // See PurgeSweeper::GetCompletedRevision.
};

// For a replica. Returns why it cannot follow its upstreams: all of them fail, or one whose later
// revision it cannot copy. Empty otherwise.
std::string DescribeUpstreamFailure(const NodeStatus& status);

// The query parameter by which a node tells a fresh response from a cached or replayed one.
inline constexpr std::string_view kNonceParameter = "nonce";
std::string GenerateNonce();

// The JSON has a checksum over `nonce` and the other members, since a corrupt or outdated status
// could otherwise confirm a publish.
std::string EncodeNodeStatus(const NodeStatus& status, std::string_view nonce);
StatusOr<NodeStatus> DecodeNodeStatus(std::string_view json, std::string_view nonce);

}  // namespace zenith
