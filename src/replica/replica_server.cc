#include "replica/replica_server.h"

#include <atomic>
#include <condition_variable>
#include <thread>

#include "base/logging.h"
#include "base/metrics.h"
#include "base/mutex.h"
#include "replica/catch_up.h"
#include "replica/directory_marker.h"
#include "replica/garbage_collector.h"
#include "replica/replica_collector.h"
#include "replica/replica_names.h"
#include "replica/repository_service.h"
#include "replica/revocation_check.h"
#include "replica/trace_mirror.h"
#include "replica/tuning.h"

namespace zenith {
namespace {

// Fails for a directory of another repository, or from before the rotation to `trusted_root`.
Status ValidateStoredManifest(Repository& repository, const PublicKey& trusted_root) {
  const auto head = repository.GetHead();
  if (head == nullptr) return OkStatus();
  const auto load = [&](const ObjectRef& object) { return repository.objects().Get(object); };
  const Status status = VerifyManifest(head->text, trusted_root, nullptr, load).status();
  if (!absl::IsUnauthenticated(status)) return OkStatus();  // A corrupt key list gets repaired.
  return AddContext(status, fmt::format("the manifest in {} does not match --trust",
                                        Quote(repository.directory())));
}

class ReplicaServerImpl final : public ReplicaServer {
 public:
  ReplicaServerImpl(ReplicaOptions options, std::unique_ptr<Repository> repository,
                    std::unique_ptr<HttpClient> http)
      : options_(std::move(options)), repository_(std::move(repository)), http_(std::move(http)) {}

  ~ReplicaServerImpl() override {
    stop_source_.request_stop();
    if (server_ != nullptr) server_->Stop();
  }

  Status Listen() {
    HttpServerOptions options;
    options.listen_address = options_.listen_address;
    options.max_body_bytes = std::max(8 * kMaxKeyListBytes, kMaxTraceMessageBytes);
    options.max_total_body_bytes = 32 * options.max_body_bytes;
    options.congestion_control = kWanCongestionControl;
    options.response_headers.Add(kInstanceHeader, service_.instance());
    options.check_health = [this] { return GetCatchUpStatus(); };
    ZENITH_ASSIGN_OR_RETURN(
        server_, HttpServer::Start(options, [this](HttpRequest request, HttpResponder responder) {
          HandleRequest(std::move(request), std::move(responder));
        }));
    UpdateUpstreams();
    upstream_thread_ = std::jthread([this] {
      while (SleepUnlessStopped(replica_tuning::kUpstreamUpdateInterval, stop_token_))
        UpdateUpstreams();
    });
    catch_up_thread_ = std::jthread([this] {
      CatchUpAndServe();
      WaitForStoreCheck();
      while (SleepUnlessStopped(replica_tuning::kMembershipCheckInterval, stop_token_)) {
        if (!membership_.MayConfirm()) {
          catch_up_.UpdateDiscoveredUrls(follower_.GetProgress());
        } else if (!membership_.IsAdmitted()) {
          catch_up_.CheckMembership(service_.GetStatus());
        }
      }
    });
    revocation_thread_ = std::jthread([this] { CheckIgnoredRevocations(); });
    gauge_thread_ = std::jthread([this] { UpdateGauges(); });
    return OkStatus();
  }

  std::string url() const override { return server_->url(); }

 private:
  // A confirming replica keeps its configured upstreams instead of following the published
  // replicas.
  void UpdateUpstreams() {
    upstreams_.Update(options_.follows_published_replicas && !membership_.MayConfirm());
    follower_.StartNewUpstreams();
    traces_.StartNewUpstreams();
  }

  // The sources of a replica with an epoch already include the confirming replicas.
  std::vector<std::string> ListFallbackUrls() const {
    if (!options_.follows_published_replicas || epochs_.GetEpoch()) return {};
    return catch_up_.GetDiscoveredUrls();
  }

