// A node's durable epoch record, and the signed message by which an origin offers one.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/mutex.h"
#include "base/signing.h"
#include "replica/epoch_history.h"
#include "replica/replica_names.h"
#include "replica/repository.h"

namespace zenith {

// An origin POSTs an EpochOffer here. The replica answers with its status, accepted or not.
inline constexpr std::string_view kEpochUrlPath = "/epoch";

// Far above any real revision number, and low enough for every JSON reader and for any addition.
inline constexpr uint64_t kMaxEpochLimit = uint64_t{1} << 52;
// Whoever steals a signing key cannot use up the revision numbers with a few requests.
inline constexpr uint64_t kMaxLimitIncrease = uint64_t{1} << 24;

struct EpochOffer {
  Epoch epoch;
  std::vector<std::string> replica_urls;  // The origin's --replica options.
  std::string admitted_instance;          // The replica process that may vote from now on, if any.
  std::optional<Hash> key_list;           // See EpochHistory. VerifyEpochOffer and Store set it.
  // Names the repository of a replica without a manifest. VerifyEpochOffer sets it.
  std::optional<RepositoryIdentity> repository;
  ReplicaNames replica_names;  // Not part of the record.
};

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
