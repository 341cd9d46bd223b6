#include "origin/replica_monitor.h"

#include <algorithm>
#include <set>

#include "base/logging.h"
#include "base/metrics.h"
#include "origin/tuning.h"

namespace zenith {

using namespace origin_tuning;

constexpr char kUnverifiedMajorityWarning[] =
    "no publish is confirmed, because a majority of the replicas have an empty or restored "
    "directory and may have lost the epoch of another origin; unless another origin has replaced "
    "this one, restart it";

ReplicaMonitor::ReplicaMonitor(HttpClient* http, ReplicaAuthenticator* authenticator,
                               const std::vector<std::string>& urls, OfferFactory make_offer,
                               std::stop_token stop_token)
    : http_(*http),
      authenticator_(*authenticator),
      make_offer_(std::move(make_offer)),
      stop_token_(std::move(stop_token)) {
  for (const std::string& url : urls) replicas_.push_back({.url = url});
}

void ReplicaMonitor::Start(const Epoch& epoch, const RepositoryHead& head,
                           uint64_t first_confirmable_revision, MonotonicTime recovery_time,
                           std::set<std::string> recovery_instances) {
  const uint64_t head_revision = head.manifest.revision;
  const MutexLock lock(mutex_);
  identity_ = head.identity;
  quorum_time_ = recovery_time;
  // Only the operator's start declares that this origin has no successor. A recovery from a lost
  // object does not.
  if (!std::exchange(has_started_, true)) recovery_instances_ = std::move(recovery_instances);
  if (head_revision < head_revision_)
    abandoned_ranges_.emplace_back(head_revision + 1, head_revision_);
  epoch_ = epoch;
  gap_deadline_ = GetMonotonicTime() + kGapRevisionDelay;
  head_revision_ = head_revision;
  first_confirmable_revision_ = first_confirmable_revision;
  for (Replica& replica : replicas_) {
    replica = {.url = replica.url};
    threads_.emplace_back(
        [this, &replica](const std::stop_token& stop_token) { WatchReplica(replica, stop_token); });
  }
}

void ReplicaMonitor::Stop() {
  for (std::jthread& thread : threads_) thread.request_stop();
  threads_.clear();
}

uint64_t ReplicaMonitor::GetConfirmedRevision() const {
  const MutexLock lock(mutex_);
  return confirmed_revision_.value_or(0);
}

std::vector<PeerStatus> ReplicaMonitor::GetPeers() const {
  const MutexLock lock(mutex_);
  std::vector<PeerStatus> peers;
  for (const Replica& replica : replicas_) {
    const std::optional<NodeStatus>& status = replica.status;
    peers.push_back({replica.url, status ? status->revision : std::nullopt,
                     status ? status->error : replica.error});
    if (takeover_error_.ok() && MayHaveLostLaterEpoch(replica) &&
        !HasQuorumSince(replica.first_response_time) &&
        std::ranges::any_of(replicas_, [](const Replica& other) { return !other.error.empty(); })) {
      peers.back().error =
          "its directory may have lost the epoch of another origin, so it confirms nothing until "
          "all replicas answer; if one is gone for good, restart the origin with --force-recovery";
    }
  }
  return peers;
}

std::string ReplicaMonitor::GetWarning() const {
  const MutexLock lock(mutex_);
  return takeover_error_.ok() && HasUnverifiedMajority() ? kUnverifiedMajorityWarning : "";
}

Status ReplicaMonitor::CheckEpochIsCurrent() const {
  const MutexLock lock(mutex_);
  return takeover_error_;
}

bool ReplicaMonitor::HasQuorumSince(MonotonicTime time) const {
  return takeover_error_.ok() && CountReplicas([](const NodeStatus&) { return true; }, time) >=
                                     GetConfirmationQuorum(replicas_.size());
}

MonotonicTime ReplicaMonitor::GetQuorumTime() const {
  const MutexLock lock(mutex_);
  return quorum_time_;
}

Epoch ReplicaMonitor::GetEpoch() const {
  const MutexLock lock(mutex_);
  return epoch_;
}

void ReplicaMonitor::SetHeadRevision(uint64_t revision) {
  const MutexLock lock(mutex_);
  head_revision_ = revision;
  UpdateQuorums();
}

void ReplicaMonitor::SkipRevision(uint64_t revision) {
  const MutexLock lock(mutex_);
  skipped_revision_ = revision;
}

uint64_t ReplicaMonitor::ComputeNextRevision() const {
  return std::max({head_revision_ + 1, skipped_revision_ + 1, epoch_.first_revision});
}

StatusOr<uint64_t> ReplicaMonitor::GetNextRevision() {
  MutexLock lock(mutex_);
  const auto is_reserved = [&]() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    return ComputeNextRevision() <= epoch_.replaceable_limit;
  };
  if (changed_.wait_for(lock, stop_token_, kEpochExtensionTimeout, is_reserved)) {
    return ComputeNextRevision();
  }
  return UnavailableError(
      "the revision numbers up to {} are used, and reserving more needs {} of the {} replicas",
      epoch_.replaceable_limit, GetConfirmationQuorum(replicas_.size()), replicas_.size());
}

