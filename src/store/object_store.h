// The durable store of immutable objects behind a repository's objects/ directory.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <atomic>
#include <bitset>
#include <condition_variable>
#include <cstdint>
#include <memory>
#include <mutex>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/file_system.h"
#include "base/hash.h"
#include "base/status.h"
#include "base/thread_pool.h"
#include "format/object_ref.h"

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

  // Both directories must exist on one file system. Files in `staging_directory` are removed.
  static StatusOr<std::unique_ptr<ObjectStore>> Open(FileSystem* file_system,
                                                     std::string objects_directory,
                                                     std::string staging_directory);

  // `hash` must be the SHA-256 of `bytes`. Replaces a damaged copy and leaves an intact one alone.
  // Blocks while too many objects wait to be flushed.
  Status Put(const Hash& hash, std::string_view bytes);

  // Makes every present object durable in two rounds of parallel flushes, however many there are.
  // An object whose flush fails is absent again, so take `lost_object_count` from
  // GetLostObjectCount before the first Put or Contains that matters. Fails if it has grown since.
  Status Sync(uint64_t lost_object_count);
  uint64_t GetLostObjectCount() const;

  // Whether a file of the right size is present, and not marked as damaged. Does not read it.
  StatusOr<bool> Contains(const ObjectRef& object);

  // Keeps deduplication and sync from relying on a file that failed verification. The mark is in
  // memory, and Put clears it. The file stays, since the failure may have been that of one read.
  void SetDamaged(const Hash& hash, bool is_damaged);

  // Returns the verified bytes, or kDataLoss if they are damaged.
  StatusOr<std::string> Get(const ObjectRef& object);

  // These do not verify the content.
  StatusOr<std::string> ReadRange(const Hash& hash, uint64_t offset, uint64_t size);
  StatusOr<std::unique_ptr<File>> OpenObject(const Hash& hash);
  StatusOr<FileInfo> GetObjectInfo(const Hash& hash);

  // Returns the flushed objects of one bucket. Ignores files whose name is no hash.
  StatusOr<std::vector<Hash>> ListBucket(size_t bucket);

  // Returns when an object was last added or removed, by any process, in Unix nanoseconds.
  StatusOr<int64_t> GetLastChangeTimeNs();

  // Not durable: the object may be back after a power loss.
  Status Remove(const Hash& hash);

 private:
  ObjectStore(FileSystem* file_system, std::string objects_directory,
              std::string staging_directory);

  std::string GetBucketPath(size_t bucket) const;
  std::string GetFinalPath(const Hash& hash) const;
  std::string GetStagingPath(uint64_t sequence_number) const;

  // Applies `access` to the staging file of `hash` if there is one, else to its final path.
  template <typename Function>
  auto AccessObject(const Hash& hash, const Function& access);

  Status MoveToBucket(const Hash& hash, const std::string& staging_path);
  void Flush(const Hash& hash, uint64_t sequence_number, File& file);
  Status SyncDirectories();

  FileSystem& file_system_;
  const std::string objects_directory_;
  const std::string staging_directory_;
  std::atomic<uint64_t> next_sequence_number_ = 0;

  std::mutex directory_sync_mutex_;  // Held while dirty directories are flushed.

  mutable std::mutex mutex_;  // Guards the members below, except flush_pool_.
  std::condition_variable flush_finished_;
  absl::flat_hash_map<Hash, uint64_t> staged_objects_;  // Values are sequence numbers.
  absl::flat_hash_set<Hash> damaged_objects_;
  std::set<uint64_t> staged_sequence_numbers_;
  std::bitset<kBucketCount> existing_buckets_;
  std::bitset<kBucketCount> dirty_buckets_;
  bool is_objects_directory_dirty_ = true;
  uint64_t lost_object_count_ = 0;
  Status last_flush_error_;

  ThreadPool flush_pool_;  // Last, so that its tasks finish before the other members are destroyed.
};

// Returns kDataLoss unless the SHA-256 of `file` is `hash`. Memory does not grow with its size.
Status VerifyObjectFile(File& file, const Hash& hash);

}  // namespace zenith