  void CheckIgnoredRevocations() {
    while (SleepUnlessStopped(replica_tuning::kRevocationCheckInterval, stop_token_)) {
      const std::optional<ObjectRef> key_list = synchronizer_.GetIgnoredKeyList();
      if (key_list && IsKeyListConfirmed(*http_, upstreams_.ListUrls(), *key_list, stop_token_)) {
        synchronizer_.ConfirmKeyList(*key_list);
        follower_.RequestPoll();
      }
    }
  }

  void HandleRequest(HttpRequest request, HttpResponder responder) {
    if (traces_.TryHandleRequest(request, responder)) return;
    if (request.path == kCollectUrlPath) return collector_.HandleRequest(request, responder);
    if (request.path != kEpochUrlPath || request.method != "POST") {
      return service_.HandleRequest(request, responder);
    }
    // A dropped responder answers 503.
    epoch_pool_.TrySubmit([this, request = std::move(request), responder] {
      const Status status = HandleEpochOffer(request.body);
      const std::string_view nonce = request.GetQueryParameter(kNonceParameter).value_or("");
      responder.Send(status.ok() ? service_.BuildStatusResponse(nonce) : MakeErrorResponse(status));
    });
  }

  Status HandleEpochOffer(std::string_view message) {
    ZENITH_ASSIGN_OR_RETURN(const EpochOffer offer,
                            VerifyEpochOffer(message, *repository_, options_.trusted_root));
    const bool is_new = epochs_.GetEpoch() != offer.epoch;
    ZENITH_ASSIGN_OR_RETURN(const bool is_accepted,
                            membership_.AcceptOffer(offer, service_.instance()));
    // An origin that has just recovered has a new timestamp, and perhaps a new manifest.
    if (is_accepted && is_new && offer.epoch.IsEstablished()) follower_.RequestPoll();
    if (is_accepted && membership_.IsAdmitted()) NotifyProgress();
    if (!is_accepted) return OkStatus();
    StoreDefaultReplicaName(*repository_, default_name_).IgnoreError();
    return replica_names_.UpdateNames([&](ReplicaNames& names) { names = offer.replica_names; });
  }

  void AddStatus(NodeStatus& status) const {
    status.is_stale = is_stale_;
    status.is_epoch_unverified = membership_.IsEpochUnverified();
    status.missing_object = synchronizer_.GetMissingObject();
    const std::optional<EpochHistory> history = epochs_.GetHistory();
    status.epoch = history ? history->epoch : epochs_.GetEpoch();
    if (history) status.epoch_key_list = history->key_list;
    if (!status.repository) status.repository = epochs_.GetRepositoryIdentity();
    status.replica_urls = status.epoch ? epochs_.GetReplicaUrls() : catch_up_.GetDiscoveredUrls();
    status.is_voter = membership_.IsAdmitted() && status.is_serving && is_store_checked_;
    status.is_list_changing = !membership_.IsAdmittedIn(status.replica_urls);
    status.error = GetMessage(GetCatchUpStatus());
    FollowerProgress progress = follower_.GetProgress();
    status.lag_seconds = ToSeconds(progress.lag);
    status.peers = std::move(progress.upstreams);
    status.replica_names = replica_names_.GetNames();
    status.name = options_.url.empty() ? default_name_ : options_.url;
  }

  Status GetCatchUpStatus() const {
    if (service_.IsServing()) return service_.CheckHeadIsComplete();
    const MutexLock lock(mutex_);
    return catch_up_status_;
  }

  // A collection deletes what an unfinished sync has fetched, but a full disk leaves no choice.
  bool CanCollectGarbage() const {
    const FollowerProgress progress = follower_.GetProgress();
    return repository_->GetHead() != nullptr &&
           (progress.is_disk_full ||
            (service_.IsServing() && progress.lag < std::chrono::seconds(1)));
  }

