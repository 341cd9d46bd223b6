#include "origin/replication.h"

#include <algorithm>
#include <thread>

#include "base/logging.h"
#include "base/metrics.h"
#include "origin/pending_manifest.h"
#include "origin/recovery_tasks.h"
#include "origin/tuning.h"
#include "replica/epoch_offer_message.h"
#include "replica/epoch_witness.h"
#include "replica/full_disk_collector.h"
#include "replica/heartbeat_message.h"
#include "replica/machine_driver.h"
#include "replica/record_file.h"
#include "replica/repository_service.h"
#include "replica/scrubber.h"
#include "replication/origin_machine.h"

namespace zenith {
namespace {

using namespace origin_tuning;
using replication::OriginPhase;
using replication::OriginState;

// A write of the timestamp that takes longer shows a hung disk.
constexpr Duration kMaxDiskWriteTime = std::chrono::seconds(30);

void UpdateGauges(const OriginState& state) {
  static Gauge& standby =
      GetGauge("zenith_origin_standby", "1 for a standby that could take over.");
  standby.Set(state.is_in_sync ? 1 : 0);
  const replication::LeaderState& leader = state.leader;
  if (leader.replicas.empty()) return;
  GetGauge("zenith_origin_confirmed_revision", "The highest revision that enough replicas serve.")
      .Set(static_cast<double>(leader.confirmed_revision.value_or(0)));
  for (const replication::ReplicaView& replica : leader.replicas) {
    if (replica.request_id == 0) continue;
    GetGauge("zenith_origin_replica_up", "1 if the replica answers.", {{"replica", replica.url}})
        .Set(replica.status ? 1 : 0);
    if (!replica.status) continue;
    GetGauge("zenith_origin_replica_revision", "The revision that the replica has stored.",
             {{"replica", replica.url}})
        .Set(static_cast<double>(replica.status->revision.value_or(0)));
  }
}

// Returns the highest revision that an origin without replicas has issued on this directory since
// the machine's boot, if the head is below it. Otherwise 0.
uint64_t FindLostRevision(const Repository& repository) {
  UpdateRevisionWitness(repository);
  const uint64_t revision = ReadRevisionWitness(repository);
  const uint64_t head_revision = repository.GetHead()->manifest.revision;
  if (revision <= head_revision) return 0;
  LogWarning(
      "the directory was rolled back from revision {} to {}; skipping those numbers. Repeat the "
      "lost key changes, purges and tag moves, as recovery.md describes",
      revision, head_revision);
  return revision;
}

class ReplicationImpl final : public Replication {
 public:
  ReplicationImpl(Repository* repository, ReplicationOptions options,
                  std::unique_ptr<HttpClient> http, OriginState state)
      : repository_(*repository),
        options_(std::move(options)),
        http_(std::move(http)),
        machine_(repository, std::move(state),
                 {.request_status = std::bind_front(&ReplicationImpl::RequestStatus, this),
                  .run_task = std::bind_front(&ReplicationImpl::RunTask, this),
                  .commit_empty_revision = options_.commit_empty_revision,
                  .on_change = [this] { HandleChange(); }}) {}

  ~ReplicationImpl() override { Stop(); }

  // An origin without replicas is ready once this returns.
  Status StartMachine() {
    if (Status status = machine_.Start(); !status.ok()) {
      stop_source_.request_stop();
      return status;
    }
    if (HasReplicas()) return OkStatus();
    machine_.WaitUntil(
        [](const OriginState& state) { return state.phase != OriginPhase::kBecomingReady; });
    IssueTimestamp();
    return OkStatus();
  }

  void HandleRequest(HttpRequest request, HttpResponder responder) override {
    service_.HandleRequest(request, responder);
  }

  Status CheckReady() const override { return machine_.Read(replication::CheckReady); }

  bool IsStandby() const override { return machine_.Read(std::mem_fn(&OriginState::is_standby)); }
  bool IsDemoted() const override { return machine_.Read(std::mem_fn(&OriginState::is_demoted)); }
  StatusOr<CollectReport> CollectGarbage(const CollectOptions& options) override {
    return full_disk_collector_.CollectGarbage(options, options_.replica_urls);
  }
  void SetUrl(std::string url) override {
    machine_.Dispatch(replication::ListeningStarted{std::move(url)});
  }

