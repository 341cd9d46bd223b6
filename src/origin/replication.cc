#include "origin/replication.h"

#include <algorithm>
#include <thread>

#include "base/log_throttle.h"
#include "base/logging.h"
#include "base/mutex.h"
#include "origin/loss_detector.h"
#include "origin/next_revision.h"
#include "origin/pending_manifest.h"
#include "origin/recovery.h"
#include "origin/replica_monitor.h"
#include "origin/revision_review.h"
#include "origin/tuning.h"
#include "replica/directory_marker.h"
#include "replica/repository_service.h"
#include "replica/scrubber.h"
#include "replica/status_query.h"

namespace zenith {
namespace {

using namespace origin_tuning;

using std::chrono::milliseconds;

// Refuses at once what the directory alone shows to be a removal. Recovery checks the rest.
Status CheckReplicaList(Repository& repository, const ReplicationOptions& options) {
  EpochStore epochs(&repository);
  const bool has_replicas = !options.replica_urls.empty();
  if (epochs.was_corrupt() && !has_replicas) {
    if (options.allow_replica_removal && options.force_recovery) return epochs.Store({});
    return FailedPreconditionError(
        "the stored list of replicas is corrupt: pass the previous --replica options, or else "
        "--allow-replica-removal and --force-recovery");
  }
  // A backup may predate a change of the list.
  if (options.allow_replica_removal || (has_replicas && !IsDirectoryIntact(repository))) {
    return OkStatus();
  }
  return CheckNoReplicaIsRemoved(epochs.GetReplicaUrls(), options.replica_urls);
}

// Recovery checks this if there are replicas. Unless forced, so does their removal.
Status CheckNumberingWithoutReplicas(Repository& repository, const ReplicationOptions& options) {
  const bool asks_replicas =
      !options.replica_urls.empty() ||
      (!EpochStore(&repository).GetReplicaUrls().empty() && !options.force_recovery);
  return asks_replicas ? OkStatus() : CheckNextRevisionIsKnown(repository);
}

class ReplicationImpl final : public Replication {
 public:
  ReplicationImpl(Repository* repository, ReplicationOptions options,
                  std::unique_ptr<HttpClient> http, const Status& numbering,
                  uint64_t failed_revision)
      : repository_(*repository),
        options_(std::move(options)),
        http_(std::move(http)),
        failed_revision_(failed_revision) {
    if (!numbering.ok()) {
      LogWarning("not accepting publishes: {}", numbering);
      SetReadiness(numbering);
      service_.StartServing();
    } else if (HasReplicas() || !epochs_.GetReplicaUrls().empty()) {
      thread_ = std::jthread([this] {
        while (Recover() && HasReplicas() && MaintainEpoch()) EndEpochAfterLoss();
        if (!HasReplicas()) SupersedeSkippedRevisions();
      });
    } else {
      if (options_.force_recovery) {
        repository_.Commit(repository_.GetHead()->text, {.ignore_lost_objects = true})
            .IgnoreError();
      }
      BecomeReady();
      thread_ = std::jthread([this] { SupersedeSkippedRevisions(); });
    }
  }

  ~ReplicationImpl() override { Stop(); }

  void HandleRequest(HttpRequest request, HttpResponder responder) override {
    service_.HandleRequest(request, responder);
  }

  Status CheckReady() const override {
    ZENITH_RETURN_IF_ERROR(monitor_.CheckEpochIsCurrent());
    const MutexLock lock(readiness_mutex_);
    return readiness_;
  }

  StatusOr<uint64_t> AllocateRevision() override {
    ZENITH_RETURN_IF_ERROR(CheckReady());
    if (HasReplicas()) return monitor_.GetNextRevision();
    return std::max({repository_.GetHead()->manifest.revision + 1, failed_revision_ + 1,
                     epochs_.GetEpoch().value_or(Epoch()).first_revision});
  }

