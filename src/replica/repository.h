// A repository directory, as an origin or a replica holds it.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <future>
#include <memory>
#include <optional>
#include <stop_token>
#include <string>
#include <string_view>

#include "base/file_system.h"
#include "base/lru_cache.h"
#include "base/mutex.h"
#include "format/key_list.h"
#include "format/manifest.h"
#include "replica/retired_manifests.h"
#include "replica/tuning.h"
#include "replication/repository_head.h"
#include "store/complete_set.h"
#include "store/object_leases.h"
#include "store/object_store.h"

namespace zenith {

inline std::string GetManifestPath(const std::string& repository_directory) {
  return repository_directory + "/manifest";
}

// Catalogs that were found durable, intact and not purged, like their packs and extent pages, and
// are leased.
struct CheckedCatalogs {
  // Returns null unless `reference` is one of them, and `manifest` has no later purge.
  const std::vector<Reference>* FindShards(const Reference& reference,
                                           const Manifest& manifest) const;

  absl::flat_hash_map<ObjectRef, std::vector<Reference>> shards_by_catalog;
  uint64_t purge_revision = 0;  // Of the head before the check. A purge ignores leases.
};

struct RepositoryCommitOptions {
  // Returns the verified bytes of an absent or corrupt object. Unset: such an object is an error.
  ObjectLoader fetch_object;
  int thread_count = GetCoreCount();
  std::stop_token stop_token;
  // Accepts the lack of absent or corrupt objects, except those that the manifest itself names.
  bool ignore_lost_objects = false;
  // Accepts the lack of objects that are marked as irreparable, which would block every commit.
  bool ignore_irreparable_objects = false;
  // If set, runs once the new objects are stored. Its error prevents the commit.
  std::function<Status(const Manifest&)> check_objects;
  // If set, runs under record_mutex() just before a manifest with another key list is stored. Its
  // error prevents that.
  std::function<Status(const RepositoryHead&)> check_head;
  // The commit reads nothing for these, unless a purge or a corruption has outdated them.
  const CheckedCatalogs* checked_catalogs = nullptr;
};

// DIRECTORY/manifest and DIRECTORY/objects/ are static files that any web server can serve.
// DIRECTORY/state/ holds bookkeeping and no secret. The manifest changes only through Commit, which
// enforces that every object it reaches is durable first. Thread-safe.
class Repository {
 public:
  // Creates what is missing of the layout. Fails if another process has the directory open. A
  // corrupt manifest is logged and counts as none.
  static StatusOr<std::unique_ptr<Repository>> Open(FileSystem* file_system,
                                                    const std::string& directory);

  FileSystem& file_system() const { return file_system_; }
  const std::string& directory() const { return directory_; }
  const std::string& state_directory() const { return state_directory_; }
  ObjectStore& objects() { return *objects_; }
  ObjectLeases& leases() { return leases_; }
  CompleteSet& complete_set() { return *complete_set_; }
  RetiredManifests& retired_manifests() { return retired_manifests_; }

  // The file that names the last inventory that a purge has swept. A restore removes it.
  std::string GetPurgeRecordPath() const { return state_directory_ + "/purge-inventory"; }
  std::string GetCollectionLockPath() const { return state_directory_ + "/gc.lock"; }

  Mutex& purge_sweep_mutex() { return purge_sweep_mutex_; }  // Held during a purge's sweep.
  // Held during a write of the node record, and from a commit's `check_head` until its end.
  Mutex& record_mutex() const { return record_mutex_; }
  // Makes PurgeSweeper run again, because a pack of the purge list may have been stored since.
  void RequestPurgeSweep() { ++purge_sweep_request_count_; }
  uint64_t purge_sweep_request_count() const { return purge_sweep_request_count_; }

  // Identifies the latest purge. It has size 0 if there is none.
  ObjectRef GetPurgeList() const;
  // Stores an object that was fetched outside a commit. `purge_list` is GetPurgeList from before
  // the caller chose that object. Fails with kAborted if it is a pack that the purge list names,
  // that list is unreadable, or a purge has followed, which cannot have searched the pack. With
  // `needs_mark`, see ObjectStore::PutIfMarked.
  Status StoreFetchedObject(const Hash& hash, std::string_view bytes, const ObjectRef& purge_list,
                            bool needs_mark = false);

