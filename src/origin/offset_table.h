// A persistent multimap from 64-bit keys to offsets in an append-only log.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <memory>
#include <span>
#include <stop_token>
#include <string>
#include <vector>

#include "base/file_system.h"
#include "base/mutex.h"
#include "base/thread_pool.h"
#include "origin/sorted_run.h"

namespace zenith {

// A log-structured merge tree that takes 16 bytes of disk per key. New pairs stay in memory until
// Flush. Each file covers one range of the log, and a background thread merges files, so that their
// number is logarithmic. The table is only a hint: the caller verifies what an offset points to.
//
// Find may run on any thread at any time. Calls of Insert and Flush must not overlap.
class OffsetTable {
 public:
  // Loads the files in `directory` that cover a prefix of a log of `log_size` bytes, and removes
  // the others. The caller inserts the pairs beyond GetFlushedLogSize() again.
  static StatusOr<std::unique_ptr<OffsetTable>> Open(FileSystem& file_system,
                                                     const std::string& directory,
                                                     uint64_t log_size);
  ~OffsetTable();

  // Offsets must not decrease.
  void Insert(std::span<const KeyOffset> pairs);

  // Writes the pairs in memory to a file. They must be all those below `log_size`.
  Status Flush(uint64_t log_size);

  // Returns up to `max_count` offsets of `key`, the highest first.
  StatusOr<std::vector<uint64_t>> Find(uint64_t key, size_t max_count) const;

  uint64_t GetFlushedLogSize() const;
  size_t GetUnflushedPairCount() const;
  uint64_t GetPairCount() const;

  void WaitForMerges() { merge_thread_.WaitUntilIdle(); }

 private:
  struct Level {
    uint64_t log_begin = 0;
    uint64_t log_end = 0;
    SortedRun::Pointer run;
  };

  OffsetTable(FileSystem& file_system, std::string directory)
      : file_system_(file_system), directory_(std::move(directory)) {}

  std::string MakeRunPath(uint64_t log_begin, uint64_t log_end) const;
  std::shared_ptr<const std::vector<Level>> GetLevels() const;
  Status MergeNewestLevels();

  FileSystem& file_system_;
  const std::string directory_;

  mutable SharedMutex mutex_;
  absl::flat_hash_map<uint64_t, absl::InlinedVector<uint64_t, 1>> unflushed_offsets_
      ABSL_GUARDED_BY(mutex_);  // Ascending.
  size_t unflushed_pair_count_ ABSL_GUARDED_BY(mutex_) = 0;
  // Adjacent ranges of the log, from offset 0 on. Replaced as a whole, so Find can keep a snapshot.
  std::shared_ptr<const std::vector<Level>> levels_;

  std::stop_source stop_source_;
  ThreadPool merge_thread_{"index-merge", 1, 1};
};

}  // namespace zenith
