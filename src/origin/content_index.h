// The deduplication index: from the hash of an extent's content to its stored copies.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <stop_token>
#include <string>
#include <vector>

#include "base/mutex.h"
#include "origin/index_log.h"

namespace zenith {

// Records facts that the origin has verified: "this extent has this content hash", and markers,
// which are hashes that stand for any other fact. Packs are immutable, so a fact stays true for
// good; whether its pack is still present is for the caller to check.
//
// Losing a fact only costs deduplication or repeated work. So an I/O error is logged and counts as
// a lost fact, and cannot fail a publish. Thread-safe.
class ContentIndex {
 public:
  static constexpr size_t kDefaultFlushKeyCount = size_t{1} << 18;

  // See IndexLog::Open for `flush_key_count`.
  static StatusOr<std::unique_ptr<ContentIndex>> Open(
      FileSystem& file_system, const std::string& directory,
      size_t flush_key_count = kDefaultFlushKeyCount);

  void AddEntries(std::span<const IndexEntry> entries);

  // Returns the newest distinct extents that hold the content, the newest first.
  std::vector<Extent> FindExtents(const Hash& content_hash) const;
  bool HasMarker(const Hash& marker) const;

  // Drops the entries whose owner is absent, unless they are under a third of all. Other calls
  // continue meanwhile, but not another Compact. After an error the index is unchanged.
  using PresenceCheck = std::function<StatusOr<bool>(const ObjectRef&)>;
  Status Compact(const PresenceCheck& is_present, const std::stop_token& stop_token);

  uint64_t GetKeyCount() const { return GetLog()->GetEntryCount(); }
  void WaitForMerges() { GetLog()->WaitForMerges(); }

 private:
  ContentIndex(FileSystem& file_system, std::string directory, size_t flush_key_count)
      : file_system_(file_system),
        directory_(std::move(directory)),
        flush_key_count_(flush_key_count) {}

  std::shared_ptr<IndexLog> GetLog() const;
  std::vector<IndexEntry> FindEntries(const Hash& hash) const;
  std::string GetSlotPath(bool is_second_slot) const;
  Status RewriteLog(const PresenceCheck& is_present);

  FileSystem& file_system_;
  const std::string directory_;
  const size_t flush_key_count_;

  Mutex append_mutex_;  // Serializes appends, and the replacement of log_.
  // Compaction copies the log from one slot to the other. The file "slot" names the current one.
  bool uses_second_slot_ = false;
  mutable Mutex log_mutex_;
  std::shared_ptr<IndexLog> log_ ABSL_GUARDED_BY(log_mutex_);
};

}  // namespace zenith
