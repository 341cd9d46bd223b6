#include "replica/replica_server.h"

#include <filesystem>
#include <thread>

#include "base/logging.h"
#include "base/metrics.h"
#include "base/mutex.h"
#include "base/process.h"
#include "grid/site_relay.h"
#include "replica/copy_service.h"
#include "replica/decay_detector.h"
#include "replica/epoch_offer_message.h"
#include "replica/full_disk_collector.h"
#include "replica/heartbeat_message.h"
#include "replica/machine_driver.h"
#include "replica/replica_collector.h"
#include "replica/repository_service.h"
#include "replica/revocation_check.h"
#include "replica/trace_mirror.h"
#include "replica/tuning.h"
#include "replica/upstream_follower.h"
#include "replication/copy_request.h"
#include "replication/replica_machine.h"

namespace zenith {
namespace {

using replication::ReplicaState;

// The directory's path takes the place of port 0, which differs at each start.
std::string MakeDefaultName(const ReplicaOptions& options) {
  std::error_code error;
  const uint16_t port = options.listen_address.port;
  return fmt::format("{}:{}", GetHostName(),
                     port != 0 ? std::to_string(port)
                               : std::filesystem::canonical(options.directory, error).string());
}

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

constexpr std::string_view kVoterHealthUrlPath = "/health/voter";

HttpResponse BuildVoterHealthResponse(const NodeStatus& status) {
  if (!status.error.empty()) return MakeTextResponse(503, status.error);
  if (status.is_voter) return MakeTextResponse(200, "ok");
  return MakeTextResponse(
      503, "the replica is checking its directory, or no origin has admitted it since its start");
}

class ReplicaServerImpl final : public ReplicaServer {
 public:
  ReplicaServerImpl(ReplicaOptions options, std::unique_ptr<Repository> repository,
                    std::unique_ptr<HttpClient> http)
      : options_(std::move(options)), repository_(std::move(repository)), http_(std::move(http)) {}

  ~ReplicaServerImpl() override {
    stop_source_.request_stop();
    if (server_ != nullptr) server_->Stop();
    machine_.Stop();
  }

  Status Listen() {
    ZENITH_RETURN_IF_ERROR(machine_.Start());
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
    revocation_thread_ = std::jthread([this] { CheckIgnoredRevocations(); });
    gauge_thread_ = std::jthread([this] { UpdateGauges(); });
    return OkStatus();
  }

  std::string url() const override { return server_->url(); }

 private:
  // A confirming replica keeps its configured upstreams instead of following the published
  // replicas.
  void UpdateUpstreams() {
    const auto [is_mirror, origin_url] = machine_.Read([](const ReplicaState& state) {
      return std::pair(state.core.record.role == replication::Role::kMirror,
                       state.core.record.origin_url);
    });
    upstreams_.Update(options_.follows_published_replicas && is_mirror,
                      is_mirror ? "" : origin_url);
    if (std::exchange(epoch_origin_url_, origin_url) != origin_url) follower_.CancelSyncs();
    follower_.StartNewUpstreams();
    traces_.StartNewUpstreams();
  }

  // The sources of a replica with an epoch already include the confirming replicas.
  std::vector<std::string> ListFallbackUrls() const {
    if (!options_.follows_published_replicas) return {};
    return machine_.Read([](const ReplicaState& state) {
      return state.core.stored_record.epoch ? ReplicaUrls() : state.core.record.discovered_urls;
    });
  }

  // Returns the upstreams, and then the siblings that an epoch names.
  std::vector<std::string> ListSourceUrls() const {
    std::vector<std::string> urls = upstreams_.ListUrls();
    machine_.Read([&](const ReplicaState& state) {
      for (const std::string& url : state.core.stored_record.replica_urls) {
        if (std::ranges::count(urls, url) == 0) urls.push_back(url);
      }
    });
    return urls;
  }