bool ReplicaMonitor::HasConfirmation(uint64_t revision) const {
  return confirmed_revision_ >= std::max(revision, first_confirmable_revision_) &&
         std::ranges::none_of(abandoned_ranges_, [&](const auto& range) {
           return range.first <= revision && revision <= range.second;
         });
}

bool ReplicaMonitor::IsConfirmed(uint64_t revision) const {
  const MutexLock lock(mutex_);
  return HasConfirmation(revision);
}

bool ReplicaMonitor::WaitForConfirmation(uint64_t revision, Duration timeout) {
  MutexLock lock(mutex_);
  if (head_revision_ < first_confirmable_revision_) {
    is_old_revision_awaited_ = true;
    changed_.notify_all();
  }
  return changed_.wait_for(lock, stop_token_, timeout, [&]() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    return HasConfirmation(revision);
  });
}

ReplicaMonitor::RequiredActions ReplicaMonitor::ComputeRequiredActions() const {
  RequiredActions actions;
  if (!takeover_error_.ok()) return actions;
  actions.empty_revision = is_old_revision_awaited_ && head_revision_ < first_confirmable_revision_;
  actions.empty_revision |=
      !abandoned_ranges_.empty() && head_revision_ < abandoned_ranges_.back().second;
  // A worker may have adopted a lost revision between `head_revision_` and `epoch_.first_revision`.
  // An empty revision with a higher number moves that worker to a readable tree.
  actions.empty_revision |=
      head_revision_ + 1 < epoch_.first_revision && GetMonotonicTime() >= gap_deadline_;
  uint64_t rival_limit = 0;
  const NodeStatus* newest = nullptr;
  for (const Replica& replica : replicas_) {
    if (!replica.status) continue;
    const NodeStatus& status = *replica.status;
    // Supersede `status.revision` if an earlier origin committed it and this one could not recover
    // it.
    actions.empty_revision |=
        status.revision > head_revision_ && status.revision < epoch_.first_revision;
    if (status.revision <= head_revision_ &&
        (newest == nullptr || status.revision > newest->revision)) {
      newest = &status;
    }
    if (status.missing_object) actions.missing_objects.push_back(*status.missing_object);
    // A record of another epoch stems from a failed start of an origin. The replica replaces it
    // only with an established epoch whose limit exceeds `rival_limit`.
    if (status.epoch && status.epoch->id != epoch_.id) {
      rival_limit = std::max(rival_limit, status.epoch->limit);
    }
  }
  if (newest != nullptr && newest->revision < head_revision_) {
    actions.replicated_manifest = newest->manifest;
  }
  const uint64_t next_revision = ComputeNextRevision();
  const bool is_running_out = next_revision + kReservedRevisionCount / 2 > epoch_.limit;
  if (epoch_.IsEstablished() && (is_running_out || rival_limit > epoch_.limit)) {
    actions.extension = epoch_;
    actions.extension->limit = std::max(rival_limit + 1, next_revision + kReservedRevisionCount);
  }
  return actions;
}

ReplicaMonitor::RequiredActions ReplicaMonitor::WaitForRequiredActions() {
  MutexLock lock(mutex_);
  RequiredActions actions;
  changed_.wait_for(lock, stop_token_, kIdleReplicaPollInterval,
                    [&]() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
                      actions = ComputeRequiredActions();
                      return actions.extension || actions.empty_revision;
                    });
  return stop_token_.stop_requested() ? RequiredActions() : actions;
}

