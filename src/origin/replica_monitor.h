// A ready origin's view of its replicas: confirmations, voters and the epoch's reserved numbers.
#pragma once

#include <condition_variable>
#include <functional>
#include <optional>
#include <set>
#include <stop_token>
#include <string>
#include <thread>
#include <vector>

#include "base/clock.h"
#include "base/mutex.h"
#include "http/client.h"
#include "origin/replica_authenticator.h"
#include "replica/repository.h"
#include "replica/status_query.h"
#include "replication/epoch.h"

namespace zenith {

// One thread per replica offers it the current epoch, admits it as a voter once it has caught up,
// and long-polls its status while it lags. Thread-safe. `stop_token` ends every wait.
class ReplicaMonitor {
 public:
  // Returns the signed message that offers `epoch` to a replica.
  using OfferFactory = std::function<StatusOr<std::string>(const Epoch& epoch,
                                                           const std::string& admitted_instance)>;

  // What the origin has to do next.
  struct RequiredActions {
    std::optional<Epoch> extension;  // To store on its own disk and pass to ProposeExtension.
    bool empty_revision = false;     // To commit, because it supersedes unconfirmed revisions.
    // The replicas' newest manifest, if it is below the head: the later revisions may be
    // incomplete.
    std::string replicated_manifest;
    std::vector<Hash> missing_objects;  // To examine: they block replicas.
  };

  ReplicaMonitor(HttpClient* http, ReplicaAuthenticator* authenticator,
                 const std::vector<std::string>& urls, OfferFactory make_offer,
                 std::stop_token stop_token);

  ~ReplicaMonitor() { Stop(); }

  // `epoch` was established after `recovery_time`, and after the start of the replica processes
  // `recovery_instances`. After a Stop, the revisions above `head` count
  // as abandoned, and are never confirmed. One thread calls these two.
  void Start(const Epoch& epoch, const RepositoryHead& head, uint64_t first_confirmable_revision,
             MonotonicTime recovery_time, std::set<std::string> recovery_instances);
  void Stop();

  std::vector<PeerStatus> GetPeers() const;
  // Returns why nothing is confirmed until the origin restarts, or an empty string.
  std::string GetWarning() const;
  // An error if another origin has established a later epoch.
  Status CheckEpochIsCurrent() const;

  // Returns the latest time by which no other origin can have confirmed a publish.
  MonotonicTime GetQuorumTime() const;

  Epoch GetEpoch() const;
  void SetHeadRevision(uint64_t revision);
  // Keeps GetNextRevision above `revision`, which a failed commit has used.
  void SkipRevision(uint64_t revision);
  // Waits briefly for an extension if the reserved numbers have run out.
  StatusOr<uint64_t> GetNextRevision();
  bool WaitForConfirmation(uint64_t revision, Duration timeout);

  uint64_t GetConfirmedRevision() const;
  // Whether WaitForConfirmation would return true at once.
  bool IsConfirmed(uint64_t revision) const;

  // Returns after a second at most.
  RequiredActions WaitForRequiredActions();
  void ProposeExtension(const Epoch& extension);

 private:
  struct Replica {
    std::string url;
    std::optional<NodeStatus> status;  // Unset after an error.
    std::string error;
    // The head when this origin first heard from the replica's current process. That covers all
    // that an earlier process may have confirmed.
    uint64_t admission_revision = 0;
    std::string instance;
    MonotonicTime first_response_time;  // Of the current process.
    MonotonicTime request_time;         // When the request for `status` began.
  };

  uint64_t ComputeNextRevision() const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Whether `replica` may have lost its epoch record since this origin's recovery.
  bool IsUnverified(const Replica& replica) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  bool HasUnverifiedMajority() const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Whether the disk that `replica` has lost may have held the epoch of a successor of this origin.
  bool MayHaveLostLaterEpoch(const Replica& replica) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  size_t CountReplicas(const std::function<bool(const NodeStatus&)>& predicate,
                       MonotonicTime min_request_time = {}) const
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Whether a confirmation quorum has held this epoch at `time` or later, which proves that no
  // other origin had taken over by `time`.
  bool HasQuorumSince(MonotonicTime time) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  bool HasConfirmation(uint64_t revision) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // An origin that loses its disk learns from the replicas which servers have confirmed.
  bool HoldsNames(const NodeStatus& status) const;
  bool CanAdmit(const Replica& replica) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  bool NeedsOffer(const Replica& replica) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  bool IsLagging(const Replica& replica) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  RequiredActions ComputeRequiredActions() const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void RecordStatus(Replica& replica, StatusOr<NodeStatus> status)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void UpdateQuorums() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  void WatchReplica(Replica& replica, const std::stop_token& stop_token);
  StatusOr<NodeStatus> ExchangeStatus(const Replica& replica, const std::stop_token& stop_token);

  HttpClient& http_;
  ReplicaAuthenticator& authenticator_;
  const OfferFactory make_offer_;
  const std::stop_token stop_token_;

  mutable Mutex mutex_;
  std::condition_variable_any changed_;
  std::vector<Replica> replicas_ ABSL_GUARDED_BY(mutex_);
  Epoch epoch_ ABSL_GUARDED_BY(mutex_);
  std::set<std::string> recovery_instances_ ABSL_GUARDED_BY(mutex_);
  bool has_started_ ABSL_GUARDED_BY(mutex_) = false;
  RepositoryIdentity identity_ ABSL_GUARDED_BY(mutex_);
  MonotonicTime quorum_time_ ABSL_GUARDED_BY(mutex_);
  MonotonicTime gap_deadline_ ABSL_GUARDED_BY(mutex_);
  uint64_t head_revision_ ABSL_GUARDED_BY(mutex_) = 0;
  uint64_t skipped_revision_ ABSL_GUARDED_BY(mutex_) = 0;
  uint64_t first_confirmable_revision_ ABSL_GUARDED_BY(mutex_) = 0;
  bool is_old_revision_awaited_ ABSL_GUARDED_BY(mutex_) = false;
  std::vector<std::pair<uint64_t, uint64_t>> abandoned_ranges_
      ABSL_GUARDED_BY(mutex_);  // First and last revision.
  std::optional<uint64_t> confirmed_revision_ ABSL_GUARDED_BY(mutex_);
  Status takeover_error_ ABSL_GUARDED_BY(mutex_);
  std::vector<std::jthread> threads_;
};

// How many revision numbers an epoch reserves ahead. A crash of the origin skips up to this many,
// and at least half as many publishes can be committed while no quorum is reachable.
inline constexpr uint64_t kReservedRevisionCount = 1000;
// An origin that cannot learn which revision numbers were issued skips this many.
inline constexpr uint64_t kUnknownRevisionCount = 100 * kReservedRevisionCount;

}  // namespace zenith