  // Null while there is no manifest.
  std::shared_ptr<const RepositoryHead> GetHead() const;
  // Returns the manifest file, unless it is absent or malformed. It differs from the head after a
  // commit that failed after its rename. The next start may find either, so both keep their
  // objects.
  StatusOr<std::optional<Manifest>> ReadStoredManifest() const;

  // Whether the catalog or extent page `object` is known to be durable with all that it reaches.
  // True only for objects that a committed manifest has reached. An in-memory lookup.
  bool IsComplete(const ObjectRef& object) const { return complete_set_->Contains(object); }

  // Walks from the manifest down to the complete catalogs, makes every object durable, and then
  // replaces the manifest atomically. The caller has verified its signature and revision. Fails
  // with kNotFound, naming the object, if one is absent. Objects fetched before a failure stay.
  // Each pack that the walk reaches is hashed, unless this process has recently written or hashed
  // it.
  Status Commit(std::string_view manifest_text, const RepositoryCommitOptions& options = {});
  void WaitForRunningCommit();
  // If `bytes`, the content of `object`, are a catalog, the commit that first reaches it checks it
  // like a pack and does not decode it. Later commits wait for that one.
  void CacheReferences(const ObjectRef& object, std::string_view bytes);
  // Returns what the stored object refers to, without decoding it after CacheReferences.
  StatusOr<std::vector<Reference>> LoadReferences(const Reference& reference);

  // The complete set of an earlier process is unchecked until `check` is ready. A commit of another
  // manifest waits for that, but only until `deadline`.
  void SetStartupCheck(std::shared_future<void> check, MonotonicTime deadline);
  void WaitForStartupCheck() const;

  // Whether the directory is a copy, such as a restored backup, that has not caught up since. A
  // rollback of the block device goes unnoticed, so no durability guarantee depends on this.
  bool IsRestoredCopy() const { return is_restored_copy_; }
  void MarkCaughtUp();

  // When the manifest that Open found was written, in Unix nanoseconds; 0 if there was none.
  int64_t initial_commit_time_ns() const { return initial_commit_time_ns_; }

 private:
  Repository(FileSystem* file_system, const std::string& directory);

  Status CreateLayout();
  Status LoadHead();
  void RecordManifestFingerprint(uint64_t revision);
  std::optional<bool> IsManifestRestored() const;
  Status DetectRestoredCopy();
  Status ReadCommitTime();
  StatusOr<std::shared_ptr<const RepositoryHead>> MakeHead(std::string_view manifest_text);
  StatusOr<std::vector<Reference>> EnsurePresent(const Reference& reference,
                                                 const RepositoryCommitOptions& options);

  FileSystem& file_system_;
  const std::string directory_;
  const std::string state_directory_;
  const std::string manifest_path_;
  FileDescriptor lock_;
  std::unique_ptr<ObjectStore> objects_;
  std::unique_ptr<CompleteSet> complete_set_;
  ObjectLeases leases_;
  RetiredManifests retired_manifests_;
  LruCache<ObjectRef, std::shared_ptr<const std::vector<Reference>>> cached_references_{
      replica_tuning::kCachedReferenceBytes};
  std::atomic<bool> is_restored_copy_ = false;
  std::atomic<uint64_t> purge_sweep_request_count_ = 0;
  int64_t initial_commit_time_ns_ = 0;

  Mutex purge_sweep_mutex_;
  Mutex commit_mutex_;
  mutable Mutex record_mutex_;
  mutable Mutex head_mutex_;
  std::shared_ptr<const RepositoryHead> head_ ABSL_GUARDED_BY(head_mutex_);
  std::pair<std::shared_future<void>, MonotonicTime> startup_check_ ABSL_GUARDED_BY(head_mutex_);
};

// Fails unless `object_count` uploads with `byte_count` together leave enough space and inodes on
// the disk of `role` for rm and gc to commit.
Status CheckSpaceForUpload(const Repository& repository, uint64_t object_count, uint64_t byte_count,
                           std::string_view role);
// For an origin's commit that adds to the tree, which needs space even without an upload. It may
// use half of what uploads leave.
Status CheckSpaceForAddition(const Repository& repository);

}  // namespace zenith