void ReplicaMonitor::ProposeExtension(const Epoch& extension) {
  const MutexLock lock(mutex_);
  epoch_ = extension;
  changed_.notify_all();
}

bool ReplicaMonitor::IsUnverified(const Replica& replica) const {
  return replica.status && replica.status->is_epoch_unverified &&
         !recovery_instances_.contains(replica.instance);
}

bool ReplicaMonitor::HasUnverifiedMajority() const {
  size_t unverified_count = 0;
  for (const Replica& replica : replicas_) unverified_count += IsUnverified(replica) ? 1 : 0;
  return unverified_count >= GetMajority(replicas_.size());
}

bool ReplicaMonitor::MayHaveLostLaterEpoch(const Replica& replica) const {
  if (!IsUnverified(replica)) return false;
  // A majority has stored such an epoch, so another replica reports it unless all have lost it.
  if (HasUnverifiedMajority()) return true;
  return !takeover_error_.ok() || std::ranges::any_of(replicas_, [&](const Replica& other) {
    return !other.status || other.request_time < replica.first_response_time;
  });
}

// Counts processes, so that two URLs of one replica count once.
size_t ReplicaMonitor::CountReplicas(const std::function<bool(const NodeStatus&)>& predicate,
                                     MonotonicTime min_request_time) const {
  std::set<std::string_view> instances;
  for (const Replica& replica : replicas_) {
    const std::optional<NodeStatus>& status = replica.status;
    if (status && status->epoch && status->epoch->id == epoch_.id &&
        replica.request_time >= min_request_time && !MayHaveLostLaterEpoch(replica) &&
        predicate(*status)) {
      instances.insert(status->instance);
    }
  }
  return instances.size();
}

void ReplicaMonitor::UpdateQuorums() {
  static Gauge& confirmed_gauge = GetGauge("zenith_origin_confirmed_revision",
                                           "The highest revision that enough replicas serve.");
  const size_t quorum = GetConfirmationQuorum(replicas_.size());
  const auto has_limit = [&](const NodeStatus& status) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    return status.epoch->limit == epoch_.limit;
  };
  if (CountReplicas(has_limit) >= quorum) epoch_.replaceable_limit = epoch_.limit;

  for (const Replica& replica : replicas_) {
    if (replica.request_time > quorum_time_ && HasQuorumSince(replica.request_time)) {
      quorum_time_ = replica.request_time;
    }
    if (!replica.status || !replica.status->revision) continue;
    const uint64_t revision = std::min(*replica.status->revision, head_revision_);
    const auto serves_revision = [&](const NodeStatus& status) {
      mutex_.AssumeHeld();
      // A `status.revision` of ComputeNextRevision() or more was never issued, so it is forged.
      return status.is_voter && status.is_serving && HoldsNames(status) &&
             status.revision >= revision && status.revision < ComputeNextRevision();
    };
    if (confirmed_revision_ < revision && CountReplicas(serves_revision) >= quorum) {
      confirmed_revision_ = revision;
      confirmed_gauge.Set(static_cast<double>(revision));
    }
  }
  changed_.notify_all();
}

void ReplicaMonitor::RecordStatus(Replica& replica, StatusOr<NodeStatus> status) {
  if (status.ok() && status->role != kReplicaRole) {
    status = FailedPreconditionError("the node is no replica");
  }
  const std::string previous_error = std::exchange(replica.error, GetMessage(status.status()));
  GetGauge("zenith_origin_replica_up", "1 if the replica answers.", {{"replica", replica.url}})
      .Set(status.ok() ? 1 : 0);
  if (!status.ok()) {
    if (previous_error.empty() ||
        (absl::IsUnauthenticated(status.status()) && previous_error != replica.error)) {
      LogWarning("replica {}: {}", replica.url, replica.error);
    }
    replica.status.reset();
    return;
  }
  if (std::exchange(replica.instance, status->instance) != status->instance) {
    replica.admission_revision = head_revision_;
    replica.first_response_time = GetMonotonicTime();
  }
  const std::optional<Epoch>& other = status->epoch;
  if (other && other->id != epoch_.id && other->IsEstablished() &&
      other->limit > epoch_.replaceable_limit && takeover_error_.ok()) {
    takeover_error_ = FailedPreconditionError(
        "another origin has taken over replica {}; stop one of the two, and restart the other",
        replica.url);
    LogError("{}", takeover_error_);
  }
  GetGauge("zenith_origin_replica_revision", "The revision that the replica has stored.",
           {{"replica", replica.url}})
      .Set(static_cast<double>(status->revision.value_or(0)));
  const bool had_unverified_majority = HasUnverifiedMajority();
  replica.status = *std::move(status);
  if (!had_unverified_majority && HasUnverifiedMajority())
    LogError("{}", kUnverifiedMajorityWarning);
  UpdateQuorums();
}

