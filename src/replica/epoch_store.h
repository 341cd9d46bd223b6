// A node's durable epoch record, and the signed message by which an origin offers one.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/mutex.h"
#include "base/signing.h"
#include "replica/repository.h"
#include "replication/epoch_history.h"
#include "replication/epoch_offer.h"

namespace zenith {

// An origin POSTs an EpochOffer here. The replica answers with its status, accepted or not.
inline constexpr std::string_view kEpochUrlPath = "/epoch";

// Includes the manifest and key list of `repository`, so that an empty replica can verify it, and
// earlier lists back to a rotation of the root key, as far as they fit into a request.
StatusOr<std::string> EncodeEpochOffer(const EpochOffer& offer, Repository& repository,
                                       const PrivateKey& signing_key);

// Accepts a message only from a signing key of the repository's key list, or of a list that is at
// least as new and that no retired root key has signed.
StatusOr<EpochOffer> VerifyEpochOffer(std::string_view message, Repository& repository,
                                      const PublicKey& trusted_root);

// Thread-safe. The getters never wait for the disk.
class EpochStore {
 public:
  // A corrupt file is logged and counts as none, like an old disk.
  explicit EpochStore(Repository* repository);

  std::optional<Epoch> GetEpoch() const;
  std::optional<EpochHistory> GetHistory() const;
  std::vector<std::string> GetReplicaUrls() const;
  std::optional<RepositoryIdentity> GetRepositoryIdentity() const;
  bool was_corrupt() const { return was_corrupt_; }

  // Durably replaces the record if CanReplaceEpoch allows it, and returns whether it does.
  StatusOr<bool> Accept(const EpochOffer& offer);
  // Durably replaces the record with no check: for an origin's own disk.
  Status Store(const EpochOffer& offer);

 private:
  Status WriteRecord(const EpochOffer& offer);

  const Repository& repository_;
  const std::string path_;
  bool was_corrupt_ = false;
  Mutex write_mutex_;
  mutable Mutex mutex_;
  std::optional<Epoch> epoch_ ABSL_GUARDED_BY(mutex_);
  std::optional<Hash> key_list_ ABSL_GUARDED_BY(mutex_);
  std::optional<RepositoryIdentity> identity_ ABSL_GUARDED_BY(mutex_);
  std::vector<std::string> replica_urls_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace zenith
