// The origin's side of the replication protocol. See docs/replication.md.
#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/signing.h"
#include "base/status.h"
#include "http/server.h"
#include "replica/collect_messages.h"
#include "replica/repository.h"
#include "replication/tuning.h"

namespace zenith {

struct ReplicationOptions {
  // Normalized base URLs. With none, the origin needs no recovery and numbers are consecutive.
  std::vector<std::string> replica_urls;

  // --replica-key: the keys of which one signs each replica's status.
  std::vector<PublicKey> replica_keys;

  // --allow-unverified-replicas: a status counts without such a signature.
  bool allow_unverified_replicas = false;

  // Every signing key that the operator gave. The one that the current key list names is used.
  std::function<std::vector<PrivateKey>()> get_signing_keys;
  // Those of them that were read so far. Unlike `get_signing_keys`, this opens no file.
  std::function<std::vector<PrivateKey>()> get_loaded_signing_keys;

  // --trust. Without it, an empty directory accepts only a manifest signed by one of the keys
  // above.
  std::optional<PublicKey> trusted_root;

  // --force-recovery: recover from the replicas that answer, even if they are too few to rule out
  // the loss of a confirmed publish.
  bool force_recovery = false;

  // --allow-replica-removal: `replica_urls` may lack replicas that have confirmed publishes so far.
  bool allow_replica_removal = false;

  // --accept-recovered: the operator has reviewed the recovered revisions up to this one.
  std::optional<uint64_t> accepted_revision;

  // --standby, --takeover-timeout and the restart after a demotion. See OriginConfig.
  bool is_standby = false;
  Duration takeover_timeout = replication::kDefaultTakeoverTimeout;
  bool was_demoted = false;

  // --upstream: other sources of objects.
  std::vector<std::string> upstream_urls;

  // Commits a revision that changes nothing, under the origin's commit lock. Called on a thread of
  // Replication, to supersede unconfirmed revisions that an earlier origin may have left behind.
  std::function<Status()> commit_empty_revision;
};

// Recovers the repository from the replicas in the background, reserves revision numbers, tracks
// what each replica serves, and answers the read protocol. Thread-safe.
class Replication {
 public:
  // Returns at once. `repository` must outlive the result. It may have no manifest if there are
  // replicas, and its manifest may change until CheckReady first succeeds.
  static StatusOr<std::unique_ptr<Replication>> Start(Repository* repository,
                                                      ReplicationOptions options);

  // Calls Stop().
  virtual ~Replication() = default;

  // Answers /manifest, /objects/... and /status, and anything else with an error. Never blocks.
  virtual void HandleRequest(HttpRequest request, HttpResponder responder) = 0;

  // Unavailable, with the reason, until recovery has finished; kFailedPrecondition if the origin
  // needs StoreNextRevision. Never blocks.
  virtual Status CheckReady() const = 0;

  // Whether it follows another origin, or is still taking over.
  virtual bool IsStandby() const = 0;
  // Whether a standby has replaced it. It then does nothing more.
  virtual bool IsDemoted() const = 0;
  // For a standby. See FullDiskCollector::CollectGarbage.
  virtual StatusOr<CollectReport> CollectGarbage(const CollectOptions& options) = 0;
  // Tells the replicas where to follow this origin after a takeover.
  virtual void SetUrl(std::string url) = 0;

  // Returns the number for the next manifest: the same until Commit has stored it. Unavailable
  // while recovering, or if the reserved numbers have run out because the replicas are unreachable.
  // Callers serialize each pair of AllocateRevision and Commit.
  virtual StatusOr<uint64_t> AllocateRevision() = 0;

  // Repository::Commit for the allocated number, after which the replicas are watched for it.
  virtual Status Commit(std::string_view manifest_text,
                        const CheckedCatalogs& checked_catalogs) = 0;

  // Returns true once ceil(R/2) replicas serve `revision`, which may stem from an earlier start, or
  // a successor, and have shown that no other origin had replaced this one at `min_quorum_time`.
  // Returns false after `timeout` or Stop(). Do not hold the commit lock meanwhile.
  virtual bool WaitForConfirmation(uint64_t revision, std::chrono::milliseconds timeout,
                                   MonotonicTime min_quorum_time = {}) = 0;

  // Fetches an object that is absent or corrupt here from a replica, durably. Blocks.
  virtual Status RepairObject(const Hash& hash) = 0;

  // Repairs the corrupt objects that `content` reaches, or returns kNotFound. Blocks.
  virtual Status EnsureReadable(std::span<const Reference> content) = 0;

  // Returns the lifetime of this origin's last manifest, if the head is one that may be forged.
  virtual std::optional<uint64_t> GetOwnLifetimeSeconds() const = 0;

  // Refuses a change of the signing keys while recovered revisions await the operator's review.
  virtual Status CheckKeyChange(const KeyList& next_list) const = 0;

  // Releases the unused revision numbers and joins the threads. Later commits fail. Idempotent.
  // Do not hold the commit lock.
  virtual void Stop() = 0;
};

}  // namespace zenith
