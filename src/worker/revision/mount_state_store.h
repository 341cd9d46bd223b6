// All that a mount records of its revisions, and the rules that reconcile the copies.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <optional>
#include <span>

#include "worker/client_options.h"
#include "worker/content/error_log.h"
#include "worker/revision/record_directory.h"
#include "worker/revision/record_inheritance.h"
#include "worker/revision/record_writer.h"
#include "worker/revision/signer_history.h"
#include "worker/revision/trust_store.h"

namespace zenith {

// The name of the tag record that serves all tags. No tag has this name.
inline constexpr std::string_view kAllTagsRecordName = "/";

// | Copy                              | Holds                            | Survives            |
// | The cache's TrustStore            | the adopted manifest             | a power loss        |
// | The cache's directory for the tag | the FollowedRecord               | a power loss        |
// | RevisionFloor                     | the number of the shown revision | a loss of the cache |
// | SharedTrustRecord, SignerHistory  | the adopted manifest, signers    | a daemon's crash    |
//
// A save succeeds once the cache has the record. If the cache disk fails, the floor suffices,
// unless the key list changes. Thread-safe, but calls of each Save method must not overlap. Methods
// block, unless they say otherwise.
class MountStateStore {
 public:
  // `sync_objects` makes the cached objects durable.
  MountStateStore(const ClientOptions& options, std::function<void()> sync_objects,
                  ErrorLog& errors);

  // Returns the mount's record in the cache or, for a restarted daemon, its predecessor's manifest.
  StatusOr<std::optional<VerifiedManifest>> LoadManifest();
  // Returns those of the repository's other mounts in the cache.
  std::vector<MountRecord> LoadOtherRecords() const;
  // Call after LoadManifest, before the first revision is served. Returns the manifest of
  // SelectInheritedRecord, and copies its FollowedRecord. `adopted` may be null. It copies none for
  // which `is_withdrawn` holds, unless the mount point may have shown that revision.
  std::optional<VerifiedManifest> InheritRecord(
      const VerifiedManifest* adopted, bool is_online,
      const std::function<bool(const MountRecord&)>& is_withdrawn = nullptr);
  // `current` is the adopted manifest, or null.
  Status SaveManifest(const VerifiedManifest& manifest, const VerifiedManifest* current);
  // Writes `adopted` if the cache has lost its record.
  Status RestoreManifest(const VerifiedManifest& adopted);
  // Call before anything from `adopted` is used. Never blocks.
  void RecordAdoption(const VerifiedManifest& adopted);
  // Call once, with the first revision that the daemon serves. Never blocks.
  void StartSignerHistory(const VerifiedManifest& adopted);
  // Returns a revision that the mount has adopted since its start, and that `key_list` voids. Never
  // blocks.
  std::optional<uint64_t> FindVoidedRevision(const KeyList& key_list) const;

  // Returns number 0 if there is no record. A new mount discards one that `adopted` voids.
  StatusOr<FollowedRecord> LoadFollowed(const VerifiedManifest& adopted);
  // `has_cached_objects` is false for the first revision.
  Status SaveFollowed(const FollowedRecord& record, bool has_cached_objects);
  // Like SaveFollowed, but only to the cache.
  Status WriteFollowed(const FollowedRecord& record, bool has_cached_objects);
  StatusOr<uint64_t> LoadFollowedNumber(const Manifest& adopted) const;

  // Returns the highest number that any daemon of this mount has recorded with this tag.
  StatusOr<uint64_t> LoadHighestNumber(const VerifiedManifest& adopted) const;
  // Raises the floor to the first revision `number` unless that `is_voided`. Fails if a new mount
  // would go back.
  Status ApplyFloor(uint64_t number, const VerifiedManifest& adopted, bool is_voided);

  // These return an error while the cache lacks the last saved record. They never block.
  Status CheckManifestRecord() const { return manifest_writer_.CheckCacheRecord(); }
  Status CheckFollowedRecord() const { return followed_writer_.CheckCacheRecord(); }

  // Records that the tag `name` has last resolved under `manifest`. If there are too many records,
  // it keeps the three quarters of GetMaxTagRecordCount that were saved last.
  Status SaveTagRecord(std::string_view name, const VerifiedManifest& manifest) const;
  uint64_t GetMaxTagRecordCount() const;
  // Returns the newest record of the tags `names` that `adopted` does not void. That of the
  // repository's first mount serves only if this mount has none.
  std::optional<VerifiedManifest> LoadTagRecord(std::span<const std::string_view> names,
                                                const VerifiedManifest& adopted) const;
  // For the records that are only hints: RevisionLog and PublishedReplicaStore. All mounts of the
  // repository share them.
  FileSystem& file_system() const { return *file_system_; }
  std::string GetHintDirectory() const { return GetDirectories().repository + "/trust"; }
  // Where the number that kExportTag or a tag has named is recorded.
  std::string GetFollowedDirectory(const Manifest& manifest) const;

 private:
  RecordDirectories GetDirectories() const;
  Status PruneTagRecords(const std::string& directory) const;
  std::string GetTrustDirectory() const { return GetDirectories().mount + "/trust"; }
  // Call before a write. Selects the directories again if the cache was emptied, after which
  // another mount or repository may have claimed them.
  void RenewClaim();
  TrustStore OpenTrustStore(std::string directory) const;
  RecordWriter::Write MakeManifestWrite(const VerifiedManifest& manifest, bool has_cached_objects);
  // Writes with `write_cache`, and raises the floor to `floor_number` unless that is 0.
  Status SaveRecord(RecordWriter& writer, const RecordWriter::Write& write_cache,
                    uint64_t floor_number, const VerifiedManifest& manifest,
                    bool is_cache_optional);
  // The followed number is the name of an empty file in `directory`.
  StatusOr<std::vector<uint64_t>> ListNumbers(const std::string& directory) const;
  StatusOr<uint64_t> LoadNumber(const std::string& directory) const;
  Status RemoveNumbersBelow(const std::string& directory, uint64_t end_number) const;

  const ClientOptions& options_;
  const std::function<void()> sync_objects_;
  ErrorLog& errors_;
  const std::unique_ptr<FileSystem> file_system_;
  std::atomic<bool> is_directory_durable_ = false;

  mutable Mutex mutex_;  // Never held across I/O.
  RecordDirectories directories_ ABSL_GUARDED_BY(mutex_);
  SignerHistory own_signers_ = {};  // Used without ClientOptions::signers.
  SignerHistory* signers_ ABSL_GUARDED_BY(mutex_) = nullptr;  // Set by StartSignerHistory.
  RecordWriter manifest_writer_;
  RecordWriter followed_writer_;
};

}  // namespace zenith