  Status Commit(std::string_view manifest_text) override {
    const MutexLock lock(commit_mutex_);
    ZENITH_ASSIGN_OR_RETURN(const uint64_t revision, AllocateRevision());
    ZENITH_ASSIGN_OR_RETURN(const Manifest manifest, DecodeManifest(manifest_text));
    if (manifest.revision != revision) {
      return UnavailableError("revision {} was allocated in an earlier epoch", manifest.revision);
    }
    // A rewritten catalog also references the content of unchanged entries.
    const auto repair_object = [this](const ObjectRef& object) -> StatusOr<std::string> {
      if (repairer_.Repair(object.hash).ok()) return repository_.objects().Get(object);
      return NotFoundError("object {} is absent or corrupt, and no reachable replica has it",
                           object.hash);
    };
    const auto store_pending = [&](const Manifest&) {
      return HasReplicas() ? OkStatus() : StorePendingManifest(repository_, manifest_text);
    };
    const RepositoryCommitOptions commit_options{.fetch_object = repair_object,
                                                 .ignore_irreparable_objects = true,
                                                 .check_objects = store_pending};
    Status status = repository_.Commit(manifest_text, commit_options);
    if (!status.ok() && MayBeStored(revision)) {
      failed_revision_ = revision;
      status = repository_.Commit(manifest_text, commit_options);
      if (HasReplicas()) monitor_.SkipRevision(revision);
    } else if (!status.ok() && !HasReplicas()) {
      RemovePendingManifest(repository_).IgnoreError();
    }
    ZENITH_RETURN_IF_ERROR(status);
    if (HasReplicas()) monitor_.SetHeadRevision(revision);
    IssueTimestamp();
    service_.StartServing();
    service_.NotifyHeadChanged();
    return OkStatus();
  }

  bool WaitForConfirmation(uint64_t revision, milliseconds timeout) override {
    if (!HasReplicas()) return true;
    if (!monitor_.WaitForConfirmation(revision, timeout)) return false;
    RecordConfirmedRevision();
    return true;
  }

  Status RepairObject(const Hash& hash) override { return repairer_.Repair(hash); }

  Status EnsureReadable(std::span<const Reference> content) override {
    const Status status = scrubber_.RepairReachable(content, [](const Hash&) { return false; });
    if (status.ok()) return OkStatus();
    if (stop_token_.stop_requested()) return UnavailableError("the origin is stopping");
    return NotFoundError(
        "the content is corrupt at the origin; publish it again from its source: {}", status);
  }

  Status CheckKeyChange(const KeyList& next_list) const override {
    const auto head = repository_.GetHead();
    const bool has_same_keys =
        next_list.signing_keys == head->key_list.signing_keys &&
        next_list.revoked_signing_keys == head->key_list.revoked_signing_keys;
    return has_same_keys ? OkStatus() : CheckNoReviewIsPending(repository_);
  }

  void Stop() override {
    if (stop_token_.stop_requested()) return;
    // Only an established epoch can be closed, and an open one makes the next start skip numbers.
    const auto has_no_proposal = [&] {
      return CheckReady().ok() || epochs_.GetEpoch() == initial_epoch_;
    };
    if (monitor_.CheckEpochIsCurrent().ok())
      PollUntil(has_no_proposal, kRecoveryStopTimeout, kFirstReplicaRetryDelay);
    if (!stop_source_.request_stop()) return;
    if (thread_.joinable()) thread_.join();
    monitor_.Stop();
    const MutexLock lock(commit_mutex_);
    const bool was_ready = CheckReady().ok();
    SetReadiness(UnavailableError("the origin is stopping"));
    if (was_ready && HasReplicas()) CloseEpoch();
  }

 private:
  bool HasReplicas() const { return !options_.replica_urls.empty(); }