  bool IsServing() const { return machine_.Read(replication::IsServing); }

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
    if (const auto heartbeat = DecodeHeartbeat(request)) machine_.Dispatch(*heartbeat);
    if (traces_.TryHandleRequest(request, responder)) return;
    if (IsSitesUrlPath(request.path)) {
      return site_relay_.ForwardRequest(request, request.path, follower_.GetProgress().origin_url,
                                        upstreams_.ListUrls(), responder);
    }
    if (request.path == kCollectUrlPath) return collector_.HandleRequest(request, responder);
    if (request.path == kCopyUrlPath) return copies_.HandleRequest(request, responder);
    if (request.path == kVoterHealthUrlPath)
      return responder.Send(BuildVoterHealthResponse(service_.GetStatus()));
    if (request.path != kEpochUrlPath || request.method != "POST") {
      return service_.HandleRequest(request, responder);
    }
    // A dropped responder answers 503.
    epoch_pool_.TrySubmit(
        [this, request = std::move(request), responder] { HandleEpochOffer(request, responder); });
  }

  void HandleEpochOffer(const HttpRequest& request, const HttpResponder& responder) {
    StatusOr<EpochOffer> offer =
        VerifyEpochOffer(request.body, *repository_, options_.trusted_root);
    if (!offer.ok()) return responder.Send(MakeErrorResponse(offer.status()));
    MutexLock lock(offer_mutex_);
    const uint64_t id = next_offer_id_++;
    offer_requests_.emplace(
        id, std::pair(responder, request.GetQueryParameter(kNonceParameter).value_or("")));
    lock.unlock();
    machine_.Dispatch(replication::OfferReceived{id, *std::move(offer)});
  }

  void AnswerOffer(const replication::AnswerOffer& answer) {
    MutexLock lock(offer_mutex_);
    const auto request = offer_requests_.extract(answer.id);
    lock.unlock();
    const auto& [responder, nonce] = request.mapped();
    if (answer.should_poll_upstreams) follower_.RequestPoll();
    responder.Send(answer.error.ok() ? service_.BuildStatusResponse(nonce)
                                     : MakeErrorResponse(answer.error));
  }

  void AddStatus(NodeStatus& status) const {
    machine_.Read([&](const ReplicaState& state) {
      replication::AddStatus(state, status);
      status.origin_silence = GetOriginSilence(state, GetMonotonicTime());
    });
    if (status.is_serving) status.error = GetMessage(service_.CheckHeadIsComplete());
    status.missing_object = synchronizer_.GetMissingObject();
    FollowerProgress progress = follower_.GetProgress();
    status.lag_seconds = ToSeconds(progress.lag);
    status.peers = std::move(progress.upstreams);
    status.warning = DescribeUpstreamFailure(status);
  }

  Status GetCatchUpStatus() const {
    ZENITH_RETURN_IF_ERROR(machine_.Read([](const ReplicaState& state) {
      return replication::IsServing(state) ? OkStatus() : state.catch_up_error;
    }));
    return service_.CheckHeadIsComplete();
  }

  // A collection deletes what an unfinished sync has fetched, but a full disk leaves no choice.
  bool CanCollectGarbage() const {
    const FollowerProgress progress = follower_.GetProgress();
    return repository_->GetHead() != nullptr &&
           (synchronizer_.IsDiskFull() || (IsServing() && progress.lag < std::chrono::seconds(1)));
  }

  StatusOr<CollectReport> CollectOnRequest(const CollectOptions& options) {
    return full_disk_collector_.CollectGarbage(options, upstreams_.ListUrls());
  }

