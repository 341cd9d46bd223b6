#include "worker/revision/revision_finder.h"

#include <future>

#include "base/logging.h"
#include "catalog/revision_index.h"
#include "worker/revision/index_lookup.h"
#include "worker/revision/tag_follower.h"

namespace zenith {
namespace {

// A site's proxy may still hold the index while no replica answers.
constexpr std::chrono::milliseconds kOfflineIndexTimeout{1000};
constexpr std::chrono::seconds kTagRecordTimeout{3};
constexpr std::chrono::milliseconds kWriteCheckInterval{250};
constexpr std::chrono::seconds kAllTagsRecordTimeout{30};

bool HasAnswer(const Status& refresh_status) {
  return refresh_status.ok() || absl::IsAborted(refresh_status);
}

ResolvedTag MakeUncertainTag(std::string_view name, const Revision& revision,
                             std::string_view cause) {
  return {revision, fmt::format("tag {} named revision {}, but may have moved: {}", Quote(name),
                                revision.number, cause)};
}

}  // namespace

RevisionFinder::RevisionFinder(const ClientOptions& options, RevisionTracker& tracker,
                               CatalogStore& catalogs, MountStateStore& state)
    : options_(options), tracker_(tracker), catalogs_(catalogs), state_(state) {}

StatusOr<Revision> RevisionFinder::FindRevision(uint64_t number,
                                                std::optional<uint32_t> job_user_id) {
  const auto is_absent = [&] { return number > tracker_.GetRevision().number; };
  const Status refresh_status =
      is_absent() ? RefreshWithinLimit(is_absent, job_user_id) : OkStatus();
  if (!HasAnswer(refresh_status)) return refresh_status;
  const Revision adopted = tracker_.GetRevision();
  if (number == adopted.number) return adopted;
  if (number > adopted.number) {
    return NotFoundError("no revision {}: the newest is {}", number, adopted.number);
  }
  const auto manifest = tracker_.GetManifest();
  if (const MutexLock lock(mutex_);
      offline_manifest_ == manifest && offline_revisions_.contains(number)) {
    return offline_revisions_[number];
  }
  // The index also tells whether the revision has expired, so the log serves only without it.
  const auto has_index = [&] {
    return IsConclusive(
        LookUpRevision(catalogs_.prefetching_reader(), manifest->manifest, number).status());
  };
  if (const std::optional<Revision> logged =
          tracker_.revision_log().FindRevision(*manifest, number);
      logged && !PollUntil(has_index, kOfflineIndexTimeout, std::chrono::milliseconds(1))) {
    return *logged;
  }
  ZENITH_ASSIGN_OR_RETURN(const Revision revision,
                          LookUpRevision(catalogs_.blocking_reader(), manifest->manifest, number));
  tracker_.revision_log().AddLookedUpRevision(revision, manifest);
  return revision;
}

StatusOr<ResolvedTag> RevisionFinder::FindTag(std::string_view name, uint32_t job_user_id) {
  // If the index is not cached, this starts its fetch, which then overlaps the refresh.
  const auto is_absent = [&] {
    return absl::IsNotFound(
        LookUpTag(catalogs_.prefetching_reader(), tracker_.GetManifest()->manifest, name).status());
  };
  const Status refresh_status = RefreshWithinLimit(is_absent, job_user_id);
  const StatusOr<Revision> revision = HasAnswer(refresh_status)
                                          ? FindAndRecordTag(catalogs_.blocking_reader(), name)
                                          : UnavailableError("{}", refresh_status);
  if (!IsConclusive(revision.status())) {
    const StatusOr<Revision> offline = FindTagOffline(name);
    if (offline.ok()) return MakeUncertainTag(name, *offline, GetMessage(revision.status()));
    return AddContext(revision.status(), "cannot resolve tag " + Quote(name));
  }
  ZENITH_RETURN_IF_ERROR(revision.status());
  return AddTagWarning(name, *revision, refresh_status, /*needs_timestamp=*/true);
}

std::string RevisionFinder::DescribeFirstUncertainty(const Revision& first) const {
  const Status status = tracker_.CheckLastRefresh();
  if (options_.tag == kExportTag) return "";
  // The poller has yet to fetch the timestamp of a static web server.
  if (!options_.tag.empty())
    return AddTagWarning(options_.tag, first, status, /*needs_timestamp=*/false).warning;
  // As on an installed mount, replicas that are down concern only the jobs of a tag.
  const Status cause = absl::IsUnavailable(status) ? tracker_.CheckAdoption() : status;
  return cause.ok() ? ""
                    : fmt::format("revision {} may not be the newest: {}", first.number, cause);
}

ResolvedTag RevisionFinder::AddTagWarning(std::string_view name, const Revision& revision,
                                          const Status& refresh_status,
                                          bool needs_timestamp) const {
  if (!refresh_status.ok()) return MakeUncertainTag(name, revision, GetMessage(refresh_status));
  const Freshness freshness = tracker_.freshness().GetFreshness();
  if (freshness.IsWithin(kDefaultMaxAge) || !(needs_timestamp || freshness.has_timestamp))
    return {revision};
  return MakeUncertainTag(
      name, revision,
      "the origin last vouched for it at " + FormatUnixTime(freshness.vouched_unix_seconds));
}

Status RevisionFinder::RefreshWithinLimit(const std::function<bool()>& is_name_absent,
                                          std::optional<uint32_t> job_user_id) {
  MutexLock lock(mutex_);
  std::shared_ptr<RefreshLimiter> limiter = limiters_.Find(job_user_id).value_or(nullptr);
  if (limiter == nullptr) {
    limiter =
        std::make_shared<RefreshLimiter>(std::bind_front(&RevisionFinder::RefreshManifest, this));
    limiters_.Insert(job_user_id, limiter, /*cost=*/1);
  }
  lock.unlock();
  return limiter->Refresh(is_name_absent,
                          job_user_id ? ThrottlePolicy::kWait : ThrottlePolicy::kUseLastResult);
}

Status RevisionFinder::RefreshManifest() {
  ZENITH_RETURN_IF_ERROR(tracker_.CheckPendingWrite());
  const auto promise = std::make_shared<std::promise<Status>>();
  std::future<Status> result = promise->get_future();
  refresh_pool_.Submit([this, promise] {
    // Even a proxy that long-polls is one WAN trip behind, and takes seconds to notice a partition.
    Status completeness;
    const Status status = tracker_.Refresh(/*bypass_cache=*/true, [&](const Status& cause) {
      completeness = AbortedError("{}", cause);
    });
    promise->set_value(status.ok() ? completeness : status);
  });
  while (result.wait_for(kWriteCheckInterval) != std::future_status::ready)
    ZENITH_RETURN_IF_ERROR(tracker_.CheckPendingWrite());
  return result.get();
}

StatusOr<Revision> RevisionFinder::FindAndRecordTag(const TreeReader& reader,
                                                    std::string_view name) {
  const auto manifest = tracker_.GetManifest();
  ZENITH_ASSIGN_OR_RETURN(const Revision revision, LookUpTag(reader, manifest->manifest, name));
  const Hash record_key = ComputeHash(manifest->bytes + std::string(name));
  if (const MutexLock lock(mutex_); !saved_records_.Insert(record_key)) return revision;
  SaveTagRecord(name, manifest, kTagRecordTimeout).IgnoreError();
  return revision;
}

Status RevisionFinder::CacheTags(const TreeReader& reader) {
  const auto manifest = tracker_.GetManifest();
  ZENITH_ASSIGN_OR_RETURN(const RevisionIndex index,
                          RevisionIndex::Open(reader, manifest->manifest.revision_index));
  ZENITH_ASSIGN_OR_RETURN(const auto tags, index.ListTags());
  for (const auto& [name, number] : tags)
    ZENITH_RETURN_IF_ERROR(index.FindRevision(number).status());
  return SaveTagRecord(kAllTagsRecordName, manifest, kAllTagsRecordTimeout);
}

Status RevisionFinder::SaveTagRecord(std::string_view name,
                                     const std::shared_ptr<const VerifiedManifest>& manifest,
                                     Duration timeout) {
  const auto promise = std::make_shared<std::promise<Status>>();
  std::future<Status> result = promise->get_future();
  const auto save_record = [this, promise, manifest, tag = std::string(name)] {
    const Status status = state_.SaveTagRecord(tag, *manifest);
    if (!status.ok()) LogWarning("tag {} may not resolve offline: {}", Quote(tag), status);
    promise->set_value(status);
  };
  if (record_pool_.TrySubmit(save_record) && result.wait_for(timeout) == std::future_status::ready)
    return result.get();
  return UnavailableError("writes to the cache {} do not complete",
                          Quote(options_.cache_directory));
}

StatusOr<Revision> RevisionFinder::FindTagOffline(std::string_view name) {
  StatusOr<Revision> current;
  const auto try_current_index = [&] {
    current = FindAndRecordTag(catalogs_.prefetching_reader(), name);
    return IsConclusive(current.status());
  };
  if (PollUntil(try_current_index, kOfflineIndexTimeout, kOfflineIndexTimeout / 10)) return current;

  const auto manifest = tracker_.GetManifest();
  const std::optional<VerifiedManifest> record =
      state_.LoadTagRecord(std::array{name, kAllTagsRecordName}, *manifest);
  if (!record) return current;
  ZENITH_ASSIGN_OR_RETURN(const Revision revision,
                          LookUpTag(catalogs_.local_reader(), record->manifest, name));
  const MutexLock lock(mutex_);
  if (std::exchange(offline_manifest_, manifest) != manifest) offline_revisions_.clear();
  return offline_revisions_[revision.number] = revision;
}

}  // namespace zenith
