// The storage of the deduplication index: checksummed records in an append-only file, found by
// hash.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/file_system.h"
#include "format/entry.h"
#include "origin/offset_table.h"

namespace zenith {

struct IndexEntry {
  // The entry is useless once this object is gone.
  const ObjectRef& GetOwner() const { return extent.block ? extent.block->pack : marker_owner; }

  Hash hash;
  Extent extent;           // Holds content with that hash. Without a block, the entry is a marker.
  ObjectRef marker_owner;  // Only for a marker.
};

// Any part of the directory may be lost or corrupt, which loses entries but never yields a false
// one. Find may run on any thread at any time, and so may Scan. Calls of Append must not overlap.
class IndexLog {
 public:
  // `flush_key_count` bounds the keys that are held in memory, and read again by the next Open.
  static StatusOr<std::unique_ptr<IndexLog>> Open(FileSystem& file_system,
                                                  const std::string& directory,
                                                  size_t flush_key_count);

  // Removes the files of a log. An open instance can still be read.
  static Status RemoveFiles(FileSystem& file_system, const std::string& directory);

  // Neighbouring extents of the same block share a record. Not durable before Sync.
  Status Append(std::span<const IndexEntry> entries);
  Status Sync() { return file_->Sync(); }

  // Returns the entries with `hash` in its newest 16 records, the newest first.
  StatusOr<std::vector<IndexEntry>> Find(const Hash& hash) const;

  // Visits the records from `offset` on. Returns where the file ends or the first corrupt one is.
  using RecordVisitor = absl::FunctionRef<Status(uint64_t offset, std::span<const IndexEntry>)>;
  StatusOr<uint64_t> Scan(uint64_t offset, RecordVisitor visit) const;

  uint64_t GetEntryCount() const { return table_->GetPairCount(); }
  void WaitForMerges() { table_->WaitForMerges(); }

 private:
  explicit IndexLog(size_t flush_key_count) : flush_key_count_(flush_key_count) {}

  Status FlushTableIfFull();

  const size_t flush_key_count_;
  std::unique_ptr<File> file_;
  std::unique_ptr<OffsetTable> table_;
  uint64_t size_ = 0;  // Of the intact records. Appends overwrite whatever follows them.
};

}  // namespace zenith