  // Returns nullopt unless the upstream at `url` has a newer manifest in which revisions of the
  // head have expired, and the head stays the same.
  std::optional<StatusOr<CollectReport>> CollectExpiredAt(const std::string& url) {
    const auto head = repository_->GetHead();
    const std::string text = http_
                                 ->FetchBody({.url = url + std::string(kManifestUrlPath),
                                              .max_response_bytes = kMaxManifestBytes},
                                             stop_token_)
                                 .value_or("");
    const auto revisions = synchronizer_.ListExpiredRevisions(text, url);
    if (!revisions.ok() || revisions->empty()) return std::nullopt;
    const auto fetcher =
        Fetcher::Create(MakeBulkFetcherOptions({url}, options_.parallel_request_count));
    if (!fetcher.ok()) return fetcher.status();
    const std::stop_callback on_stop(stop_token_, [&] { (*fetcher)->Stop(); });
    const auto load_object = [&](const ObjectRef& object) { return (*fetcher)->GetObject(object); };
    const auto withhold_head = [&] {
      LogWarning(
          "the disk is full: deleting {} expired revisions, and serving no manifest until the next "
          "one",
          revisions->size());
      service_.WithholdManifest(head->text);
      has_reduced_head_ = true;
      StoreMarker(*repository_, kReducedHeadMarker).IgnoreError();
    };
    StatusOr<CollectReport> report = CollectExpiredRevisions(
        repository_.get(),
        {head, *revisions, DecodeManifest(text).value_or(Manifest()), load_object, withhold_head},
        stop_token_);
    if (absl::IsAborted(report.status())) return std::nullopt;
    return report;
  }

  // A replica learns of an expiry by adopting a manifest, for which a full disk has no space.
  StatusOr<CollectReport> CollectOnRequest(const CollectOptions& options) {
    if (!options.dry_run && options.grace_period == Duration(0) &&
        follower_.GetProgress().is_disk_full) {
      for (const std::string& url : upstreams_.ListUrls()) {
        if (auto report = CollectExpiredAt(url)) return *std::move(report);
      }
    }
    return CollectGarbage(repository_.get(), options, stop_token_);
  }

  void HandleNewHead() {
    // A collection could not mark from the incomplete manifest during its grace period.
    if (has_reduced_head_.exchange(false) &&
        repository_->retired_manifests().RemoveBefore(MonotonicTime::max()).ok()) {
      RemoveMarker(*repository_, kReducedHeadMarker).IgnoreError();
    }
    service_.NotifyHeadChanged();
  }

  void NotifyProgress() {
    const MutexLock lock(mutex_);
    has_new_progress_ |= membership_.IsAdmitted() || follower_.GetProgress().has_reached_origin;
    progress_changed_.notify_all();
  }

  Status RepairObjects(const Manifest& manifest) {
    // The publish that made `manifest` may have uploaded a lost object again.
    for (const Hash& hash : repository_->objects().ListCorruptObjects()) {
      if (repository_->objects().IsIrreparable(hash)) repairer_.RepairMarked(hash).IgnoreError();
    }
    return scrubber_.RepairReachable(ListReferences(manifest), [this](const Hash& hash) {
      return repository_->objects().IsIrreparable(hash);
    });
  }

  // Adopting `manifest` confirms it, so this ignores only objects that are still lost as of it.
  Status RepairBeforeAdoption(const Manifest& manifest) {
    ZENITH_RETURN_IF_ERROR(RepairObjects(manifest));
    const ObjectStore& objects = repository_->objects();
    absl::flat_hash_set<Hash> lost_hashes;
    bool has_outdated_mark = false;
    for (const Hash& hash : objects.ListCorruptObjects()) {
      if (!objects.IsIrreparable(hash)) continue;
      if (repairer_.IsIrreparableAt(hash, manifest.revision)) {
        lost_hashes.insert(hash);
      } else {
        has_outdated_mark = true;
      }
    }
    if (!has_outdated_mark) return OkStatus();
    return scrubber_.RepairReachable(ListReferences(manifest),
                                     [&](const Hash& hash) { return lost_hashes.contains(hash); });
  }

