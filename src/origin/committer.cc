#include "origin/committer.h"

#include <algorithm>

#include "base/clock.h"
#include "base/logging.h"
#include "base/metrics.h"
#include "catalog/purge_list.h"
#include "origin/named_content.h"
#include "origin/revision_builder.h"

namespace zenith {
namespace {

// Each round of a purge covers the commits of the previous one's duration, which thus shrinks.
constexpr int kPurgeRoundCount = 3;
constexpr std::chrono::milliseconds kStopCheckInterval{100};

// `own_seconds` is set if the head may be forged. The shorter lifetime delays no mount.
uint64_t ChooseLifetimeSeconds(uint64_t head_seconds, std::optional<uint64_t> own_seconds) {
  if (!own_seconds || *own_seconds == head_seconds) return head_seconds;
  const uint64_t seconds = std::min(head_seconds, *own_seconds);
  LogWarning(
      "revisions that need a review have changed the manifest lifetime from {} s to {} s; new "
      "manifests get {} s, unless the origin is restarted with --lifetime",
      *own_seconds, head_seconds, seconds);
  return seconds;
}

}  // namespace

Committer::Committer(Repository& repository, SigningKeys& signing_keys,
                     std::shared_future<Replication*> replication,
                     std::optional<uint64_t> lifetime_seconds)
    : repository_(repository),
      signing_keys_(signing_keys),
      replication_(std::move(replication)),
      lifetime_seconds_(lifetime_seconds),
      reader_(std::bind_front(&Committer::LoadObject, this)),
      history_(reader_) {}

StatusOr<std::optional<CommitReply>> Committer::CheckRequest(const CommitRequest& request) {
  const MutexLock lock(mutex_);
  ZENITH_ASSIGN_OR_RETURN(const Principal principal,
                          AuthenticateSigner(repository_.GetHead()->key_list, request.signer));
  return CheckAgainstHead(request, principal);
}

StatusOr<CommitReply> Committer::Commit(const CommitRequest& request) {
  const SweepBlocker sweep_blocker(&repository_.leases(), SweepBlocker::Mode::kYield);
  const MutexLock lock(mutex_);
  ZENITH_ASSIGN_OR_RETURN(const Principal principal,
                          AuthenticateSigner(repository_.GetHead()->key_list, request.signer));
  ZENITH_ASSIGN_OR_RETURN(const std::optional<CommitReply> earlier_reply,
                          CheckAgainstHead(request, principal));
  if (earlier_reply) return *earlier_reply;
  return ApplyChangeSet(request, principal);
}

Status Committer::CommitEmptyRevision() {
  const SweepBlocker sweep_blocker(&repository_.leases(), SweepBlocker::Mode::kYield);
  const MutexLock lock(mutex_);
  ZENITH_RETURN_IF_ERROR(history_.Synchronize(repository_.GetHead()->manifest));
  return ApplyChangeSet({}, Principal{"origin", {}}).status();
}

StatusOr<PurgeReport> Committer::Purge(const PublicKey& signer, const PurgeRequest& request,
                                       StoredCopies copies, UploadFilter& upload_filter,
                                       UploadCopier& copier, const std::stop_token& stop_token) {
  const auto load_object = [&](const ObjectRef& object) {
    return stop_token.stop_requested() ? UnavailableError("the origin is stopping")
                                       : LoadObject(object);
  };
  const SweepBlocker sweep_blocker(&repository_.leases(), SweepBlocker::Mode::kLasting);
  ObjectStore& objects = repository_.objects();
  const auto store_object = [&](const ObjectRef& object, const std::string& bytes) -> Status {
    ZENITH_RETURN_IF_ERROR(objects.Put(object.hash, bytes));
    repository_.CacheReferences(object, bytes);
    copier.AddObject(object);
    return OkStatus();
  };
  PurgeBuilder builder(load_object, store_object, objects, request, std::move(copies));
  if (request.dry_run) return builder.Prepare(repository_.GetHead()->manifest, stop_token);
  const uint64_t lost_object_count = objects.GetLostObjectCount();
  for (int round = 0; round < kPurgeRoundCount; ++round) {
    if (round == kPurgeRoundCount - 1)
      upload_filter.BeginPurge(request.fingerprints, request.content_hashes);
    ZENITH_RETURN_IF_ERROR(builder.Prepare(repository_.GetHead()->manifest, stop_token).status());
    ZENITH_RETURN_IF_ERROR(objects.Sync(lost_object_count));
    while (!copier.WaitUntilCopied(GetMonotonicTime() + kStopCheckInterval)) {
      if (stop_token.stop_requested()) return UnavailableError("the origin is stopping");
    }
  }
  copier.Stop();
  const MutexLock lock(mutex_);
  const std::shared_ptr<const RepositoryHead> head = repository_.GetHead();
  ZENITH_ASSIGN_OR_RETURN(const Principal principal, AuthenticateSigner(head->key_list, signer));
  ZENITH_RETURN_IF_ERROR(history_.Synchronize(head->manifest));
  ZENITH_ASSIGN_OR_RETURN(const PurgeDraft draft, builder.Finish(head->manifest));
  // ReconcilePurgeList stops at complete catalogs, so none of those may reach a purged pack.
  ZENITH_RETURN_IF_ERROR(repository_.complete_set().RetainOnly(
      [&](const Reference& member) { return draft.unchanged_catalogs.contains(member.object); }));
  // Commits even if `pack_count` is 0, because other servers may store a collected pack.
  const Operation message = Operation::MakeSetMessage(
      fmt::format("purged {} packs, which changed {} revisions", draft.report.pack_count,
                  draft.report.revisions.size()));
  const Status status =
      ApplyChangeSet({signer, "", {head->manifest.revision, {message}}}, principal, &draft)
          .status();
  if (request.fingerprints.hashes().empty()) {
    quick_purge_revision_ = repository_.GetHead()->manifest.purge_revision;
  }
  ZENITH_RETURN_IF_ERROR(status);
  return draft.report;
}

Status Committer::CheckNoQuickPurgeSince(uint64_t revision) const {
  return CheckNoPurgeSince(revision, {.purge_revision = quick_purge_revision_});
}

StatusOr<std::string> Committer::LoadObject(const ObjectRef& object) {
  StatusOr<std::string> bytes = repository_.objects().Get(object);
  if (!IsAbsentOrCorrupt(bytes.status()) || !replication_.get()->RepairObject(object.hash).ok())
    return bytes;
  return repository_.objects().Get(object);
}

StatusOr<std::optional<AppliedPublish>> Committer::FindAppliedPublish(const CommitRequest& request,
                                                                      const Principal& principal) {
  std::vector<AppliedPublish> publishes = history_.FindPublishes(request.publish_id);
  std::ranges::reverse(publishes);  // An origin of 0.3.0 may have applied the id twice.
  for (const AppliedPublish& publish : publishes) {
    if (!principal.IsPublisher() && publish.publisher == principal.name) return publish;
    ZENITH_ASSIGN_OR_RETURN(
        const bool is_own,
        HadPublisherName(std::bind_front(&Committer::LoadObject, this),
                         repository_.GetHead()->manifest.key_list, request.signer,
                         publish.publisher, publish.key_list_number));
    if (is_own) return publish;
  }
  return std::nullopt;
}

StatusOr<std::optional<CommitReply>> Committer::CheckAgainstHead(const CommitRequest& request,
                                                                 const Principal& principal) {
  const std::shared_ptr<const RepositoryHead> head = repository_.GetHead();
  ZENITH_RETURN_IF_ERROR(history_.Synchronize(head->manifest));
  ZENITH_ASSIGN_OR_RETURN(const auto applied, FindAppliedPublish(request, principal));
  if (applied) {
    if (!applied->HasSameOperations(request.change_set) ||
        !applied->HasSameArguments(request.arguments_hash)) {
      return AlreadyExistsError("publish id {} already names another change, revision {}: {}",
                                request.publish_id, applied->revision, Quote(applied->description));
    }
    return CommitReply{CommitReply::State::kCommitted, applied->revision, applied->tree_changed,
                       /*already_applied=*/true};
  }
  ZENITH_RETURN_IF_ERROR(AuthorizeChangeSet(principal, request.change_set));
  const std::vector<Operation>& operations = request.change_set.operations;
  const auto is_addition = [](const Operation& operation) {
    return operation.AddsContent() ||
           (operation.type == Operation::Type::kCopy && operation.source_path != operation.path);
  };
  if (std::ranges::any_of(operations, is_addition)) {
    ZENITH_RETURN_IF_ERROR(CheckSpaceForAddition(repository_));
  }
  // A repack or a transaction copies parts of published files, which may be too short to detect.
  if (std::ranges::count(operations, Operation::Type::kMerge, &Operation::type) > 0) {
    ZENITH_RETURN_IF_ERROR(CheckNoPurgeSince(request.session_revision, head->manifest));
  } else if (std::ranges::any_of(operations, &Operation::AddsContent)) {
    ZENITH_RETURN_IF_ERROR(CheckNoQuickPurgeSince(request.session_revision));
  }
  ZENITH_RETURN_IF_ERROR(
      history_.FindBaseRoot(request.change_set, head->manifest, request.session_revision).status());
  return std::nullopt;
}

StatusOr<CommitReply> Committer::ApplyChangeSet(const CommitRequest& request,
                                                const Principal& principal,
                                                const PurgeDraft* purge) {
  static Histogram& commit_seconds = GetLatencyHistogram(
      "zenith_origin_commit_seconds", "Time to build, sign and store a revision.");
  const MonotonicTime start_time = GetMonotonicTime();
  std::shared_ptr<const RepositoryHead> head = repository_.GetHead();
  if (purge != nullptr) {
    head = std::make_shared<RepositoryHead>(RepositoryHead{"", purge->manifest, head->key_list});
  }
  ZENITH_ASSIGN_OR_RETURN(
      const ObjectRef base_root,
      history_.FindBaseRoot(request.change_set, head->manifest, request.session_revision));
  ZENITH_ASSIGN_OR_RETURN(const uint64_t revision, replication_.get()->AllocateRevision());
  ZENITH_ASSIGN_OR_RETURN(
      RevisionDraft draft,
      BuildRevision(
          std::bind_front(&Committer::LoadObject, this), reader_.cache(), *head,
          {request.change_set, principal, request.publish_id, revision,
           Timestamp::FromUnixNanoseconds(GetUnixNanoseconds()), request.dry_run, base_root,
           request.start_revision, head_age_clock_.GetAgeMilliseconds(head->manifest.revision),
           request.outgoing_links, request.concurrent_links, request.arguments_hash}));
  if (purge != nullptr) {
    draft.manifest.purge_revision = revision;
  } else if (!request.dry_run) {
    ZENITH_RETURN_IF_ERROR(ReconcilePurgeList(std::bind_front(&Committer::LoadObject, this),
                                              repository_, request.checked_catalogs,
                                              request.change_set.base_revision, draft));
  }
  ZENITH_ASSIGN_OR_RETURN(const std::vector<Reference> content,
                          ListNamedContent(std::bind_front(&Committer::LoadObject, this),
                                           request.change_set, draft, request.dry_run));
  ZENITH_RETURN_IF_ERROR(replication_.get()->EnsureReadable(content));
  ZENITH_RETURN_IF_ERROR(replication_.get()->CheckKeyChange(draft.key_list));
  ZENITH_ASSIGN_OR_RETURN(const PrivateKey signing_key, signing_keys_.SelectKey(draft.key_list));
  const bool tree_changed = draft.manifest.root != head->manifest.root;
  if (request.dry_run) {
    return CommitReply{CommitReply::State::kDryRun, head->manifest.revision, tree_changed};
  }

  ObjectStore& objects = repository_.objects();
  const uint64_t lost_object_count = objects.GetLostObjectCount();
  for (const auto& [object, bytes] : draft.new_objects) {
    ZENITH_RETURN_IF_ERROR(objects.Put(object.hash, bytes));
  }
  // Replication::Commit syncs too, but a failure here is certain to have committed nothing.
  ZENITH_RETURN_IF_ERROR(objects.Sync(lost_object_count));
  draft.manifest.lifetime_seconds =
      lifetime_seconds_ ? *lifetime_seconds_
                        : ChooseLifetimeSeconds(draft.manifest.lifetime_seconds,
                                                replication_.get()->GetOwnLifetimeSeconds());
  const Status status = replication_.get()->Commit(EncodeManifest(draft.manifest, signing_key),
                                                   request.checked_catalogs);
  if (absl::IsNotFound(status)) return status;
  if (!status.ok()) return Status(StatusCode::kUnknown, status.message());

  head_age_clock_.ObserveHead();
  history_.AddCommit(draft.record, tree_changed);
  commit_seconds.Observe(ToSeconds(GetMonotonicTime() - start_time));
  LogInfo("committed revision {} for {}: {}", revision, Quote(principal.name),
          Quote(draft.record.description));
  return CommitReply{CommitReply::State::kCommitted, revision, tree_changed};
}

}  // namespace zenith
