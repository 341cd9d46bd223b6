// A bounded cache on disk of byte strings named by their SHA-256.
#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "absl/status/statusor.h"
#include "base/file_system.h"
#include "base/hash.h"
#include "base/resource_limits.h"
#include "format/object_ref.h"
#include "store/hash_prefix.h"

namespace zenith {

struct DiskCacheOptions {
  std::string directory;  // Created if missing. Files that the cache did not write are left alone.
  uint64_t max_bytes = uint64_t{10} << 30;
  // The cache shrinks to leave this much free on its filesystem, or 2% of it if that is less.
  uint64_t min_free_bytes = uint64_t{1} << 30;
  // Bounds the index in memory, which takes 38 to 76 bytes per entry.
  uint64_t max_entries = 1'750'000;
  // Each segment keeps one descriptor open. Segments are made so large that a full cache has about
  // a third of this number. Beyond it, the oldest is evicted.
  uint64_t max_segment_count = GetResourceLimit(RLIMIT_NOFILE) / 4 * 3;
  // A write waits for the disk while more than this is only in the page cache. Version 1 of cgroups
  // does not throttle writers, and kills a process whose dirty pages fill its limit.
  uint64_t max_dirty_bytes = ReadMemoryLimit() / 8;
  // How long Open waits for another process, such as one that is exiting, to release the directory.
  std::chrono::milliseconds lock_timeout{5'000};
  // Opens the entries that exist now, without the lock. Only ShrinkIfUnused changes files.
  bool is_read_only = false;
  // Any number of processes with this option use the directory at once. Its entries, and
  // `max_bytes`, are then common to them. They exclude only processes without it, and cannot erase
  // entries.
  bool is_shared = false;
  // How long the `max_bytes` of another process still applies after it has closed a shared cache,
  // so that its restart evicts nothing.
  std::chrono::milliseconds limit_grace_period{0};
  // This process replaces one that may have known such a limit. So a cache above `max_bytes` keeps
  // its size for `limit_grace_period`.
  bool is_restart = false;
  // False turns every CacheWriteMode::kDirect into kBuffered.
  bool allows_direct_writes = true;
  // FindVerified then omits entries outside the page cache, for which sendfile would wait.
  bool checks_residency = false;
  // Lets an owner store entries under other keys than their SHA-256.
  bool (*is_intact)(const Hash& key, std::string_view bytes) =
      [](const Hash& key, std::string_view bytes) { return ComputeHash(bytes) == key; };
  FileSystem* file_system = &GetRealFileSystem();
};

// The position of an entry in an open file. It stays readable, even if evicted, while `owner`
// lives.
struct CacheExtent {
  int descriptor = -1;
  uint64_t offset = 0;
  uint64_t size = 0;
  std::shared_ptr<const void> owner;
};

// `bytes` have the SHA-256 `hash`, which the caller has verified.
struct CacheEntry {
  Hash hash;
  std::string_view bytes;
  bool is_optional = false;  // PutAll may omit it if it was evicted before. See RefetchFilter.
};

enum class CacheWriteMode {
  kBuffered,
  // Bypasses the page cache where the file system can. That takes less CPU time and memory, but
  // waits for the disk, and so does the next read of the entries.
  kDirect,
};

struct DiskCacheStatistics {
  uint64_t entry_count = 0;
  uint64_t max_entry_count = 0;
  uint64_t added_entry_count = 0;  // By any process since Open. Copies do not count.
  uint64_t used_bytes = 0;
  uint64_t capacity_bytes = 0;  // `max_bytes`, or less if the filesystem has less free space.
  uint64_t evicted_bytes = 0;
  uint64_t removed_bytes = 0;  // By other processes, except by eviction.
  uint64_t foreign_bytes = 0;  // Of the new entries that other processes have added since Open.
  uint64_t corrupt_entry_count = 0;
  uint64_t failed_write_count = 0;
};

// Entries are appended to a few hundred segment files, so an insert creates no file and a hit opens
// none. The oldest segment is evicted whole; an entry that is read shortly before is copied to the
// newest. A crash may lose or corrupt entries, which verification then drops.
//
// Thread-safe. See DiskCacheOptions::is_shared for several processes.
class DiskCache {
 public:
  // Returns FailedPrecondition if another process keeps the directory locked.
  static absl::StatusOr<std::unique_ptr<DiskCache>> Open(DiskCacheOptions options);