  Status TryToCatchUp(const FollowerProgress& progress) {
    ZENITH_RETURN_IF_ERROR(ValidateStoredManifest(*repository_, options_.trusted_root));
    // An origin admits only a replica that holds every confirmed revision.
    if (!membership_.IsAdmitted()) {
      ZENITH_RETURN_IF_ERROR(catch_up_.TryToCatchUp(progress, service_.GetStatus()));
    }
    ZENITH_RETURN_IF_ERROR(synchronizer_.CompleteHead(upstreams_.ListUrls()));
    return RepairHead();
  }

  Status RepairHead() {
    const bool is_check_finished = scrubber_.HasCheckedHead();
    const SweepBlocker sweep_blocker(&repository_->leases());
    const Status repair = RepairObjects(repository_->GetHead()->manifest);
    // Serve despite kNotFound: no source has that object, so waiting would only keep the other
    // objects offline.
    if (repair.ok() || absl::IsNotFound(repair)) {
      is_store_checked_ = is_check_finished;
      return OkStatus();
    }
    return UnavailableError("waiting for a source of {} absent or corrupt objects: {}",
                            repository_->objects().GetCorruptCount(), repair);
  }

  void CatchUpAndServe() {
    scrubber_.WaitForStartupCheck();
    LogThrottle log_throttle;
    while (!stop_token_.stop_requested()) {
      const FollowerProgress progress = follower_.GetProgress();
      const Status status = TryToCatchUp(progress);
      if (stop_token_.stop_requested()) return;
      if (status.ok()) {
        repository_->MarkCaughtUp();
        RemoveMarker(*repository_, kFirstSyncMarker).IgnoreError();
        is_stale_ = false;
        service_.StartServing();
        return LogInfo("caught up; serving revision {}", repository_->GetHead()->manifest.revision);
      }
      MutexLock lock(mutex_);
      catch_up_status_ = status;
      if (progress.has_tried_every_upstream && log_throttle.ShouldLog(status))
        LogInfo("not serving yet: {}", status);
      progress_changed_.wait_for(lock, stop_token_, replica_tuning::kCatchUpRetryDelay,
                                 [&]() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
                                   return std::exchange(has_new_progress_, false);
                                 });
    }
  }

  // A large tree is served before its check at start has finished, but confirms only afterwards.
  void WaitForStoreCheck() {
    while (!is_store_checked_ &&
           SleepUnlessStopped(replica_tuning::kCatchUpRetryDelay, stop_token_)) {
      if (scrubber_.HasCheckedHead()) RepairHead().IgnoreError();
    }
  }

  void UpdateGauges() const {
    Gauge& lag = GetGauge("zenith_replica_lag_seconds",
                          "For how long an upstream has offered a revision that is not stored.");
    do {
      lag.Set(ToSeconds(follower_.GetProgress().lag));
      service_.UpdateServingGauge();
    } while (SleepUnlessStopped(std::chrono::seconds(1), stop_token_));
  }

  const ReplicaOptions options_;
  const std::unique_ptr<Repository> repository_;
  const std::unique_ptr<HttpClient> http_;
  std::stop_source stop_source_;
  const std::stop_token stop_token_ = stop_source_.get_token();
  std::atomic<bool> is_stale_ =
      repository_->IsRestoredCopy() || HasMarker(*repository_, kFirstSyncMarker);
  const std::string default_name_ =
      LoadDefaultReplicaName(*repository_, is_stale_, options_.listen_address.port);
  std::atomic<bool> has_reduced_head_ = HasMarker(*repository_, kReducedHeadMarker);
  std::atomic<bool> is_store_checked_ = false;

