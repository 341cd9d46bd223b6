#include "origin/publish_service.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "base/logging.h"
#include "base/metrics.h"
#include "catalog/purge_list.h"
#include "catalog/walk_budget.h"
#include "origin/decay_detector.h"
#include "origin/index_rebuilder.h"
#include "origin/traces/trace_learner.h"
#include "replica/garbage_collector.h"
#include "replica/purge_sweeper.h"

namespace zenith {
namespace {

using RequestType = PublishRequest::Type;
using State = CommitReply::State;

// A request that waits longer is answered as unfinished, and the client sends it again.
constexpr std::chrono::milliseconds kMaxRequestWait{2'000};
constexpr std::chrono::seconds kMaxIndexWait{10};
constexpr std::chrono::milliseconds kRecoveryPollInterval{50};
constexpr std::chrono::milliseconds kLinkQueryPause{50};
constexpr std::chrono::seconds kSessionExpiryInterval{2};

// The catalogs that a publish has verified are rarely needed again.
constexpr uint64_t kIdleCatalogCacheBytes = 4 * kMiB;
constexpr size_t kQueryHashesPerTask = 1024;

void RecordIndexKeyCount(const ContentIndex& index) {
  static Gauge& index_keys =
      GetGauge("zenith_origin_index_keys", "Keys in the deduplication index.");
  index_keys.Set(static_cast<double>(index.GetKeyCount()));
}

// The publisher has reviewed its change in a revision that is not older than its start.
StatusOr<std::optional<ConcurrentLinks>> SearchConcurrentLinks(const TreeReader& reader,
                                                               const Manifest& head,
                                                               const CommitRequest& commit) {
  ZENITH_ASSIGN_OR_RETURN(const auto index, RevisionIndex::Open(reader, head.revision_index));
  ZENITH_ASSIGN_OR_RETURN(
      const RevisionRecord record,
      index.GetRevision(std::max(commit.start_revision, commit.change_set.base_revision)));
  ConcurrentLinks links(record.root);
  ZENITH_RETURN_IF_ERROR(links.SearchRevision(reader, head.root, commit.change_set.operations));
  return links;
}

}  // namespace

PublishService::PublishService(const Dependencies& dependencies)
    : dependencies_(dependencies),
      reader_(std::bind_front(&ObjectStore::Get, &dependencies.repository.objects())),
      storage_{dependencies.repository.objects(), reader_, dependencies.index},
      file_threads_("verify-file", std::clamp(GetCoreCount(), 2, 32)),
      link_index_(std::bind_front(&ObjectStore::Get, &dependencies.repository.objects())),
      index_thread_(std::bind_front(&PublishService::CatchUpIndex, this)),
      expiry_thread_(std::bind_front(&PublishService::ExpireSessions, this)) {}

StatusOr<std::string> PublishService::HandleRequest(std::string_view body,
                                                    const HttpHeaders& headers) {
  const absl::Cleanup record_key_count = [this] { RecordIndexKeyCount(storage_.index); };
  ZENITH_ASSIGN_OR_RETURN(const SignedPublishRequest signed_request, DecodePublishRequest(body));
  const PublishRequest& request = signed_request.request;
  ZENITH_RETURN_IF_ERROR(dependencies_.replication.CheckReady());
  // Every request is checked, so a revocation also ends the publishes in progress.
  ZENITH_ASSIGN_OR_RETURN(
      const Principal principal,
      AuthenticateSigner(dependencies_.repository.GetHead()->key_list, signed_request.signer));
  if (request.type == RequestType::kBegin) return BeginSession(signed_request, principal);

  ZENITH_ASSIGN_OR_RETURN(const std::shared_ptr<PublishSession> session,
                          sessions_.AcceptRequest(signed_request, GetMonotonicTime()));
  switch (request.type) {
    case RequestType::kQuery:
      ZENITH_RETURN_IF_ERROR(AuthorizePublishing(principal));
      return HandleQuery(*session, request.message);
    case RequestType::kUpload:
      ZENITH_RETURN_IF_ERROR(StoreObjects(*session, principal, request.objects));
      return "";
    case RequestType::kCommit: {
      ZENITH_ASSIGN_OR_RETURN(const CommitReply reply,
                              CommitChangeSet(*session, principal, request, headers));
      if (reply.state == State::kConfirmed) {
        sessions_.FinishSession(*session, GetMonotonicTime());
        reader_.cache()->Trim(kIdleCatalogCacheBytes);
      }
      return EncodeMessage(reply);
    }
    case RequestType::kCollectGarbage:
      ZENITH_RETURN_IF_ERROR(AuthorizeGarbageCollection(principal));
      return PollMaintenance(
          request, std::bind_front(&PublishService::RunCollection, this, request.message));
    case RequestType::kPurge:
      if (!principal.OwnsWholeTree()) {
        return PermissionDeniedError("a purge needs a publisher key with the prefix /");
      }
      return PollMaintenance(request,
                             std::bind_front(&PublishService::RunPurge, this, session->signer,
                                             session->dry_run, request.message));
    case RequestType::kFindLinks:
      ZENITH_RETURN_IF_ERROR(AuthorizePublishing(principal));
      return FindLinks(request.message);
    case RequestType::kDeleteTraces:
      return DeleteTraces(*session, principal, request.message);
    case RequestType::kGetHeadAge: {
      const std::optional<uint64_t> revision = ParseUint64(request.message);
      if (!revision) return InvalidArgumentError("the message is not a revision number");
      return std::to_string(dependencies_.committer.head_age_clock().GetAgeMilliseconds(*revision));
    }
    case RequestType::kConfirmStart: {
      const bool is_confirmed = dependencies_.replication.WaitForConfirmation(
          session->start_revision, kMaxRequestWait, session->start_time);
      return EncodeMessage(CommitReply{is_confirmed ? State::kConfirmed : State::kCommitted,
                                       session->start_revision});
    }
    default:
      sessions_.RemoveSession(session->id);
      return "";
  }
}

StatusOr<std::string> PublishService::BeginSession(const SignedPublishRequest& request,
                                                   const Principal& principal) {
  ZENITH_ASSIGN_OR_RETURN(const BeginMessage message, DecodeBeginMessage(request.request.message));
  for (const TreePath& path : message.paths)
    ZENITH_RETURN_IF_ERROR(AuthorizeWrite(principal, path));
  Repository& repository = dependencies_.repository;
  const auto uploads = std::make_shared<SessionUploads>(SessionUploads{
      .verifier = std::make_unique<TreeVerifier>(repository, storage_, file_threads_),
      .copier = std::make_unique<UploadCopier>(&dependencies_.copy_targets),
      .purge_interval = upload_filter_.GetCurrentInterval()});
  std::shared_ptr<const RepositoryHead> head;
  {
    // A publisher reads and reuses the base revision, which may expire before the commit.
    const SweepBlocker sweep_blocker(&repository.leases());
    head = repository.GetHead();
    if (!message.paths.empty()) {
      ZENITH_RETURN_IF_ERROR(uploads->verifier->LeaseObject(head->manifest.root).status());
    }
  }
  const MonotonicTime now = GetMonotonicTime();
  ZENITH_ASSIGN_OR_RETURN(const std::shared_ptr<PublishSession> session,
                          sessions_.AddSession({.signer = request.signer,
                                                .publish_id = message.publish_id,
                                                .dry_run = message.dry_run,
                                                .start_revision = head->manifest.revision,
                                                .start_time = now,
                                                .uploads = uploads},
                                               request.request.session_id, now));
  return EncodeMessage(BeginReply{session->id, head->text});
}

StatusOr<std::string> PublishService::HandleQuery(PublishSession& session,
                                                  std::string_view message) {
  static Counter& hits = GetCounter("zenith_origin_deduplication_lookups_total",
                                    "Content hashes looked up.", {{"result", "hit"}});
  static Counter& misses = GetCounter("zenith_origin_deduplication_lookups_total",
                                      "Content hashes looked up.", {{"result", "miss"}});
  ZENITH_ASSIGN_OR_RETURN(const QueryMessage query, DecodeQueryMessage(message));
  ZENITH_ASSIGN_OR_RETURN(SessionUploads* const uploads, session.GetUploads());
  std::call_once(index_wait_flag_, [this] { index_caught_up_.wait_for(kMaxIndexWait); });

  QueryReply reply;
  reply.copies.resize(query.content_hashes.size());
  const auto head = dependencies_.repository.GetHead();
  const auto find_copies = [&](size_t i) -> Status {
    std::vector<Extent>& copies = reply.copies[i];
    for (const Extent& extent : storage_.index.FindExtents(query.content_hashes[i])) {
      ZENITH_CHECK(extent.block.has_value());
      // A purged pack may not be deleted yet.
      if (IsPackPurged(reader_, head->manifest, extent.block->pack.hash).value_or(true)) continue;
      ZENITH_ASSIGN_OR_RETURN(const bool is_reusable,
                              uploads->verifier->LeaseReusablePack(extent.block->pack));
      if (is_reusable) copies.push_back(extent);
      if (copies.size() == kMaxCopyCount) break;
    }
    (copies.empty() ? misses : hits).Increment();
    return OkStatus();
  };
  const int thread_count =
      std::min(GetCoreCount(), static_cast<int>(reply.copies.size() / kQueryHashesPerTask + 1));
  ZENITH_RETURN_IF_ERROR(RunInParallel(reply.copies.size(), thread_count, find_copies));
  for (const ObjectRef& object : query.objects) {
    ZENITH_ASSIGN_OR_RETURN(const bool is_present, uploads->verifier->LeaseObject(object));
    reply.has_object.push_back(is_present);
    // An interrupted publish may have uploaded it.
    if (is_present && !session.dry_run && !dependencies_.repository.IsComplete(object))
      uploads->copier->AddObject(object);
  }
  return EncodeMessage(reply);
}

Status PublishService::StoreObjects(PublishSession& session, const Principal& principal,
                                    const std::vector<UploadObject>& objects) {
  static Counter& uploaded_bytes =
      GetCounter("zenith_origin_uploaded_bytes_total", "Bytes of the objects that were accepted.");
  if (objects.empty()) return OkStatus();
  ZENITH_RETURN_IF_ERROR(AuthorizePublishing(principal));
  if (session.dry_run) return FailedPreconditionError("a dry run cannot upload objects");
  ZENITH_ASSIGN_OR_RETURN(SessionUploads* const uploads, session.GetUploads());
  uint64_t total_bytes = 0;
  for (const UploadObject& object : objects) total_bytes += object.bytes.size();
  ZENITH_RETURN_IF_ERROR(
      CheckSpaceForUpload(dependencies_.repository, objects.size(), total_bytes, "origin"));
  // The sweep of a purge that follows `head` waits until these objects are stored.
  const SweepBlocker sweep_blocker(&dependencies_.repository.leases(), SweepBlocker::Mode::kYield);
  const auto head = dependencies_.repository.GetHead();
  ZENITH_RETURN_IF_ERROR(dependencies_.committer.CheckNoQuickPurgeSince(session.start_revision));
  const Status purge_conflict = CheckNoPurgeSince(session.start_revision, head->manifest);
  for (const UploadObject& object : objects) {
    if (IsPackPurged(reader_, head->manifest, object.ref.hash).value_or(true)) {
      ZENITH_RETURN_IF_ERROR(purge_conflict);
      dependencies_.repository.RequestPurgeSweep();
    }
    const auto store_object = [&] {
      return uploads->verifier->StoreObject(object.ref, object.bytes,
                                            object.kind == UploadObject::Kind::kCatalog);
    };
    ZENITH_RETURN_IF_ERROR(
        upload_filter_.StoreUnlessPurged(*uploads->purge_interval, object.bytes, store_object));
    uploads->copier->AddObject(object.ref);
  }
  uploaded_bytes.Increment(static_cast<double>(total_bytes));
  return OkStatus();
}

StatusOr<CommitReply> PublishService::CommitChangeSet(PublishSession& session,
                                                      const Principal& principal,
                                                      const PublishRequest& request,
                                                      const HttpHeaders& headers) {
  const auto parse_header = [&](std::string_view name) {
    return ParseUint64(headers.Get(name).value_or(""));
  };
  CommitRequest commit{
      session.signer, session.publish_id, {}, session.dry_run, session.start_revision};
  ZENITH_ASSIGN_OR_RETURN(commit.change_set, DecodeChangeSet(request.message));
  commit.arguments_hash = parse_header(kArgumentsHeader).value_or(0);
  commit.start_revision =
      std::min(parse_header(kStartRevisionHeader).value_or(UINT64_MAX), session.start_revision);
  // The base revision of a tree edit may predate the command, as with --base or in a transaction.
  if (std::ranges::none_of(commit.change_set.operations, &Operation::EditsTree)) {
    commit.start_revision = std::min(commit.start_revision, commit.change_set.base_revision);
  }
  ZENITH_ASSIGN_OR_RETURN(std::optional<CommitReply> reply,
                          dependencies_.committer.CheckRequest(commit));
  if (!reply) {
    ZENITH_ASSIGN_OR_RETURN(SessionUploads* const uploads, session.GetUploads());
    ZENITH_RETURN_IF_ERROR(StoreObjects(session, principal, request.objects));
    std::vector<ObjectRef> root_catalogs;
    for (const Operation& operation : commit.change_set.operations) {
      if (operation.AddsContent() && !session.dry_run) {
        root_catalogs.push_back(operation.root_catalog);
      }
    }
    const MonotonicTime deadline = GetMonotonicTime() + kMaxRequestWait;
    ZENITH_ASSIGN_OR_RETURN(const bool is_verified,
                            uploads->verifier->WaitUntilVerified(root_catalogs, deadline));
    if (!is_verified || !uploads->copier->WaitUntilCopied(deadline))
      return CommitReply{State::kPending};
    if (!session.dry_run) {
      MarkDecayedObjects(storage_.objects, dependencies_.repository.GetHead()->manifest,
                         commit.change_set);
      // The commit searches for links only if another has preceded it.
      if (const Manifest head = dependencies_.repository.GetHead()->manifest;
          head.revision != commit.change_set.base_revision) {
        WalkBudget walk_budget;
        const TreeReader reader(std::bind_front(&ObjectStore::Get, &storage_.objects),
                                reader_.cache(), nullptr, &walk_budget);
        commit.outgoing_links = ListOutgoingLinks(reader, head, commit.change_set.operations);
        commit.concurrent_links =
            SearchConcurrentLinks(reader, head, commit).value_or(std::nullopt);
      }
      commit.checked_catalogs = uploads->verifier->CheckLargeTrees();
    }
    ZENITH_ASSIGN_OR_RETURN(reply, dependencies_.committer.Commit(commit));
    uploads->copier->Stop();
    if (!reply->already_applied) uploads->verifier->MarkTreesCommitted(root_catalogs);
  }
  if (reply->state == State::kCommitted &&
      dependencies_.replication.WaitForConfirmation(reply->revision, kMaxRequestWait)) {
    reply->state = State::kConfirmed;
  }
  return *reply;
}

StatusOr<std::string> PublishService::FindLinks(std::string_view message) {
  ZENITH_ASSIGN_OR_RETURN(const IncomingLinkQuery query, DecodeIncomingLinkQuery(message));
  // The publisher ignores a link that its base revision lacks, and the commit checks that one.
  ZENITH_ASSIGN_OR_RETURN(
      const std::optional<std::vector<TreePath>> paths,
      link_index_.FindIncomingLinks(dependencies_.repository.GetHead()->manifest.root, query,
                                    GetMonotonicTime() + kMaxRequestWait));
  if (paths) return EncodeMessage(CollectReply{true, EncodeLinkPaths(*paths)});
  // The publisher asks again at once, and other queries need the index too.
  std::this_thread::sleep_for(kLinkQueryPause);
  return EncodeMessage(CollectReply{});
}

StatusOr<std::string> PublishService::PollMaintenance(
    const PublishRequest& request,
    std::function<StatusOr<std::string>(const std::stop_token&)> task) {
  MutexLock lock(collection_mutex_);
  const std::string key =
      fmt::format("{}{}{}", request.session_id, static_cast<int>(request.type), request.message);
  if (key != collection_key_) {
    if (collection_result_.valid() &&
        collection_result_.wait_for(Duration::zero()) != std::future_status::ready) {
      if (request.type != RequestType::kPurge) {
        return FailedPreconditionError("another garbage collection is running, or a purge");
      }
      // A purge is urgent, so its client keeps asking until it can start.
      const std::shared_future<StatusOr<std::string>> other_result = collection_result_;
      lock.unlock();
      other_result.wait_for(kMaxRequestWait);
      return EncodeMessage(CollectReply{});
    }
    std::packaged_task<StatusOr<std::string>(std::stop_token)> packaged_task(std::move(task));
    collection_key_ = key;
    collection_result_ = packaged_task.get_future();
    collection_thread_ = std::jthread(std::move(packaged_task));
  }
  const std::shared_future<StatusOr<std::string>> result = collection_result_;
  lock.unlock();
  if (result.wait_for(kMaxRequestWait) != std::future_status::ready) {
    return EncodeMessage(CollectReply{});
  }
  ZENITH_ASSIGN_OR_RETURN(std::string report, result.get());
  return EncodeMessage(CollectReply{true, std::move(report)});
}

StatusOr<std::string> PublishService::RunCollection(const std::string& parameters,
                                                    const std::stop_token& stop_token) {
  ZENITH_ASSIGN_OR_RETURN(std::string report,
                          RunCollectRequest(&dependencies_.repository, parameters, stop_token));
  ZENITH_ASSIGN_OR_RETURN(const CollectOptions options, DecodeCollectOptions(parameters));
  if (options.dry_run) return report;
  const Status status = storage_.index.Compact(
      std::bind_front(&ObjectStore::Contains, &storage_.objects), stop_token);
  if (!status.ok()) LogWarning("cannot compact the deduplication index: {}", status);
  return report;
}

StatusOr<std::string> PublishService::RunPurge(const PublicKey& signer, bool is_dry_session,
                                               const std::string& message,
                                               const std::stop_token& stop_token) {
  ZENITH_ASSIGN_OR_RETURN(PurgeRequest request, DecodePurgeRequest(message));
  request.dry_run |= is_dry_session;
  if (!request.dry_run)
    ZENITH_RETURN_IF_ERROR(FinishPendingSweep(dependencies_.repository, stop_token));
  StoredCopies copies;
  // The longest step runs before Committer::Purge blocks sweeps.
  ZENITH_ASSIGN_OR_RETURN(std::vector<Hash> hashes, storage_.objects.ListAllObjects());
  ZENITH_ASSIGN_OR_RETURN(copies.packs,
                          ScanPacks(storage_.objects, std::move(hashes), copies.searched_objects,
                                    request.fingerprints, stop_token));
  for (const Hash& hash : request.content_hashes) {
    std::ranges::copy(storage_.index.FindExtents(hash), back_inserter(copies.extents));
  }
  UploadCopier copier(&dependencies_.copy_targets);
  StatusOr<PurgeReport> result = dependencies_.committer.Purge(signer, request, std::move(copies),
                                                               upload_filter_, copier, stop_token);
  upload_filter_.EndPurge();
  ZENITH_ASSIGN_OR_RETURN(PurgeReport report, std::move(result));
  const Manifest manifest = dependencies_.repository.GetHead()->manifest;
  report.origin_revision = manifest.revision;
  if (!request.dry_run) RebuildIndex(storage_, manifest.revision_index, stop_token);
  return EncodePurgeReport(report);
}

StatusOr<std::string> PublishService::DeleteTraces(const PublishSession& session,
                                                   const Principal& principal,
                                                   std::string_view message) {
  ZENITH_ASSIGN_OR_RETURN(const DeleteTracesMessage request, DecodeDeleteTracesMessage(message));
  ZENITH_RETURN_IF_ERROR(AuthorizeWrite(principal, request.path));
  if (session.dry_run) return FailedPreconditionError("a dry run cannot delete traces");
  const std::string path = FormatTreePath(request.path);
  ZENITH_ASSIGN_OR_RETURN(const size_t trace_count,
                          dependencies_.traces.DeleteTraces(path.substr(1), request.digest));
  LogInfo("publisher {} deleted {} traces at and below {}", Quote(principal.name), trace_count,
          Quote(path));
  return EncodeMessage(DeleteTracesReply{trace_count});
}

void PublishService::ExpireSessions(const std::stop_token& stop_token) {
  while (SleepUnlessStopped(kSessionExpiryInterval, stop_token)) {
    sessions_.RemoveExpiredSessions(GetMonotonicTime());
    for (const auto& uploads : sessions_.ListUploads()) uploads->verifier->ReleaseIdleThreads();
  }
}

void PublishService::CatchUpIndex(const std::stop_token& stop_token) {
  for (ObjectRef indexed; !dependencies_.replication.CheckReady().ok();) {
    const auto head = dependencies_.repository.GetHead();
    if (head != nullptr && dependencies_.replication.IsStandby() &&
        std::exchange(indexed, head->manifest.revision_index) != head->manifest.revision_index) {
      RebuildIndex(storage_, indexed, stop_token);
      reader_.cache()->Trim(kIdleCatalogCacheBytes);
      RecordIndexKeyCount(storage_.index);
    }
    if (!SleepUnlessStopped(kRecoveryPollInterval, stop_token)) return;
  }
  const Manifest manifest = dependencies_.repository.GetHead()->manifest;
  const uint64_t catalog_count = RebuildIndex(storage_, manifest.revision_index, stop_token);
  index_promise_.set_value();
  if (stop_token.stop_requested()) return;
  LogInfo("the deduplication index has {} keys; {} catalogs were read to update it",
          storage_.index.GetKeyCount(), catalog_count);
}

}  // namespace zenith
