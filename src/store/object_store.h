// The durable store of immutable objects behind a repository's objects/ directory.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <atomic>
#include <bitset>
#include <condition_variable>
#include <cstdint>
#include <memory>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/file_system.h"
#include "base/hash.h"
#include "base/lru_cache.h"
#include "base/mutex.h"
#include "base/status.h"
#include "base/thread_pool.h"
#include "format/object_ref.h"
#include "store/object_watcher.h"

namespace zenith {

// Put writes a staging file and returns. Background threads flush many staging files at once and
// then rename them, so a file under objects/ is never torn, whether by a crash, a power loss or a
// full disk. An object is readable as soon as Put returns, and durable after the next Sync.
//
// kNotFound always means that the object is absent, never that it could not be read. Thread-safe.
class ObjectStore {
 public:
  // Objects are spread over this many subdirectories by the first byte of their hash.
  static constexpr size_t kBucketCount = 256;
  // Decay of the medium, which changes no inode, goes unnoticed by Verify for this long.
  static constexpr Duration kVerificationLifetime = std::chrono::hours(24);

  // Both directories must exist on one file system. Files in `staging_directory` are removed.
  static StatusOr<std::unique_ptr<ObjectStore>> Open(FileSystem* file_system,
                                                     std::string objects_directory,
                                                     std::string staging_directory);

  // `hash` must be the SHA-256 of `bytes`. Replaces a corrupt copy and leaves an intact one alone.
  // Blocks while too many objects wait to be flushed.
  Status Put(const Hash& hash, std::string_view bytes);
  // Like Put, but fails with kNotFound if the object is not intact and has no corruption mark. So a
  // repair does not bring back an object that Remove has deleted during its download.
  Status PutIfMarked(const Hash& hash, std::string_view bytes);

  // Makes every present object durable in two rounds of parallel flushes, however many there are.
  // An object whose flush fails is absent again, so take `lost_object_count` from
  // GetLostObjectCount before the first Put or Contains that matters. Fails if it has grown since.
  Status Sync(uint64_t lost_object_count);
  uint64_t GetLostObjectCount() const;

  // Whether a file of the right size is present, and not marked as corrupt. Does not read it.
  StatusOr<bool> Contains(const ObjectRef& object);

  // Hashes the file, unless it was written or hashed within `max_age` and its inode is unchanged.
  // Sets or clears its corruption mark. An absent object gets one only if its removal was observed.
  Status Verify(const Hash& hash, Duration max_age = kVerificationLifetime);
  // Whether Contains is true and Verify would succeed without reading the file.
  bool IsVerified(const ObjectRef& object);

  // A corruption mark says that the store has held an object, and that its file is now absent,
  // corrupt or unreadable. Marks are in memory; Put and Remove clear them. A marked file stays,
  // since the failure may have been that of one read.
  void MarkCorrupt(const Hash& hash, const Status& error);
  void ClearCorruptionMark(const Hash& hash);
  bool IsCorrupt(const Hash& hash) const;
  std::vector<Hash> ListCorruptObjects() const;
  // Omits the objects that are noted as unreachable. Includes repairs that are not yet flushed.
  uint64_t GetCorruptCount() const;

  // These note whether the manifest does not reach an object, and whether no node has an intact
  // copy. They have no effect on an object without a corruption mark.
  void SetUnreachable(const Hash& hash, bool is_unreachable);
  void SetIrreparable(const Hash& hash, bool is_irreparable);
  bool IsIrreparable(const Hash& hash) const;
  // Notes whether every source has denied having the object at its last repair.
  void SetDenied(const Hash& hash, bool is_denied);
  // Whether some marked object has none of these three notes.
  bool HasPendingRepair() const;

  // Once started, it reports the changes that other processes make.
  ObjectWatcher& watcher() { return watcher_; }

  // Returns the verified bytes, or kDataLoss if they are corrupt.
  StatusOr<std::string> Get(const ObjectRef& object);

