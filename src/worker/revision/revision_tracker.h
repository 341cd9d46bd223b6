// Adopts revisions: verifies manifests, records them, and never goes backwards.
#pragma once

#include <functional>
#include <memory>

#include "base/mutex.h"
#include "fetch/published_replica_store.h"
#include "worker/client_options.h"
#include "worker/content/catalog_renewal.h"
#include "worker/revision/freshness.h"
#include "worker/revision/mount_state_store.h"
#include "worker/revision/revision.h"
#include "worker/revision/revision_log.h"

namespace zenith {

// A revision is adopted only once its root catalog is cached and its manifest is durable, so a
// worker that goes offline afterwards can mount it again. Thread-safe.
class RevisionTracker {
 public:
  RevisionTracker(const ClientOptions& options, Fetcher& fetcher, CatalogStore& catalogs,
                  MountStateStore& state, ErrorLog& errors);

  // Adopts the first revision. Call once, before the other methods.
  Status Start();

  // Asks every replica now. If it succeeds, but a replica that did not answer may have a newer
  // revision, it calls `on_incomplete` with the cause.
  Status Refresh(bool bypass_cache,
                 const std::function<void(const Status&)>& on_incomplete = nullptr);
  // An error if the last Refresh has failed or was incomplete.
  Status CheckLastRefresh() const;

  // Adopts the manifest `text` that `replica` sent, if it is trusted and newer. May block.
  // `is_verified` tells a failure of the adoption from one of the reply.
  Status OfferManifest(int replica, const FetchedManifest& fetched, bool& is_verified);

  // Adopts `candidate` if it is newer. May block.
  Status Adopt(VerifiedManifest candidate);

  std::shared_ptr<const VerifiedManifest> GetManifest() const;
  Revision GetRevision() const;
  // Records the adopted manifest if the cache has lost its record. Blocks.
  Status RestoreRecord();
  // When a replica last sent a trusted manifest; never, if the client has been offline throughout.
  std::optional<MonotonicTime> GetLastContactTime() const;
  // True if that was within the manifest lifetime.
  bool IsOnline() const;
  // Returns a revision that the mount has adopted since its start, and that is now void.
  std::optional<uint64_t> FindVoidedRevision() const;
  void SetAdoptionCallback(std::function<void(const Revision&)> callback);

  // An error while replicas offer a newer revision that cannot be adopted, or only replies that
  // fail verification arrive, or the cache lacks the record of the adopted one.
  Status CheckAdoption() const;
  // An error while the write of a manifest, for which every adoption waits, exceeds the timeout.
  Status CheckPendingWrite() const;

  FreshnessRecord& freshness() { return freshness_; }
  const FreshnessRecord& freshness() const { return freshness_; }
  RevisionLog& revision_log() { return revision_log_; }
  CatalogRenewer& catalog_renewer() { return catalog_renewer_; }

 private:
  struct Failure {
    Status error;
    uint64_t revision = 0;
    MonotonicTime time = GetMonotonicTime();
  };

  Status AdoptFirstRevision();
  Status FetchAndAdopt(bool bypass_cache, Status& completeness);
  Status CacheAndInstall(VerifiedManifest candidate);
  Status SaveManifest(const VerifiedManifest& manifest)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(adoption_mutex_);
  void FollowPublishedReplicas(const VerifiedManifest& manifest)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(adoption_mutex_);
  void RecordAnswer(std::string_view text, const Status& verification_status);
  void Install(VerifiedManifest verified);

  const ClientOptions& options_;
  Fetcher& fetcher_;
  CatalogStore& catalogs_;
  MountStateStore& state_;
  ErrorLog& errors_;
  FreshnessRecord freshness_;
  RevisionLog revision_log_;
  CatalogRenewer catalog_renewer_{catalogs_,
                                  std::bind_front(&RevisionLog::KeepRevision, &revision_log_),
                                  std::bind_front(&RevisionLog::ListExpiringRoots, &revision_log_)};

  Mutex adoption_mutex_;  // Serializes adoptions.
  PublishedReplicaStore replica_store_ ABSL_GUARDED_BY(adoption_mutex_);
  std::function<void(const Revision&)> adoption_callback_ ABSL_GUARDED_BY(adoption_mutex_);

  mutable Mutex mutex_;  // Never held across I/O.
  std::shared_ptr<const VerifiedManifest> manifest_ ABSL_GUARDED_BY(mutex_);
  std::optional<MonotonicTime> last_contact_time_ ABSL_GUARDED_BY(mutex_);
  MonotonicTime last_match_time_
      ABSL_GUARDED_BY(mutex_);  // When `manifest_` was installed, or a replica last sent it.
  Failure adoption_failure_ ABSL_GUARDED_BY(mutex_);  // Of a trusted manifest.
  // Applies if the running write of a manifest outlasts the timeout.
  Failure pending_write_failure_ ABSL_GUARDED_BY(mutex_);
  Failure verification_failure_ ABSL_GUARDED_BY(mutex_);
  // The last of those whose signing key the adopted key list permits or revokes.
  Failure known_signer_failure_ ABSL_GUARDED_BY(mutex_);
  Status last_refresh_status_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace zenith