  // After a failure that follows the rename, a web server may have served the manifest's file.
  bool MayBeStored(uint64_t revision) const {
    const StatusOr<std::optional<Manifest>> stored = repository_.ReadStoredManifest();
    return !stored.ok() || stored->value_or(Manifest()).revision == revision;
  }

  void SetReadiness(const Status& status) {
    const MutexLock lock(readiness_mutex_);
    readiness_ = status;
  }

  // A failure leaves only the replicas' copies as the record, which the fault assumption permits.
  void RecordConfirmedRevision() {
    confirmed_revision_.RecordRevision(monitor_.GetConfirmedRevision()).IgnoreError();
  }

  void BecomeReady() {
    RemoveMarker(repository_, kFollowerMarker).IgnoreError();
    repository_.MarkCaughtUp();
    SetReadiness(OkStatus());
    IssueTimestamp();
    // After abandoning revisions, the origin serves again once an empty revision supersedes them.
    if (repository_.GetHead()->manifest.revision >= revision_before_loss_) service_.StartServing();
  }

  void IssueTimestamp() {
    if (!CheckReady().ok()) return;
    const std::vector<PrivateKey> keys = options_.get_signing_keys();
    // An origin that is cut off from its replicas may have been replaced.
    const Duration age =
        HasReplicas() ? GetMonotonicTime() - monitor_.GetQuorumTime() : Duration(0);
    service_.timestamps().IssueTimestamp(keys, age);
  }

  std::vector<PublicKey> ListPublicKeys() const {
    std::vector<PublicKey> keys;
    for (const PrivateKey& key : options_.get_signing_keys()) keys.push_back(key.public_key());
    return keys;
  }

  StatusOr<std::string> MakeOffer(const Epoch& epoch, const std::string& admitted_instance) const {
    return SignOffer({epoch, options_.replica_urls, admitted_instance});
  }

  StatusOr<std::string> SignOffer(EpochOffer offer) const {
    offer.replica_names = authenticator_.GetNames();
    const auto head = repository_.GetHead();
    for (const PrivateKey& key : options_.get_signing_keys()) {
      if (!head->key_list.HasSigningKey(key.public_key())) continue;
      return EncodeEpochOffer(offer, repository_, key);
    }
    return FailedPreconditionError("no --key is a signing key of key list {}",
                                   head->key_list.number);
  }

  void AddStatus(NodeStatus& status) const {
    status.epoch = epochs_.GetEpoch();
    status.replica_urls = options_.replica_urls;
    status.error = GetMessage(CheckReady());
    status.peers = monitor_.GetPeers();
    status.warning = monitor_.GetWarning();
    if (status.warning.empty()) status.warning = authenticator_.GetWarning();
    // An unconfirmed purge may be lost, and its content then returns.
    if (HasReplicas() && !monitor_.IsConfirmed(status.purge_revision)) status.purge_revision = 0;
  }

  // Returns false after a stop.
  bool Recover() {
    Recovery recovery({repository_, synchronizer_, epochs_, *http_,
                       std::bind_front(&ReplicationImpl::SignOffer, this), stop_token_,
                       confirmed_revision_, authenticator_},
                      {options_.replica_urls, options_.force_recovery && revision_before_loss_ == 0,
                       options_.allow_replica_removal, failed_revision_});
    LogThrottle log_throttle;
    do {
      const MonotonicTime start_time = GetMonotonicTime();
      const StatusOr<RecoveryResult> result = recovery.TryToRecover();
      if (stop_token_.stop_requested()) break;
      const auto head = repository_.GetHead();
      if (result.ok()) {
        authenticator_.RemoveUnlistedNames();
        monitor_.Start(result->epoch, *head, result->first_confirmable_revision, start_time,
                       result->answered_instances);
        BecomeReady();
        if (revision_before_loss_ > 0) scrubber_.ClassifyCorruption();
        LogInfo("recovered at revision {}; the next revision is {}", head->manifest.revision,
                result->epoch.first_revision);
        if (const Status review = CheckNoReviewIsPending(repository_); !review.ok()) {
          LogWarning("{}", review);
        }
        return true;
      }
      SetReadiness(UnavailableError("the origin is recovering: {}", result.status()));
      if (log_throttle.ShouldLog(result.status())) {
        LogWarning("not accepting publishes yet: {}", result.status());
      }
      // Serve the manifest during recovery if no object was lost and nothing indicates an old disk.
      if (revision_before_loss_ == 0 && recovery.CanServeManifest()) {
        service_.StartServing();
      } else {
        service_.StopServing();
      }
    } while (SleepUnlessStopped(kRecoveryRetryDelay, stop_token_));
    return false;
  }

