// The revisions that the mounts of a cache directory have used recently.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "base/file_system.h"
#include "base/mutex.h"
#include "base/thread_pool.h"
#include "catalog/tree_reader.h"
#include "format/trust.h"
#include "worker/revision/revision.h"

namespace zenith {

// A publish can move an unchanged file to other blocks. The kernel keeps the file's pages, so no
// read fetches those blocks, and only an earlier revision still names the cached ones. This log
// lets a later mount find that revision (journal/revision-switch.md).
//
// Each record holds the signed manifest that names its revision, and is verified when it is loaded.
// Records are not synced, since a lost one costs only a fetch. No method blocks. Thread-safe.
class RevisionLog {
 public:
  // Revision N replaces the record of any other revision with the same N % kSlotCount. Those that
  // were only looked up have a second range of slots, because any user can add them. A third has
  // the trees that a purge has rewritten, which still name the cached blocks of the other files. A
  // fourth is for KeepRevision.
  static constexpr uint64_t kSlotCount = 256;

  // `local_reader` must not fetch.
  RevisionLog(FileSystem& file_system, std::string directory, PublicKey trusted_root,
              const TreeReader& local_reader);

  // Call once, before AddRevision.
  void StartLoad();
  // `revision` is that of `manifest`, or was found in its revision index.
  void AddRevision(const Revision& revision, std::shared_ptr<const VerifiedManifest> manifest) {
    AddRecord(revision.number % kSlotCount, {revision, std::move(manifest)});
  }
  // AddRevision for one that the mount has neither adopted nor followed a tag to.
  void AddLookedUpRevision(const Revision& revision,
                           std::shared_ptr<const VerifiedManifest> manifest) {
    AddRecord(kSlotCount + revision.number % kSlotCount, {revision, std::move(manifest)});
  }
  // Keeps the recorded revision with `root`, if any, until kSlotCount newer ones are kept.
  void KeepRevision(const ObjectRef& root) {
    // The choice of a slot has to follow the load.
    disk_thread_.TrySubmit([this, root] { CopyToKeptSlot(root); });
  }
  // Returns the roots of the kept revisions that the next kSlotCount / 4 new ones will replace.
  std::vector<ObjectRef> ListExpiringRoots() const;
  // These two omit the records that the key list of `adopted` voids.
  std::vector<Revision> ListRevisions(const VerifiedManifest& adopted) const {
    return ListRevisionsFromSlot(0, adopted);
  }
  // Returns the third and fourth range.
  std::vector<Revision> ListKeptRevisions(const VerifiedManifest& adopted) const {
    return ListRevisionsFromSlot(2 * kSlotCount, adopted);
  }
  // Returns nullopt unless a record has the root that the index of `adopted` would give `number`: a
  // later purge may have changed it.
  std::optional<Revision> FindRevision(const VerifiedManifest& adopted, uint64_t number) const;
  // Returns one manifest for each purge list in those records.
  std::vector<std::shared_ptr<const VerifiedManifest>> ListPurgeManifests(
      const VerifiedManifest& adopted) const;

 private:
  struct Record {
    Revision revision;
    std::shared_ptr<const VerifiedManifest> manifest;
  };

  static constexpr uint64_t kFirstKeptSlot = 3 * kSlotCount;

  std::vector<Revision> ListRevisionsFromSlot(uint64_t first_slot,
                                              const VerifiedManifest& adopted) const;
  void AddRecord(uint64_t slot, const Record& record);
  void CopyToKeptSlot(const ObjectRef& root);
  void SetSlot(uint64_t slot, const Record& record) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void KeepIfRewritten(const Record& old_record, const Record& new_record)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  Status LoadRecord(const std::string& name);
  Status SaveRecord(uint64_t slot, const Record& record);

  FileSystem& file_system_;
  const std::string directory_;
  const PublicKey trusted_root_;
  const TreeReader& local_reader_;

  mutable Mutex mutex_;
  std::map<uint64_t, Record> records_by_slot_ ABSL_GUARDED_BY(mutex_);
  ThreadPool disk_thread_{"revision-log", /*max_threads=*/1, /*max_queued_tasks=*/kSlotCount};
};

}  // namespace zenith
