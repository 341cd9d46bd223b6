// Resolves the revision numbers and tags that users name.
#pragma once

#include <map>

#include "base/lru_cache.h"
#include "base/mutex.h"
#include "base/thread_pool.h"
#include "worker/revision/refresh_limiter.h"
#include "worker/revision/revision_tracker.h"

namespace zenith {

// Implements Client::FindRevision and Client::FindTag. Thread-safe.
//
// Every publish changes the revision index, which a client fetches only on demand. So for each tag,
// the cache directory records the manifest under which it last resolved. That manifest's index is
// cached, and serves during an outage. CacheTags writes one such record for all tags.
class RevisionFinder {
 public:
  RevisionFinder(const ClientOptions& options, RevisionTracker& tracker, CatalogStore& catalogs,
                 MountStateStore& state);

  // `job_user_id` is the user who starts a job, or nullopt for a path lookup.
  StatusOr<Revision> FindRevision(uint64_t number, std::optional<uint32_t> job_user_id);
  StatusOr<ResolvedTag> FindTag(std::string_view name, uint32_t job_user_id);
  // Implements Client::DescribeFirstUncertainty.
  std::string DescribeFirstUncertainty(const Revision& first) const;
  // Loads through `reader` what FindTag needs to resolve every tag of the adopted manifest offline.
  Status CacheTags(const TreeReader& reader);

 private:
  ResolvedTag AddTagWarning(std::string_view name, const Revision& revision,
                            const Status& refresh_status, bool needs_timestamp) const;
  Status RefreshWithinLimit(const std::function<bool()>& is_name_absent,
                            std::optional<uint32_t> job_user_id);
  // Returns kAborted if a replica has answered, but one that has not may have a newer revision.
  Status RefreshManifest();
  StatusOr<Revision> FindAndRecordTag(const TreeReader& reader, std::string_view name);
  // Stops waiting for the cache disk after `timeout`. Logs a failed write.
  Status SaveTagRecord(std::string_view name,
                       const std::shared_ptr<const VerifiedManifest>& manifest, Duration timeout);
  StatusOr<Revision> FindTagOffline(std::string_view name);

  const ClientOptions& options_;
  RevisionTracker& tracker_;
  CatalogStore& catalogs_;
  MountStateStore& state_;

  Mutex mutex_;
  // By `job_user_id`, so that no job waits for another user's refreshes or mistyped names.
  LruCache<std::optional<uint32_t>, std::shared_ptr<RefreshLimiter>> limiters_
      ABSL_GUARDED_BY(mutex_){256};
  // Hashes of a manifest and a tag name. They are fewer than the records that a pruning keeps, so
  // the record of a tag in use is saved again before it can be removed.
  RecentSet<Hash> saved_records_ ABSL_GUARDED_BY(mutex_){state_.GetMaxTagRecordCount() / 4};
  // What FindTagOffline has found in older indexes, while `offline_manifest_` was the adopted one.
  std::map<uint64_t, Revision> offline_revisions_ ABSL_GUARDED_BY(mutex_);
  std::shared_ptr<const VerifiedManifest> offline_manifest_ ABSL_GUARDED_BY(mutex_);

  // These write to the cache, so that a caller can stop waiting for a disk that hangs.
  ThreadPool record_pool_{"tag-record", /*max_threads=*/1, /*max_queued_tasks=*/256};
  ThreadPool refresh_pool_{"refresh", /*max_threads=*/256};
};

}  // namespace zenith