  // Returns false after a stop, and true if an object of an unconfirmed revision is lost.
  bool MaintainEpoch() {
    LogThrottle log_throttle;
    while (!stop_token_.stop_requested()) {
      const ReplicaMonitor::RequiredActions actions = monitor_.WaitForRequiredActions();
      RecordConfirmedRevision();
      if (!monitor_.CheckEpochIsCurrent().ok()) service_.StopServing();
      if (const StatusOr<Manifest> manifest = DecodeManifest(actions.replicated_manifest);
          manifest.ok() && manifest->revision >= confirmed_revision_.GetRevision() &&
          loss_detector_.DetectLoss(*manifest, actions.missing_objects)) {
        return true;
      }
      Status status;
      if (actions.extension) {
        status = epochs_.Store({*actions.extension, options_.replica_urls});
        if (status.ok()) monitor_.ProposeExtension(*actions.extension);
      }
      if (actions.empty_revision) status.Update(options_.commit_empty_revision());
      if (log_throttle.ShouldLog(status)) {
        LogError("cannot maintain the epoch: {}", status);
      }
      if (!status.ok()) SleepUnlessStopped(kRecoveryRetryDelay, stop_token_);
    }
    return false;
  }

  // For an origin without replicas. A worker may have adopted a lost revision with a skipped
  // number, and only a higher number moves it to a readable tree.
  void SupersedeSkippedRevisions() {
    const uint64_t first_revision = AllocateRevision().value_or(0);
    LogThrottle log_throttle;
    while (SleepUnlessStopped(kGapRevisionDelay, stop_token_) &&
           repository_.GetHead()->manifest.revision + 1 < first_revision) {
      const Status status = options_.commit_empty_revision();
      if (log_throttle.ShouldLog(status)) LogError("cannot commit an empty revision: {}", status);
    }
  }

  // Ends the epoch, so that recovery runs again as after a restart on an old disk.
  void EndEpochAfterLoss() {
    const MutexLock lock(commit_mutex_);
    SetReadiness(UnavailableError("the origin is recovering from a lost object"));
    service_.StopServing();
    monitor_.Stop();
    RecordConfirmedRevision();
    // Absent objects need no corruption mark: the complete set is empty now, so the next commit
    // checks the presence of every object.
    ObjectStore& objects = repository_.objects();
    for (const Hash& hash : objects.ListCorruptObjects()) {
      if (absl::IsNotFound(objects.GetObjectInfo(hash).status())) objects.ClearCorruptionMark(hash);
    }
    revision_before_loss_ = repository_.GetHead()->manifest.revision;
  }

  // Lets the next start continue with the next number. A failure only causes a gap.
  void CloseEpoch() {
    Epoch epoch = monitor_.GetEpoch();
    if (!epoch.IsEstablished()) return;
    epoch.last_revision = std::max({repository_.GetHead()->manifest.revision,
                                    failed_revision_.load(), epoch.first_revision - 1});
    epochs_.Store({epoch, options_.replica_urls}).IgnoreError();
    const StatusOr<std::string> offer = MakeOffer(epoch, "");
    if (!offer.ok()) return;
    QueryNodes(*http_, options_.replica_urls,
               {.epoch_offer = *offer, .timeout = kEpochCloseTimeout},
               [](std::span<const NodeResponse>) { return false; }, {});
  }