  virtual ~DiskCache() = default;

  // Stores `bytes`, which the caller has verified to have the SHA-256 `hash`. Does nothing if the
  // entry exists. An error (ResourceExhausted if eviction frees too little) leaves the cache
  // usable.
  absl::Status Put(const Hash& hash, std::string_view bytes) {
    return PutAll({{{hash, bytes}}}, CacheWriteMode::kBuffered);
  }
  // Like Put, with few writes for all of `entries`. An entry that does not fit stops no other.
  virtual absl::Status PutAll(std::span<const CacheEntry> entries, CacheWriteMode mode) = 0;

  // Reads and verifies an entry. One that is corrupt or unreadable is dropped, and is a miss.
  virtual std::optional<std::string> Get(const Hash& hash) = 0;

  // Reads a part of an entry without verifying it. If the caller finds it corrupt, Get drops it.
  virtual std::optional<std::string> ReadRange(const Hash& hash, uint64_t offset,
                                               uint64_t size) = 0;

  // Records a use that read another copy. If half of the entry's lifetime has passed, copies it to
  // the newest segment and returns its size. Otherwise returns 0.
  virtual uint64_t Renew(const Hash& /*hash*/) { return 0; }

  // Looks only at the index in memory.
  virtual bool Contains(const Hash& hash) const = 0;

  // Calls `visit`, which must not use the cache, with the size and the key of each entry. Only the
  // first 16 bytes of the key are set.
  virtual void VisitEntries(const std::function<void(const Hash&, uint64_t)>& /*visit*/) const {}

  // Removes an entry from the index in memory. It may return when the cache is opened again.
  virtual void Forget(const Hash& /*hash*/) {}

  // For sendfile; does not wait for the disk. Returns an entry only if Put or Get has seen its
  // bytes in this process, its file has not been modified from outside since, and it is not about
  // to be evicted. Otherwise call Get, which restores those conditions or drops the entry.
  virtual std::optional<CacheExtent> FindVerified(const Hash& hash) = 0;
  // The same, for a caller that sends only `size` bytes from `offset`. With `checks_residency`, the
  // rest of the entry may be outside the page cache.
  virtual std::optional<CacheExtent> FindVerifiedForRange(const Hash& hash, uint64_t /*offset*/,
                                                          uint64_t /*size*/) {
    return FindVerified(hash);
  }

  // Drops the entries that `should_erase` accepts, and durably overwrites every copy of them in the
  // segment files. Fails if a file remains that may hold one, such as on a read-only disk.
  virtual absl::Status EraseIf(const std::function<bool(HashPrefix)>& /*should_erase*/) {
    return absl::UnimplementedError("this cache cannot erase entries");
  }

  // For a read-only cache: deletes the oldest segments until at most `max_bytes` remain. Returns
  // false, and deletes nothing, if a process has the directory open for writing.
  virtual bool ShrinkIfUnused(uint64_t /*max_bytes*/) { return false; }

  // Adds the entries that other processes have written to a shared cache, and drops those that they
  // have evicted. It may miss the last milliseconds, unlike every write and DropRemovedEntries.
  // Waits for the disk only after a change.
  virtual void LoadForeignEntries() {}

  // Drops the entries whose files another process has removed, moved or truncated, and closes those
  // files, which frees their space. Waits for the disk.
  virtual absl::Status DropRemovedEntries() { return absl::OkStatus(); }

  // Makes the entries of the newest segments durable, which includes the last writes.
  virtual absl::Status SyncNewestEntries() { return absl::OkStatus(); }
  virtual absl::Status SyncAllEntries() { return absl::OkStatus(); }

  virtual DiskCacheStatistics GetStatistics() const = 0;
};

// True if the files of the cache in `directory` hold an intact entry `hash`. Unlike Open, it needs
// no memory for an index.
bool IsEntryOnDisk(FileSystem& file_system, const std::string& directory, const Hash& hash);

}  // namespace zenith