bool ReplicaMonitor::HoldsNames(const NodeStatus& status) const {
  return !status.is_signed || status.replica_names == authenticator_.GetNames();
}

bool ReplicaMonitor::CanAdmit(const Replica& replica) const {
  // A replica that serves has established by itself that it holds every confirmed revision.
  return replica.status && replica.status->revision >= replica.admission_revision &&
         ((replica.status->is_serving && !MayHaveLostLaterEpoch(replica)) ||
          HasQuorumSince(replica.first_response_time));
}

bool ReplicaMonitor::NeedsOffer(const Replica& replica) const {
  if (!replica.status) return false;
  const std::optional<Epoch>& stored = replica.status->epoch;
  if (stored && !CanReplaceEpoch(*stored, epoch_)) return false;
  return stored != epoch_ || !HoldsNames(*replica.status) ||
         (!replica.status->is_voter && CanAdmit(replica));
}

bool ReplicaMonitor::IsLagging(const Replica& replica) const {
  return !replica.status || !replica.status->is_serving ||
         replica.status->revision < head_revision_;
}

StatusOr<NodeStatus> ReplicaMonitor::ExchangeStatus(const Replica& replica,
                                                    const std::stop_token& stop_token) {
  MutexLock lock(mutex_);
  StatusRequest request{.repository = identity_, .signature_policy = authenticator_.GetPolicy()};
  if (NeedsOffer(replica)) {
    const Epoch epoch = epoch_;
    const std::string admitted_instance = CanAdmit(replica) ? replica.instance : "";
    lock.unlock();
    ZENITH_ASSIGN_OR_RETURN(request.epoch_offer, make_offer_(epoch, admitted_instance));
  } else {
    if (IsLagging(replica) && replica.status && replica.status->revision) {
      request.long_poll = {*replica.status->revision, std::chrono::seconds(1)};
    }
    lock.unlock();
  }
  ZENITH_ASSIGN_OR_RETURN(NodeStatus status,
                          FetchNodeStatus(http_, replica.url, request, stop_token));
  ZENITH_RETURN_IF_ERROR(authenticator_.RecordStatus(replica.url, status));
  return status;
}

void ReplicaMonitor::WatchReplica(Replica& replica, const std::stop_token& stop_token) {
  const auto summarize = [](const std::optional<NodeStatus>& status) {
    return status ? std::optional(std::tuple(status->revision, status->epoch, status->is_voter,
                                             status->is_serving))
                  : std::nullopt;
  };
  Duration retry_delay = kFirstReplicaRetryDelay;
  while (!stop_token.stop_requested()) {
    const MonotonicTime start_time = GetMonotonicTime();
    StatusOr<NodeStatus> status = ExchangeStatus(replica, stop_token);
    if (stop_token.stop_requested()) return;
    MutexLock lock(mutex_);
    const auto previous = summarize(replica.status);
    const bool had_error = !replica.error.empty();
    replica.request_time = start_time;
    RecordStatus(replica, std::move(status));
    const auto has_work = [&]() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
      return NeedsOffer(replica) || IsLagging(replica);
    };
    const bool has_progressed =
        replica.status && !had_error && summarize(replica.status) != previous;
    if (has_progressed) retry_delay = kFirstReplicaRetryDelay;
    if (!has_work()) {
      changed_.wait_for(lock, stop_token, kIdleReplicaPollInterval, has_work);
      retry_delay = kFirstReplicaRetryDelay;
    } else if (!has_progressed) {
      lock.unlock();
      SleepUnlessStopped(start_time + retry_delay - GetMonotonicTime(), stop_token);
      retry_delay = std::min(2 * retry_delay, kMaxReplicaRetryDelay);
    }
  }
}

}  // namespace zenith