  Repository& repository_;
  const ReplicationOptions options_;
  const std::unique_ptr<HttpClient> http_;
  std::stop_source stop_source_;
  const std::stop_token stop_token_ = stop_source_.get_token();
  const ReplicaMonitor::OfferFactory make_offer_ =
      std::bind_front(&ReplicationImpl::MakeOffer, this);

  Mutex commit_mutex_;                     // Orders commits with the closing of the epoch.
  std::atomic<uint64_t> failed_revision_;  // The last of a failed commit that MayBeStored.
  mutable Mutex readiness_mutex_;
  Status readiness_ ABSL_GUARDED_BY(readiness_mutex_) =
      UnavailableError("the origin is recovering");

  // Each member is destroyed, and its threads joined, before the members that those threads use.
  EpochStore epochs_{&repository_};
  const std::optional<Epoch> initial_epoch_ = epochs_.GetEpoch();
  ConfirmedRevision confirmed_revision_{repository_};
  ReplicaAuthenticator authenticator_{&repository_, &options_};
  ReplicaMonitor monitor_{http_.get(), &authenticator_, options_.replica_urls, make_offer_,
                          stop_token_};
  ObjectRepairer repairer_{&repository_.objects(), http_.get(),
                           [this] { return options_.replica_urls; }, /*is_origin=*/true,
                           stop_token_};
  RepositoryService service_{&repository_, &repairer_, kOriginRole,
                             [this](NodeStatus& status) { AddStatus(status); }};
  Synchronizer synchronizer_{&repository_,
                             {.trusted_root = options_.trusted_root,
                              .own_signing_keys = ListPublicKeys(),
                              .stop_token = stop_token_,
                              .on_head_changed = [this] { service_.NotifyHeadChanged(); }}};
  Scrubber scrubber_{&repository_, &repairer_, kDefaultScrubInterval, stop_token_};
  // Only thread_ uses these two.
  LossDetector loss_detector_{&repository_, &repairer_, stop_token_};
  uint64_t revision_before_loss_ = 0;
  std::jthread thread_;
  std::jthread timestamp_thread_{[this] {
    while (SleepUnlessStopped(kTimestampIssueInterval, stop_token_)) IssueTimestamp();
  }};
};

}  // namespace

StatusOr<std::unique_ptr<Replication>> Replication::Start(Repository* repository,
                                                          ReplicationOptions options) {
  std::vector<std::string> sorted_urls = options.replica_urls;
  std::ranges::sort(sorted_urls);
  if (const auto repeated = std::ranges::adjacent_find(sorted_urls);
      repeated != sorted_urls.end()) {
    return InvalidArgumentError("--replica {} is given twice", *repeated);
  }
  if (sorted_urls.empty() && repository->GetHead() == nullptr) {
    return FailedPreconditionError(
        "{} holds no manifest; run `zenith init`, or pass --replica to recover from replicas",
        Quote(repository->directory()));
  }
  ZENITH_RETURN_IF_ERROR(CheckReplicaList(*repository, options));
  ZENITH_ASSIGN_OR_RETURN(const uint64_t failed_revision, FinishPendingCommit(*repository));
  const Status numbering = CheckNumberingWithoutReplicas(*repository, options);
  if (repository->GetHead() == nullptr)
    ZENITH_RETURN_IF_ERROR(StoreMarker(*repository, kFollowerMarker));
  if (options.accepted_revision) {
    ZENITH_RETURN_IF_ERROR(AcceptRevisions(*repository, *options.accepted_revision));
  }
  ZENITH_ASSIGN_OR_RETURN(auto http, HttpClient::Create());
  return std::make_unique<ReplicationImpl>(repository, std::move(options), std::move(http),
                                           numbering, failed_revision);
}

}  // namespace zenith