  StatusOr<uint64_t> AllocateRevision() override {
    StatusOr<uint64_t> revision;
    const auto is_decided = [&](const OriginState& state) {
      revision = GetNextRevision(state, repository_.GetHead().get());
      return !absl::IsResourceExhausted(revision.status());
    };
    if (machine_.WaitUntil(is_decided, kEpochExtensionTimeout, stop_token_)) return revision;
    return UnavailableError("{}", revision.status());
  }

  Status Commit(std::string_view manifest_text, const CheckedCatalogs& checked_catalogs) override {
    ZENITH_ASSIGN_OR_RETURN(const Manifest manifest, DecodeManifest(manifest_text));
    const auto check_revision = [&](const OriginState& state) {
      ZENITH_RETURN_IF_ERROR(replication::CheckReady(state));
      if (GetNextRevision(state, repository_.GetHead().get()).value_or(0) == manifest.revision) {
        return OkStatus();
      }
      return UnavailableError("revision {} was allocated in an earlier epoch", manifest.revision);
    };
    ZENITH_RETURN_IF_ERROR(machine_.DispatchIf(check_revision, replication::CommitStarted()));
    replication::CommitFinished finished;
    Status status = StoreManifest(manifest_text, checked_catalogs);
    if (!status.ok() && MayBeStored(manifest.revision)) {
      finished.used_revision = manifest.revision;
      status = StoreManifest(manifest_text, checked_catalogs);
    } else if (!status.ok() && !HasReplicas()) {
      RemovePendingManifest(repository_).IgnoreError();
    }
    if (status.ok() && !HasReplicas()) UpdateRevisionWitness(repository_);
    if (status.ok()) IssueTimestamp();
    machine_.Dispatch(finished);
    if (status.ok()) service_.NotifyHeadChanged();
    return status;
  }

  bool WaitForConfirmation(uint64_t revision, std::chrono::milliseconds timeout,
                           MonotonicTime min_quorum_time) override {
    machine_.Dispatch(replication::ConfirmationAwaited());
    const auto is_confirmed = [&](const OriginState& state) {
      return IsConfirmed(state, revision) &&
             (!HasReplicas() || state.leader.quorum_time >= min_quorum_time);
    };
    return machine_.WaitUntil(is_confirmed, timeout, stop_token_);
  }

  Status RepairObject(const Hash& hash) override { return repairer_.Repair(hash); }

  Status EnsureReadable(std::span<const Reference> content) override {
    const Status status = scrubber_.RepairReachable(content, [](const Hash&) { return false; });
    if (status.ok()) return OkStatus();
    if (stop_token_.stop_requested()) return UnavailableError("the origin is stopping");
    return NotFoundError(
        "the content is corrupt at the origin; publish it again from its source: {}", status);
  }

  std::optional<uint64_t> GetOwnLifetimeSeconds() const override {
    return machine_.Read(
        [](const OriginState& state) { return state.core.record.own_lifetime_seconds; });
  }

  Status CheckKeyChange(const KeyList& next_list) const override {
    const auto head = repository_.GetHead();
    if (next_list.signing_keys == head->key_list.signing_keys &&
        next_list.revoked_signing_keys == head->key_list.revoked_signing_keys) {
      return OkStatus();
    }
    return machine_.Read(
        [](const OriginState& state) { return CheckNoReviewIsPending(state.core.record); });
  }

  void Stop() override {
    if (stop_token_.stop_requested()) return;
    machine_.Dispatch(replication::StopRequested());
    machine_.WaitUntil(
        [](const OriginState& state) { return state.phase >= OriginPhase::kClosing; });
    stop_source_.request_stop();
    machine_.WaitUntil([](const OriginState& state) {
      return state.phase == OriginPhase::kStopped && !state.is_committing;
    });
    request_stop_source_.request_stop();
    machine_.Stop();
  }

 private:
  bool HasReplicas() const { return !options_.replica_urls.empty(); }

  Status StoreManifest(std::string_view manifest_text, const CheckedCatalogs& checked_catalogs) {
    // A rewritten catalog also references the content of unchanged entries.
    const auto repair_object = [this](const ObjectRef& object) -> StatusOr<std::string> {
      if (repairer_.Repair(object.hash).ok()) return repository_.objects().Get(object);
      return NotFoundError("object {} is absent or corrupt, and no reachable replica has it",
                           object.hash);
    };
    const auto store_pending = [&](const Manifest&) {
      return HasReplicas() ? OkStatus() : StorePendingManifest(repository_, manifest_text);
    };
    return repository_.Commit(manifest_text, {.fetch_object = repair_object,
                                              .ignore_irreparable_objects = true,
                                              .check_objects = store_pending,
                                              .checked_catalogs = &checked_catalogs});
  }