  mutable Mutex mutex_;
  Status catch_up_status_ ABSL_GUARDED_BY(mutex_) = UnavailableError("syncing with the upstreams");
  bool has_new_progress_ ABSL_GUARDED_BY(mutex_) = false;
  std::condition_variable_any progress_changed_;

  // Each member is destroyed, and its threads joined, before the members that those threads use.
  EpochStore epochs_{repository_.get()};
  ReplicaNameStore replica_names_{repository_.get()};
  Membership membership_{repository_.get(), &epochs_, is_stale_};
  UpstreamList upstreams_{repository_.get(), options_.upstream_urls, options_.trusted_root};
  Synchronizer synchronizer_{
      repository_.get(),
      {.trusted_root = options_.trusted_root,
       .parallel_request_count = options_.parallel_request_count,
       .stop_token = stop_token_,
       .on_head_changed = [this] { HandleNewHead(); },
       .check_objects = std::bind_front(&ReplicaServerImpl::RepairBeforeAdoption, this)}};
  CatchUp catch_up_{repository_.get(), &synchronizer_, &epochs_,
                    &membership_,      http_.get(),    &upstreams_};
  ObjectRepairer repairer_{
      &repository_->objects(), http_.get(), [this] { return catch_up_.ListSourceUrls(); },
      /*is_origin=*/false,     stop_token_, [this] { return ListFallbackUrls(); }};
  RepositoryService service_{repository_.get(), &repairer_, kReplicaRole,
                             [this](NodeStatus& status) { AddStatus(status); },
                             options_.replica_key};
  Scrubber scrubber_{repository_.get(), &repairer_, options_.scrub_interval, stop_token_};
  UpstreamFollower follower_{&synchronizer_,
                             &service_.timestamps(),
                             http_.get(),
                             &upstreams_,
                             service_.instance(),
                             options_.sync_interval,
                             [this] { NotifyProgress(); },
                             stop_token_};
  ReplicaCollector collector_{repository_.get(),
                              options_.gc_interval,
                              options_.gc_grace_period,
                              [this] { return CanCollectGarbage(); },
                              std::bind_front(&ReplicaServerImpl::CollectOnRequest, this),
                              stop_token_};
  TraceMirror traces_{*repository_, *http_, upstreams_, stop_token_};
  ThreadPool epoch_pool_{"epoch", /*max_threads=*/2, /*max_queued_tasks=*/64};
  std::unique_ptr<HttpServer> server_;
  std::jthread catch_up_thread_;
  std::jthread upstream_thread_;
  std::jthread revocation_thread_;
  std::jthread gauge_thread_;
};

}  // namespace

StatusOr<std::unique_ptr<ReplicaServer>> ReplicaServer::Start(ReplicaOptions options) {
  if (options.upstream_urls.empty()) return InvalidArgumentError("no --upstream is given");
  if (options.sync_interval < std::chrono::milliseconds(1)) {
    return InvalidArgumentError("--sync-interval must be at least 1ms");
  }
  if (options.parallel_request_count < 1 || options.parallel_request_count > 1024) {
    return InvalidArgumentError("--parallel-requests is {}, but must be from 1 to 1024",
                                options.parallel_request_count);
  }
  ZENITH_ASSIGN_OR_RETURN(auto repository,
                          Repository::Open(&GetRealFileSystem(), options.directory));
  if (repository->GetHead() == nullptr)
    ZENITH_RETURN_IF_ERROR(StoreMarker(*repository, kFirstSyncMarker));
  // A replica with a full disk must still serve and collect.
  if (const Status status = StoreMarker(*repository, kFollowerMarker); !status.ok())
    LogWarning("{}", status);
  ZENITH_ASSIGN_OR_RETURN(auto http, HttpClient::Create());
  auto server = std::make_unique<ReplicaServerImpl>(std::move(options), std::move(repository),
                                                    std::move(http));
  ZENITH_RETURN_IF_ERROR(server->Listen());
  return server;
}

}  // namespace zenith