  // These do not verify the content.
  StatusOr<std::string> ReadRange(const Hash& hash, uint64_t offset, uint64_t size);
  StatusOr<std::string> ReadUnverified(const Hash& hash);
  StatusOr<std::unique_ptr<File>> OpenObject(const Hash& hash);
  StatusOr<FileInfo> GetObjectInfo(const Hash& hash);

  // Returns the flushed objects of one bucket. Ignores files whose name is no hash.
  StatusOr<std::vector<Hash>> ListBucket(size_t bucket);
  // Calls Sync, and lists all buckets.
  StatusOr<std::vector<Hash>> ListAllObjects();

  // Returns the ctime of the file in Unix nanoseconds. Unlike the mtime, no tool can preserve it.
  StatusOr<int64_t> GetChangeTimeNs(const Hash& hash);

  // Until the next Sync, the object may be back after a power loss.
  Status Remove(const Hash& hash);

 private:
  struct CorruptionMark {
    bool is_unreachable = false;
    bool is_irreparable = false;
    bool is_denied = false;
  };
  struct Verification {
    int64_t change_time_ns = 0;
    MonotonicTime time;
  };

  static constexpr uint64_t kMaxVerificationCount = 262'144;  // About 150 bytes each.

  ObjectStore(FileSystem* file_system, std::string objects_directory,
              std::string staging_directory);

  std::string GetBucketPath(size_t bucket) const;
  std::string GetFinalPath(const Hash& hash) const;
  std::string GetStagingPath(uint64_t sequence_number) const;

  // Applies `access` to the staging file of `hash` if there is one, else to its final path.
  template <typename Function>
  auto AccessObject(const Hash& hash, const Function& access);

  Status Stage(const Hash& hash, std::string_view bytes, bool needs_mark);
  bool HasVerification(const Hash& hash, int64_t change_time_ns, MonotonicTime min_time);
  Status MoveToBucket(const Hash& hash, const std::string& staging_path);
  void Flush(const Hash& hash, uint64_t sequence_number, std::shared_ptr<File> file);
  Status SyncDirectories();

  FileSystem& file_system_;
  const std::string objects_directory_;
  const std::string staging_directory_;
  std::atomic<uint64_t> next_sequence_number_ = 0;

  ObjectWatcher watcher_{objects_directory_};
  LruCache<Hash, Verification> verifications_{kMaxVerificationCount};
  // By bucket. Concurrent calls of Verify hash an object once.
  std::array<Mutex, kBucketCount> verification_mutexes_;

  Mutex directory_sync_mutex_;  // Held while dirty directories are flushed.

  mutable Mutex mutex_;
  std::condition_variable flush_finished_;
  absl::flat_hash_map<Hash, uint64_t> staged_objects_
      ABSL_GUARDED_BY(mutex_);  // Values are sequence numbers.
  absl::flat_hash_map<Hash, CorruptionMark> corrupt_objects_ ABSL_GUARDED_BY(mutex_);
  absl::flat_hash_map<Hash, CorruptionMark> staged_repairs_
      ABSL_GUARDED_BY(mutex_);  // A failed flush restores these marks.
  std::set<uint64_t> staged_sequence_numbers_ ABSL_GUARDED_BY(mutex_);
  std::bitset<kBucketCount> existing_buckets_ ABSL_GUARDED_BY(mutex_);
  std::bitset<kBucketCount> dirty_buckets_ ABSL_GUARDED_BY(mutex_);
  bool is_objects_directory_dirty_ ABSL_GUARDED_BY(mutex_) = true;
  uint64_t lost_object_count_ ABSL_GUARDED_BY(mutex_) = 0;
  Status last_flush_error_ ABSL_GUARDED_BY(mutex_);

  ThreadPool flush_pool_;  // Last, so that its tasks finish before the other members are destroyed.
};

// Returns kDataLoss unless the SHA-256 of `file` is `hash`. Memory does not grow with its size.
Status VerifyObjectFile(File& file, const Hash& hash);

}  // namespace zenith