  // After a failure that follows the rename, a web server may have served the manifest's file.
  bool MayBeStored(uint64_t revision) const {
    const StatusOr<std::optional<Manifest>> stored = repository_.ReadStoredManifest();
    return !stored.ok() || stored->value_or(Manifest()).revision == revision;
  }

  void HandleChange() {
    const bool has_become_ready = machine_.Read([&](const OriginState& state) {
      UpdateGauges(state);
      const bool is_ready = replication::CheckReady(state).ok();
      return !was_ready_.exchange(is_ready) && is_ready;
    });
    if (has_become_ready) IssueTimestamp();
    service_.UpdateServingGauge();
  }

  void IssueTimestamp() {
    if (!CheckReady().ok()) return;
    const std::vector<PrivateKey> keys = options_.get_signing_keys();
    // An origin that is cut off from its replicas may have been replaced.
    const MonotonicTime quorum_time =
        machine_.Read([](const OriginState& state) { return state.leader.quorum_time; });
    service_.timestamps().IssueTimestamp(
        keys, HasReplicas() ? GetMonotonicTime() - quorum_time : Duration(0));
  }

  // Reads the disk, which a request for the status must not.
  void UpdateOwnWarning() {
    Status status;
    if (CheckReady().ok()) {
      status = FindSigningKey(*repository_.GetHead()).status();
      status.Update(CheckSpaceForUpload(repository_, 1, 1, "origin"));
    }
    const MutexLock lock(warning_mutex_);
    own_warning_ = status.ok() ? "" : fmt::format("publishes fail: {}", status);
  }

  std::vector<PublicKey> ListPublicKeys() const {
    std::vector<PublicKey> keys;
    for (const PrivateKey& key : options_.get_signing_keys()) keys.push_back(key.public_key());
    return keys;
  }

  StatusOr<PrivateKey> FindSigningKey(const RepositoryHead& head) const {
    for (const PrivateKey& key : options_.get_signing_keys()) {
      if (head.key_list.HasSigningKey(key.public_key())) return key;
    }
    return FailedPreconditionError("no --key is a signing key of key list {}",
                                   head.key_list.number);
  }

  // Runs on the HTTP server's threads, so it must not wait for a key file.
  std::optional<PrivateKey> FindStatusKey() const {
    const auto head = repository_.GetHead();
    if (head == nullptr) return std::nullopt;
    for (const PrivateKey& key : options_.get_loaded_signing_keys()) {
      if (head->key_list.HasSigningKey(key.public_key())) return key;
    }
    return std::nullopt;
  }

  StatusOr<std::string> SignOffer(EpochOffer offer) const {
    offer.heartbeat_key = heartbeats_.public_key();
    if (machine_.Read(replication::RequiresSignatures)) offer.replica_keys = options_.replica_keys;
    ZENITH_ASSIGN_OR_RETURN(const PrivateKey key, FindSigningKey(*repository_.GetHead()));
    return EncodeEpochOffer(offer, repository_, key);
  }

  StatusOr<NodeStatus> RequestStatus(const replication::RequestStatus& action) {
    StatusRequest request{.timeout = action.timeout, .status_keys = options_.replica_keys};
    // An origin that can store no commit must not keep a standby from taking over.
    if (action.heartbeat_epoch_id && service_.timestamps().IsFileWritable(kMaxDiskWriteTime)) {
      request.heartbeat = heartbeats_.EncodeHeartbeat(*action.heartbeat_epoch_id);
    }
    if (action.offer) {
      ZENITH_ASSIGN_OR_RETURN(request.epoch_offer, SignOffer(*action.offer));
    }
    if (action.after_revision)
      request.long_poll = {*action.after_revision, std::chrono::seconds(1)};
    return synchronizer_.FetchOwnNodeStatus(*http_, action.url, request,
                                            request_stop_source_.get_token());
  }

