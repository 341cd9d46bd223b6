#include "worker/revision/revision_tracker.h"

#include <algorithm>

#include "base/logging.h"
#include "base/metrics.h"
#include "fetch/latest_manifest.h"
#include "worker/revision/index_lookup.h"

namespace zenith {
namespace {

constexpr std::chrono::seconds kTimeoutWithRecord{4};
constexpr std::chrono::seconds kTimeoutWithoutRecord{10};

}  // namespace

RevisionTracker::RevisionTracker(const ClientOptions& options, Fetcher& fetcher,
                                 CatalogStore& catalogs, MountStateStore& state, ErrorLog& errors)
    : options_(options),
      fetcher_(fetcher),
      catalogs_(catalogs),
      state_(state),
      errors_(errors),
      revision_log_(state.file_system(), state.GetHintDirectory() + "/revisions",
                    options.trusted_root, catalogs.local_reader()),
      replica_store_(state.file_system(), state.GetHintDirectory(), options.trusted_root) {}

Status RevisionTracker::Start() {
  const Status status = AdoptFirstRevision();
  if (!options_.start_from_record) {
    const auto is_withdrawn = [&](const MountRecord& record) {
      if (options_.tag.empty()) return false;
      const auto tagged =
          LookUpTag(catalogs_.local_reader(), record.adopted->manifest, options_.tag);
      return tagged.ok() && tagged->number < record.shown.number;
    };
    if (auto inherited = state_.InheritRecord(GetManifest().get(), GetLastContactTime().has_value(),
                                              is_withdrawn))
      Adopt(*std::move(inherited)).IgnoreError();
  }
  if (GetManifest() == nullptr) return status;
  // The first refresh accepts a cache's copy, which is all that a site has during an outage.
  // A Zenith proxy's copy is as new as the revision that an installed mount gives to a job without
  // a tag, and waits for no hung replica.
  const SourceSelector& sources = fetcher_.sources();
  const bool is_copy_sufficient = options_.tag.empty() && options_.switches_automatically &&
                                  sources.IsZenithProxy(sources.RankProxies(Hash()).front());
  if (options_.needs_current_revision && GetLastContactTime() && sources.proxy_count() > 0 &&
      !is_copy_sufficient) {
    Refresh(/*bypass_cache=*/true).IgnoreError();
  }
  state_.StartSignerHistory(*GetManifest());
  return OkStatus();
}

Status RevisionTracker::AdoptFirstRevision() {
  revision_log_.StartLoad();
  MutexLock lock(adoption_mutex_);
  ZENITH_ASSIGN_OR_RETURN(std::optional<VerifiedManifest> record, state_.LoadManifest());
  if (!record && options_.start_from_record)
    record = state_.InheritRecord(/*adopted=*/nullptr, /*is_online=*/false);
  replica_store_.Load();
  if (record) FollowPublishedReplicas(*record);
  // The configured URLs may have been retired since another mount of the cache first used them.
  if (!record && options_.follows_published_replicas)
    fetcher_.sources().SetPublishedReplicas(replica_store_.replicas());
  lock.unlock();
  if (record) {
    Install(*std::move(record));
    if (options_.start_from_record) return OkStatus();
  } else {
    const int configured_count = fetcher_.sources().replica_count();
    ZENITH_RETURN_IF_ERROR(Refresh(/*bypass_cache=*/false));
    // If the refresh has added published replicas, refresh again: before it lost its cache, this
    // mount may have shown a later revision from one of them.
    if (fetcher_.sources().replica_count() == configured_count) return OkStatus();
  }
  if (const Status status = Refresh(/*bypass_cache=*/false); !status.ok()) {
    errors_.AddWarning(
        fmt::format("starting from the recorded revision {}: {}", GetRevision().number, status));
  }
  return OkStatus();
}

Status RevisionTracker::Refresh(bool bypass_cache,
                                const std::function<void(const Status&)>& on_incomplete) {
  Status completeness;
  Status status = FetchAndAdopt(bypass_cache, completeness);
  if (status.ok() && !completeness.ok() && on_incomplete) on_incomplete(completeness);
  const MutexLock lock(mutex_);
  last_refresh_status_ = status.ok() ? completeness : status;
  return status;
}

Status RevisionTracker::CheckLastRefresh() const {
  const MutexLock lock(mutex_);
  return last_refresh_status_;
}

Status RevisionTracker::FetchAndAdopt(bool bypass_cache, Status& completeness) {
  const auto current = GetManifest();
  // A job keeps its revision, so a slow replica must not leave it on the recorded one.
  const bool is_first_for_job = options_.needs_current_revision && !bypass_cache;
  std::vector<std::string> timestamps;
  const LatestManifestOptions search{
      .previous = current.get(),
      .bypass_cache = bypass_cache,
      .timeout = std::min<Duration>(options_.fetch.timeout, is_first_for_job || !current
                                                                ? kTimeoutWithoutRecord
                                                                : kTimeoutWithRecord),
      .on_unverified_manifest =
          [&](const Manifest& manifest) {
            if (!current || manifest.revision > current->manifest.revision) {
              catalogs_.StartLoad(manifest.root, FetchPriority::kDemand);
              if (manifest.purge_list.size > 0)
                catalogs_.StartLoad(manifest.purge_list, FetchPriority::kSpeculative);
            }
          },
      .on_timestamp = [&](const std::string& bytes) { timestamps.push_back(bytes); },
      .on_incomplete = [&](const Status& cause) { completeness = cause; }};
  ZENITH_ASSIGN_OR_RETURN(VerifiedManifest latest,
                          FetchLatestManifest(fetcher_, options_.trusted_root, search));
  ZENITH_RETURN_IF_ERROR(Adopt(std::move(latest)));
  for (const std::string& bytes : timestamps) freshness_.OfferTimestamp(bytes);
  const MutexLock lock(mutex_);
  last_contact_time_ = GetMonotonicTime();
  return OkStatus();
}

Status RevisionTracker::OfferManifest(int replica, const FetchedManifest& fetched,
                                      bool& is_verified) {
  StatusOr<std::optional<VerifiedManifest>> checked = CheckReplicaManifest(
      fetcher_, replica, fetched.text, options_.trusted_root, GetManifest().get());
  is_verified = checked.ok();
  if (!checked.ok() || !*checked) RecordAnswer(fetched.text, checked.status());
  ZENITH_ASSIGN_OR_RETURN(std::optional<VerifiedManifest> newer, std::move(checked));
  if (newer) ZENITH_RETURN_IF_ERROR(Adopt(*std::move(newer)));
  freshness_.OfferTimestamp(fetched.evidence.timestamp);
  const MutexLock lock(mutex_);
  last_contact_time_ =
      std::max(last_contact_time_, std::optional(GetMonotonicTime() - fetched.age));
  return OkStatus();
}

// `text` is a manifest that does not replace the adopted one.
void RevisionTracker::RecordAnswer(std::string_view text, const Status& verification_status) {
  const MutexLock lock(mutex_);
  if (text == manifest_->bytes) last_match_time_ = GetMonotonicTime();
  if (verification_status.ok() || absl::IsCancelled(verification_status)) return;
  const StatusOr<Manifest> offered = DecodeManifest(text);
  if (!offered.ok() || offered->revision < manifest_->manifest.revision) {
    verification_failure_ = {verification_status, manifest_->manifest.revision};
    return;
  }
  verification_failure_ = {
      AddContext(verification_status, fmt::format("cannot adopt revision {}", offered->revision)),
      offered->revision};
  if (manifest_->key_list.HasSigningKey(offered->signing_key) ||
      manifest_->IsRevoked(offered->signing_key)) {
    known_signer_failure_ = verification_failure_;
  }
}

Status RevisionTracker::CheckPendingWrite() const {
  const MutexLock lock(mutex_);
  const Duration elapsed = GetMonotonicTime() - pending_write_failure_.time;
  return elapsed > options_.fetch.timeout ? pending_write_failure_.error : OkStatus();
}

Status RevisionTracker::CheckAdoption() const {
  ZENITH_RETURN_IF_ERROR(CheckPendingWrite());
  ZENITH_RETURN_IF_ERROR(
      AddContext(state_.CheckManifestRecord(),
                 fmt::format("cannot record revision {}", GetRevision().number)));
  const MutexLock lock(mutex_);
  const Duration lifetime = std::chrono::seconds(manifest_->manifest.lifetime_seconds);
  const MonotonicTime now = GetMonotonicTime();
  // A failure expires unless polls repeat it.
  const auto is_current = [&](const Failure& failure) {
    mutex_.AssumeHeld();
    return !failure.error.ok() && failure.revision >= manifest_->manifest.revision &&
           now - failure.time <= lifetime + 2 * options_.fetch.timeout;
  };
  if (is_current(adoption_failure_)) return adoption_failure_.error;
  // A mirror that has seen a lost key change keeps sending the adopted manifest, but the origin no
  // longer vouches for that.
  if (is_current(known_signer_failure_) && !freshness_.GetFreshness().IsWithin(2 * lifetime))
    return known_signer_failure_.error;
  // Report `verification_failure_` only if no replica has sent the adopted manifest within
  // `lifetime` before it, since anybody can forge a manifest that fails verification.
  const bool is_matched = verification_failure_.time - last_match_time_ <= lifetime;
  return is_current(verification_failure_) && !is_matched ? verification_failure_.error
                                                          : OkStatus();
}

Status RevisionTracker::Adopt(VerifiedManifest candidate) {
  const uint64_t revision = candidate.manifest.revision;
  Status status = CacheAndInstall(std::move(candidate));
  const MutexLock lock(mutex_);
  if (!status.ok() && revision != (manifest_ ? manifest_->manifest.revision : 0))
    adoption_failure_ = {status, revision};
  return status;
}

Status RevisionTracker::CacheAndInstall(VerifiedManifest candidate) {
  if (const auto current = GetManifest(); current && current->bytes == candidate.bytes) {
    return OkStatus();
  }
  const std::string context = fmt::format("cannot adopt revision {}", candidate.manifest.revision);
  ZENITH_RETURN_IF_ERROR(
      AddContext(catalogs_.WaitForObject(candidate.manifest.root).status(), context));
  if (const auto current = GetManifest();
      current && current->manifest.purge_list.size > 0 && candidate.manifest.format_version >= 2 &&
      candidate.manifest.purge_list.size > 0 &&
      candidate.manifest.purge_list != current->manifest.purge_list) {
    ZENITH_RETURN_IF_ERROR(AddContext(catalogs_.LoadPurgeList(candidate.manifest), context));
  }
  if (const auto current = GetManifest(); current && options_.tag.empty())
    catalog_renewer_.RenewCatalogs(current->manifest.root, candidate.manifest.root);

  const MutexLock lock(adoption_mutex_);
  // Another thread may have adopted a revision since `candidate` was verified.
  if (const auto current = GetManifest()) {
    const ManifestOrder order = CompareManifests(candidate, *current);
    if (order == ManifestOrder::kVoidsCurrent) {
      errors_.AddError(fmt::format("revision {} is void: its signing key was revoked",
                                   current->manifest.revision));
    } else if (order != ManifestOrder::kNewer) {
      return OkStatus();
    }
  }
  ZENITH_RETURN_IF_ERROR(AddContext(SaveManifest(candidate), context));
  LogInfo("adopted revision {} of {}", candidate.manifest.revision,
          candidate.manifest.repository_name);
  Install(std::move(candidate));
  if (adoption_callback_) adoption_callback_(GetRevision());
  return OkStatus();
}

Status RevisionTracker::SaveManifest(const VerifiedManifest& manifest) {
  {
    const MutexLock lock(mutex_);
    pending_write_failure_ = {
        DeadlineExceededError("cannot adopt revision {}: a write to the cache {} has not completed",
                              manifest.manifest.revision, Quote(options_.cache_directory))};
  }
  FollowPublishedReplicas(manifest);
  Status status = state_.SaveManifest(manifest, GetManifest().get());
  const MutexLock lock(mutex_);
  pending_write_failure_ = {};
  return status;
}

void RevisionTracker::FollowPublishedReplicas(const VerifiedManifest& manifest) {
  if (!options_.follows_published_replicas) return;
  replica_store_.OfferManifest(manifest);
  fetcher_.sources().SetPublishedReplicas(replica_store_.replicas());
}

void RevisionTracker::Install(VerifiedManifest verified) {
  GetGauge("zenith_client_adopted_revision", "The adopted revision.",
           {{"repository", verified.manifest.repository_name}})
      .Set(static_cast<double>(verified.manifest.revision));
  const MutexLock lock(mutex_);
  state_.RecordAdoption(verified);
  manifest_ = std::make_shared<const VerifiedManifest>(std::move(verified));
  freshness_.SetManifest(manifest_);
  revision_log_.AddRevision(MakeRevision(manifest_->manifest), manifest_);
  last_match_time_ = GetMonotonicTime();
  adoption_failure_ = verification_failure_ = known_signer_failure_ = {};
}

std::shared_ptr<const VerifiedManifest> RevisionTracker::GetManifest() const {
  const MutexLock lock(mutex_);
  return manifest_;
}

Revision RevisionTracker::GetRevision() const { return MakeRevision(GetManifest()->manifest); }

Status RevisionTracker::RestoreRecord() {
  const MutexLock lock(adoption_mutex_);
  return state_.RestoreManifest(*GetManifest());
}

std::optional<MonotonicTime> RevisionTracker::GetLastContactTime() const {
  const MutexLock lock(mutex_);
  return last_contact_time_;
}

bool RevisionTracker::IsOnline() const {
  const MutexLock lock(mutex_);
  const std::chrono::seconds max_age(manifest_->manifest.lifetime_seconds + 1);
  return last_contact_time_ && GetMonotonicTime() - *last_contact_time_ <= max_age;
}

std::optional<uint64_t> RevisionTracker::FindVoidedRevision() const {
  const MutexLock lock(mutex_);
  return state_.FindVoidedRevision(manifest_->key_list);
}

void RevisionTracker::SetAdoptionCallback(std::function<void(const Revision&)> callback) {
  const MutexLock lock(adoption_mutex_);
  adoption_callback_ = std::move(callback);
}

}  // namespace zenith
