// The deduplication index: from the hash of an extent's content to its stored copies.
#pragma once

#include <cstdint>
#include <memory>
#include <mutex>
#include <span>
#include <string>
#include <vector>

#include "base/file_system.h"
#include "format/entry.h"
#include "origin/offset_table.h"

namespace zenith {

struct IndexedExtent {
  Hash content_hash;
  Extent extent;  // Has a block.
};

// Records facts that the origin has verified: "this extent has this content hash", and markers,
// which are hashes that stand for any other fact. Packs are immutable, so a fact stays true for
// good; whether its pack is still present is for the caller to check.
//
// Facts are checksummed records in an append-only log, found through an OffsetTable. Any part of
// the directory may be lost or damaged, which loses facts but never yields a false one. An I/O
// error is logged and counts as a lost fact too, so it cannot fail a publish. Thread-safe.
class ContentIndex {
 public:
  static constexpr size_t kDefaultFlushKeyCount = size_t{1} << 18;

  // `flush_key_count` bounds the keys that are held in memory, and read again at the next start.
  static StatusOr<std::unique_ptr<ContentIndex>> Open(
      FileSystem& file_system, const std::string& directory,
      size_t flush_key_count = kDefaultFlushKeyCount);

  // Neighbouring extents of the same block share a record.
  void AddExtents(std::span<const IndexedExtent> extents);
  void AddMarkers(std::span<const Hash> markers);

  // Returns the newest distinct extents that hold the content, the newest first.
  std::vector<Extent> FindExtents(const Hash& content_hash) const;
  bool HasMarker(const Hash& marker) const;

  uint64_t GetKeyCount() const { return table_->GetPairCount(); }
  void WaitForMerges() { table_->WaitForMerges(); }

 private:
  explicit ContentIndex(size_t flush_key_count) : flush_key_count_(flush_key_count) {}

  Status ReplayLog(uint64_t file_size);
  // `pairs` has offsets relative to the start of `records`.
  void AppendRecords(std::string_view records, std::vector<KeyOffset> pairs);
  Status FlushTableIfFull();
  // Returns the bytes at each log offset that the table has for `hash`.
  std::vector<std::string> ReadCandidates(const Hash& hash) const;

  const size_t flush_key_count_;
  std::unique_ptr<File> log_;
  std::unique_ptr<OffsetTable> table_;

  std::mutex append_mutex_;  // Guards log_size_ and serializes the writes to log_ and table_.
  uint64_t log_size_ = 0;
};

}  // namespace zenith