  replication::TaskFinished RunTask(replication::RunTask task) {
    if (task.type == replication::RunTask::Type::kMarkCaughtUp) {
      const auto [has_recovered, has_lost_object] = machine_.Read([](const OriginState& state) {
        return std::pair(state.recovery.has_value(), state.revision_before_loss > 0);
      });
      if (options_.force_recovery && !has_recovered) {
        repository_.Commit(repository_.GetHead()->text, {.ignore_lost_objects = true})
            .IgnoreError();
      }
      if (has_lost_object) scrubber_.ClassifyCorruption();
    }
    const bool is_sync = task.type == replication::RunTask::Type::kSyncToResponses;
    replication::TaskFinished finished = tasks_.RunTask(std::move(task));
    // The operator must learn of a missing key before the takeover.
    if (const auto head = repository_.GetHead(); is_sync && head != nullptr && IsStandby()) {
      finished.result.Update(FindSigningKey(*head).status());
    }
    return finished;
  }

  Repository& repository_;
  const ReplicationOptions options_;
  const std::unique_ptr<HttpClient> http_;
  std::stop_source stop_source_;
  const std::stop_token stop_token_ = stop_source_.get_token();
  std::stop_source request_stop_source_;  // Requests continue until the epoch is closed.
  std::atomic<bool> was_ready_ = false;
  HeartbeatEncoder heartbeats_;
  Mutex warning_mutex_;
  std::string own_warning_ ABSL_GUARDED_BY(warning_mutex_);

  // Each member is destroyed, and its threads joined, before the members that those threads use.
  MachineDriver<OriginState> machine_;
  ObjectRepairer repairer_{&repository_, http_.get(), [this] { return options_.replica_urls; },
                           /*is_origin=*/[this] { return !IsStandby(); }, stop_token_};
  RepositoryService service_{
      &repository_,
      &repairer_,
      kOriginRole,
      GenerateNonce(),
      [this] { return machine_.Read([](const OriginState& state) { return state.is_serving; }); },
      [this](NodeStatus& status) {
        machine_.Read([&](const OriginState& state) { AddStatus(state, status); });
        status.replica_keys = options_.replica_keys;
        const MutexLock lock(warning_mutex_);
        if (status.warning.empty()) status.warning = own_warning_;
      },
      std::bind_front(&ReplicationImpl::FindStatusKey, this)};
  Synchronizer synchronizer_{&repository_,
                             {.trusted_root = options_.trusted_root,
                              .own_signing_keys = ListPublicKeys(),
                              .extra_source_urls = options_.upstream_urls,
                              .stripes_first_sync = true,
                              .stop_token = stop_token_,
                              .on_head_changed = [this] { full_disk_collector_.HandleNewHead(); }}};
  FullDiskCollector full_disk_collector_{&repository_, &synchronizer_, &service_, http_.get(),
                                         stop_token_};
  Scrubber scrubber_{&repository_, &repairer_, kDefaultScrubInterval, stop_token_};
  RecoveryTasks tasks_{&repository_, &synchronizer_, &repairer_, http_.get(), stop_token_};
  std::jthread timestamp_thread_{[this] {
    while (SleepUnlessStopped(kTimestampIssueInterval, stop_token_)) {
      IssueTimestamp();
      UpdateOwnWarning();
    }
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
  replication::OriginConfig config{
      .replica_urls = options.replica_urls,
      .is_forced = options.force_recovery,
      .allows_replica_removal = options.allow_replica_removal,
      .has_replica_key = !options.replica_keys.empty(),
      .allows_unverified_replicas = options.allow_unverified_replicas,
      .accepted_revision = options.accepted_revision,
      .is_standby = options.is_standby,
      .upstream_urls = options.upstream_urls,
      .takeover_timeout = options.takeover_timeout,
      .was_demoted = options.was_demoted,
      .is_restored_copy = repository->IsRestoredCopy(),
      .has_never_run = HasNeverRun(*repository),
      // Fits the integers of every JSON reader.
      .first_epoch_id = ComputeHash(GenerateRandomBytes(16)).GetPrefix() >> 12};
  const replication::NodeRecord record = MigrateNodeRecord(*repository);
  ZENITH_RETURN_IF_ERROR(CheckReplicaList(config, record, repository->GetHead().get()));
  ZENITH_ASSIGN_OR_RETURN(config.failed_revision, FinishPendingCommit(*repository));
  if (sorted_urls.empty()) {
    config.failed_revision = std::max(config.failed_revision, FindLostRevision(*repository));
  }
  ZENITH_ASSIGN_OR_RETURN(auto http, HttpClient::Create());
  auto result = std::make_unique<ReplicationImpl>(repository, std::move(options), std::move(http),
                                                  OriginState(std::move(config), record));
  ZENITH_RETURN_IF_ERROR(result->StartMachine());
  return result;
}

}  // namespace zenith
