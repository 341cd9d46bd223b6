// Selects the revision of a mount that has the option --tag.
#pragma once

#include <memory>
#include <string>

#include "base/mutex.h"
#include "worker/revision/revision_tracker.h"

namespace zenith {

// A store may hold only older revisions than that of its manifest. So a mount of a store without
// --tag follows this tag, which names the highest exported revision. No real tag has a slash.
inline constexpr std::string_view kExportTag = "export/highest";

// The followed revision is the highest that the tag has named in an Update that may advance. It is
// durable before anybody sees it, so it does not decrease if the tag is moved back or deleted, also
// across restarts. The record has the manifest of that Update, whose index serves an offline
// start. Thread-safe.
class TagFollower {
 public:
  // A revision to follow, and the manifest that names it.
  struct Step {
    std::shared_ptr<const VerifiedManifest> manifest;
    Revision revision;
  };

  TagFollower(const ClientOptions& options, RevisionTracker& tracker, CatalogStore& catalogs,
              MountStateStore& state)
      : options_(options), tracker_(tracker), catalogs_(catalogs), state_(state) {}

  // Call once, after RevisionTracker::Start. Fails if there is no revision to follow, unless
  // `start_from_record` is set; GetRevision may then return number 0.
  Status Start();
  // Resolves the tag in the adopted manifest. Blocks. CheckTag reports a failure. Without
  // `may_advance`, it returns the step that it would have applied.
  std::optional<Step> Update(bool may_advance);
  // Does nothing if the followed revision has reached that of `step`. Blocks.
  Status ApplyStep(const Step& step);
  // Loads the index catalogs that Start needs with `reader`, and writes the record if the cache has
  // lost it. Blocks.
  Status RestoreRecord(const TreeReader& reader);

  Revision GetRevision() const;
  // True until an Update has succeeded for the adopted manifest.
  bool NeedsUpdate() const;
  // Returns kUnavailable if the last Update failed. If the tag is below the followed revision or
  // below `live_number`, returns kOutOfRange if the index records that it was moved back from
  // there. Otherwise, as after the loss of an unconfirmed move, or if the tag is absent, returns
  // kFailedPrecondition.
  Status CheckTag(uint64_t live_number) const;
  // An error while only the RevisionFloor has the followed number.
  Status CheckCacheRecord() const;
  // Returns the followed number if a key revocation has voided its manifest.
  std::optional<uint64_t> FindVoidedRevision() const;

 private:
  using ManifestPtr = std::shared_ptr<const VerifiedManifest>;

  struct TagState {
    Revision revision;
    uint64_t highest_number = 0;  // That the tag has named, according to the same index.
    uint64_t lost_number = 0;     // See FindLostMove.

    // For a `number` above `revision`.
    bool HasWithdrawn(uint64_t number) const {
      return highest_number >= number && number != lost_number;
    }
  };

  // Returns the number that kExportTag names under `manifest`, or 0 for any other tag.
  uint64_t GetExportedNumber(const Manifest& manifest) const;
  StatusOr<TagState> LookUpState(const TreeReader& reader, const Manifest& manifest) const;
  // Returns the revision to which this mount has followed the tag, if the origin has lost that
  // move: `changed_by`, the tag's last change according to the later `manifest`, precedes it.
  // Otherwise 0.
  uint64_t FindLostMove(const Manifest& manifest, uint64_t changed_by) const;
  Status LoadRecord();
  // For a new mount. Adopts a manifest of another mount of the cache that withdraws the
  // followed revision, which therefore stays.
  void AdoptRecordedWithdrawal();
  // A purge, or the origin's loss of one, gives the followed number another root catalog. Takes
  // that of the adopted manifest. Only for a new mount, because a live tree keeps its root.
  Status UpdateRoot();
  Status Advance(const ManifestPtr& manifest, const Revision& revision);

  const ClientOptions& options_;
  RevisionTracker& tracker_;
  CatalogStore& catalogs_;
  MountStateStore& state_;
  Mutex update_mutex_;  // Serializes Update and ApplyStep.

  mutable Mutex mutex_;  // Never held across I/O.
  uint64_t recorded_number_ ABSL_GUARDED_BY(mutex_) = 0;
  ManifestPtr recorded_manifest_ ABSL_GUARDED_BY(mutex_);
  // Has `recorded_number_`, or number 0 while that revision is not found in any index.
  Revision revision_ ABSL_GUARDED_BY(mutex_);
  // The result of the last Update, and its manifest if it needs no retry.
  std::optional<StatusOr<TagState>> tag_state_ ABSL_GUARDED_BY(mutex_);
  ManifestPtr updated_manifest_ ABSL_GUARDED_BY(mutex_);
  uint64_t updated_export_number_ ABSL_GUARDED_BY(mutex_) = 0;
};

}  // namespace zenith
