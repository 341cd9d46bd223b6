// The message by which an origin offers its epoch to a replica.
#pragma once

#include <optional>
#include <string>

#include "replication/node_status.h"

namespace zenith {

// Far above any real revision number, and low enough for every JSON reader and for any addition.
inline constexpr uint64_t kMaxEpochLimit = uint64_t{1} << 52;
// Per offer. Whoever steals a signing key cannot use up the revision numbers with a few requests.
inline constexpr uint64_t kMaxLimitIncrease = uint64_t{1} << 24;

struct EpochOffer {
  Epoch epoch;
  ReplicaUrls replica_urls;       // The origin's --replica options.
  std::string admitted_instance;  // The replica process that may vote from now on, if any.
  // These two are of the origin's manifest, which the encoded offer includes.
  std::optional<Hash> key_list;  // See EpochHistory.
  std::optional<RepositoryIdentity> repository;
  ReplicaNames replica_names;
  std::string origin_url;  // See NodeRecord.
  PublicKey signer;        // Set by the replica's verification.
  // The origin's driver adds these two. An origin up to 0.5.0 sends neither.
  std::optional<PublicKey> heartbeat_key;  // Of the origin's process.
  std::vector<PublicKey> replica_keys;     // See NodeRecord.
};

}  // namespace zenith