  void ReportProgress() {
    const MutexLock lock(progress_mutex_);
    const FollowerProgress progress = follower_.GetProgress();
    replication::UpstreamsPolled polled{
        .urls = upstreams_.ListUrls(),
        .has_tried_every_upstream = progress.has_tried_every_upstream,
        .has_reached_origin = progress.has_reached_origin,
        .has_reached_copy = progress.has_reached_copy,
        .has_fresh_timestamp = service_.timestamps().HasFreshTimestamp(),
        .is_origin_unreachable = progress.is_origin_unreachable,
        .unreachable_urls = progress.unreachable_urls};
    for (const PeerStatus& upstream : progress.upstreams) {
      if (upstream.error.empty()) polled.working_urls.push_back(upstream.url);
    }
    machine_.Dispatch(std::move(polled));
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
    const bool may_confirm = machine_.Read([](const ReplicaState& state) {
      return state.core.record.role != replication::Role::kMirror;
    });
    if (may_confirm) MarkDecayedObjects(*repository_, manifest);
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

  replication::TaskFinished RepairHead() {
    const bool is_check_finished = scrubber_.HasCheckedHead();
    const SweepBlocker sweep_blocker(&repository_->leases());
    const Status repair = RepairObjects(repository_->GetHead()->manifest);
    // Serve despite kNotFound: no source has that object, so waiting would only keep the other
    // objects offline.
    if (repair.ok() || absl::IsNotFound(repair)) return {.is_store_checked = is_check_finished};
    return {UnavailableError("waiting for a source of {} absent or corrupt objects: {}",
                             repository_->objects().GetCorruptCount(), repair)};
  }

  replication::TaskFinished RunTask(replication::RunTask task) {
    using enum replication::RunTask::Type;
    switch (task.type) {
      case kValidateHead:
        scrubber_.WaitForStartupCheck();
        return {ValidateStoredManifest(*repository_, options_.trusted_root)};
      case kSyncToResponses:
        synchronizer_.SyncToResponses(task.query);
        return {.query = std::move(task.query)};
      case kCheckHead: {
        const Status status = synchronizer_.CompleteHead(upstreams_.ListUrls());
        return status.ok() ? RepairHead() : replication::TaskFinished{status};
      }
      case kRepairHead:
        return scrubber_.HasCheckedHead() ? RepairHead() : replication::TaskFinished();
      case kMarkCaughtUp:
        repository_->MarkCaughtUp();
        return {};
      default:
        return {InternalError("task {} is not one of a replica", static_cast<int>(task.type))};
    }
  }

  // Returns the keys of which one must sign each status, or none if no signature is required.
  std::vector<PublicKey> ListStatusKeys() const {
    std::vector<PublicKey> keys = machine_.Read([](const ReplicaState& state) {
      const replication::NodeRecord& record = state.core.record;
      return record.role == replication::Role::kReplica ? record.replica_keys
                                                        : std::vector<PublicKey>();
    });
    // A removed replica has no key, and hears of no later one.
    if (keys.empty() || !options_.replica_key) return {};
    keys.push_back(options_.replica_key->public_key());
    if (const auto head = repository_->GetHead()) {
      std::ranges::copy(head->key_list.signing_keys, back_inserter(keys));
    }
    const MutexLock lock(reported_keys_mutex_);
    std::ranges::copy(reported_keys_, back_inserter(keys));
    return keys;
  }

  StatusOr<NodeStatus> RequestStatus(const replication::RequestStatus& action) {
    const StatusRequest request{.timeout = action.timeout, .status_keys = ListStatusKeys()};
    ZENITH_ASSIGN_OR_RETURN(NodeStatus status, synchronizer_.FetchOwnNodeStatus(
                                                   *http_, action.url, request, stop_token_));
    if (status.is_signed && status.role == kOriginRole) {
      const MutexLock lock(reported_keys_mutex_);
      reported_keys_ = status.replica_keys;
    }
    if (request.status_keys.empty() || status.is_signed) return status;
    return UnauthenticatedError(
        "the status is signed with neither a replica key of the origin nor a signing key; if the "
        "replica key was replaced, install the new one");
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
  const std::string instance_ = GenerateNonce();

  std::string epoch_origin_url_;  // As of the last UpdateUpstreams, whose calls do not overlap.
  Mutex progress_mutex_;          // Keeps the reports of several upstreams in order.
  mutable Mutex reported_keys_mutex_;
  // The replica keys in an origin's latest signed status. A replica with a former key gets no
  // offer.
  std::vector<PublicKey> reported_keys_ ABSL_GUARDED_BY(reported_keys_mutex_);
  Mutex offer_mutex_;
  uint64_t next_offer_id_ ABSL_GUARDED_BY(offer_mutex_) = 0;
  // The responder and nonce of each offer that the machine has not answered.
  std::map<uint64_t, std::pair<HttpResponder, std::string>> offer_requests_
      ABSL_GUARDED_BY(offer_mutex_);

  // Each member is destroyed, and its threads joined, before the members that those threads use.
  MachineDriver<ReplicaState> machine_{
      repository_.get(),
      ReplicaState({.instance = instance_,
                    .url = options_.url,
                    .default_name = MakeDefaultName(options_),
                    .upstream_urls = options_.upstream_urls,
                    .is_restored_copy = repository_->IsRestoredCopy(),
                    .allows_old_manifest = options_.allows_old_manifest},
                   MigrateNodeRecord(*repository_)),
      {.request_status = std::bind_front(&ReplicaServerImpl::RequestStatus, this),
       .run_task = std::bind_front(&ReplicaServerImpl::RunTask, this),
       .answer_offer = std::bind_front(&ReplicaServerImpl::AnswerOffer, this),
       .on_change = [this] { service_.UpdateServingGauge(); }}};
  UpstreamList upstreams_{repository_.get(), options_.upstream_urls, options_.trusted_root};
  Synchronizer synchronizer_{
      repository_.get(),
      {.trusted_root = options_.trusted_root,
       .refuses_superseded_key_changes = true,
       .parallel_request_count = options_.parallel_request_count,
       .stop_token = stop_token_,
       .on_head_changed = [this] { full_disk_collector_.HandleNewHead(); },
       .check_objects = std::bind_front(&ReplicaServerImpl::RepairBeforeAdoption, this)}};
  ObjectRepairer repairer_{repository_.get(),
                           http_.get(),
                           [this] { return ListSourceUrls(); },
                           /*is_origin=*/[] { return false; },
                           stop_token_,
                           [this] { return ListFallbackUrls(); }};
  RepositoryService service_{repository_.get(),
                             &repairer_,
                             kReplicaRole,
                             instance_,
                             [this] { return IsServing(); },
                             [this](NodeStatus& status) { AddStatus(status); },
                             [this] { return options_.replica_key; }};
  FullDiskCollector full_disk_collector_{repository_.get(), &synchronizer_, &service_, http_.get(),
                                         stop_token_};
  Scrubber scrubber_{repository_.get(), &repairer_, options_.scrub_interval, stop_token_};
  UpstreamFollower follower_{&synchronizer_,
                             &service_.timestamps(),
                             http_.get(),
                             &upstreams_,
                             service_.instance(),
                             options_.sync_interval,
                             [this] { ReportProgress(); },
                             stop_token_};
  ReplicaCollector collector_{repository_.get(),
                              options_.gc_interval,
                              options_.gc_grace_period,
                              [this] { return CanCollectGarbage(); },
                              std::bind_front(&ReplicaServerImpl::CollectOnRequest, this),
                              stop_token_};
  CopyService copies_{repository_.get(), [this] { return follower_.GetProgress().origin_url; },
                      options_.parallel_request_count, stop_token_};
  TraceMirror traces_{*repository_, *http_, upstreams_, stop_token_};
  SiteRelay site_relay_{*http_};
  ThreadPool epoch_pool_{"epoch", /*max_threads=*/2, /*max_queued_tasks=*/64};
  std::unique_ptr<HttpServer> server_;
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
  ZENITH_ASSIGN_OR_RETURN(auto http, HttpClient::Create());
  auto server = std::make_unique<ReplicaServerImpl>(std::move(options), std::move(repository),
                                                    std::move(http));
  ZENITH_RETURN_IF_ERROR(server->Listen());
  return server;
}

}  // namespace zenith
