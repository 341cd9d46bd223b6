#include "origin/content_index.h"

#include <algorithm>

#include "base/log_throttle.h"
#include "base/logging.h"
#include "base/lru_cache.h"
#include "base/metrics.h"
#include "origin/tuning.h"

namespace zenith {
namespace {

void ReportError(const Status& status) {
  static Counter& errors = GetCounter("zenith_origin_index_errors_total",
                                      "Failed reads and writes of the deduplication index.");
  errors.Increment();
  static LogThrottle throttle;  // A full disk fails every call.
  if (throttle.ShouldLog(status)) {
    LogWarning("the deduplication index is incomplete: {}", status);
  }
}

// Copies the records from `offset` on whose owner is present, and returns where they end.
StatusOr<uint64_t> CopyLiveRecords(const IndexLog& source, uint64_t offset,
                                   const ContentIndex::PresenceCheck& is_present,
                                   IndexLog& target) {
  std::vector<IndexEntry> batch;
  const auto copy_record = [&](uint64_t, std::span<const IndexEntry> entries) -> Status {
    ZENITH_ASSIGN_OR_RETURN(const bool is_live, is_present(entries.front().GetOwner()));
    if (is_live) batch.insert(batch.end(), entries.begin(), entries.end());
    return batch.size() < origin_tuning::kCopyBatchEntryCount
               ? OkStatus()
               : target.Append(std::exchange(batch, {}));
  };
  ZENITH_ASSIGN_OR_RETURN(const uint64_t end_offset, source.Scan(offset, copy_record));
  ZENITH_RETURN_IF_ERROR(target.Append(batch));
  ZENITH_RETURN_IF_ERROR(target.Sync());
  return end_offset;
}

}  // namespace

StatusOr<std::unique_ptr<ContentIndex>> ContentIndex::Open(FileSystem& file_system,
                                                           const std::string& directory,
                                                           size_t flush_key_count) {
  std::unique_ptr<ContentIndex> index(new ContentIndex(file_system, directory, flush_key_count));
  const bool uses_second_slot = ReadFile(file_system, directory + "/slot", 1).value_or("") == "b";
  index->uses_second_slot_ = uses_second_slot;
  ZENITH_RETURN_IF_ERROR(IndexLog::RemoveFiles(file_system, index->GetSlotPath(!uses_second_slot)));
  const MutexLock lock(index->log_mutex_);
  ZENITH_ASSIGN_OR_RETURN(
      index->log_,
      IndexLog::Open(file_system, index->GetSlotPath(uses_second_slot), flush_key_count));
  return index;
}

void ContentIndex::AddEntries(std::span<const IndexEntry> entries) {
  if (entries.empty()) return;
  const MutexLock lock(append_mutex_);
  if (const Status status = GetLog()->Append(entries); !status.ok()) ReportError(status);
}

std::vector<Extent> ContentIndex::FindExtents(const Hash& content_hash) const {
  std::vector<Extent> extents;
  for (const IndexEntry& entry : FindEntries(content_hash)) {
    if (entry.extent.block && std::ranges::find(extents, entry.extent) == extents.end()) {
      extents.push_back(entry.extent);
    }
  }
  return extents;
}

bool ContentIndex::HasMarker(const Hash& marker) const {
  return std::ranges::any_of(FindEntries(marker),
                             [](const IndexEntry& entry) { return !entry.extent.block; });
}

Status ContentIndex::Compact(const PresenceCheck& is_present, const std::stop_token& stop_token) {
  LruCache<ObjectRef, bool> presence_cache(origin_tuning::kPresenceCacheObjectCount);
  const PresenceCheck check_presence = [&](const ObjectRef& object) -> StatusOr<bool> {
    if (stop_token.stop_requested()) return CancelledError("the index compaction was cancelled");
    if (const std::optional<bool> cached = presence_cache.Find(object)) return *cached;
    ZENITH_ASSIGN_OR_RETURN(const bool result, is_present(object));
    presence_cache.Insert(object, result, 1);
    return result;
  };
  uint64_t dead_count = 0;
  const auto count_record = [&](uint64_t, std::span<const IndexEntry> entries) -> Status {
    ZENITH_ASSIGN_OR_RETURN(const bool is_live, check_presence(entries.front().GetOwner()));
    dead_count += is_live ? 0 : entries.size();
    return OkStatus();
  };
  ZENITH_RETURN_IF_ERROR(GetLog()->Scan(0, count_record).status());
  if (dead_count == 0 || 3 * dead_count < GetKeyCount()) return OkStatus();

  Status status = RewriteLog(check_presence);
  status.Update(IndexLog::RemoveFiles(file_system_, GetSlotPath(!uses_second_slot_)));
  return status;
}

Status ContentIndex::RewriteLog(const PresenceCheck& is_present) {
  const std::string target_path = GetSlotPath(!uses_second_slot_);
  ZENITH_RETURN_IF_ERROR(IndexLog::RemoveFiles(file_system_, target_path));
  ZENITH_ASSIGN_OR_RETURN(std::shared_ptr<IndexLog> target,
                          IndexLog::Open(file_system_, target_path, flush_key_count_));
  const std::shared_ptr<IndexLog> source = GetLog();
  ZENITH_ASSIGN_OR_RETURN(const uint64_t offset, CopyLiveRecords(*source, 0, is_present, *target));
  ZENITH_RETURN_IF_ERROR(file_system_.SyncDirectory(target_path));
  {
    // Appends are blocked only while the records after `offset` are copied. Those records are newer
    // than any cached result of `is_present`, so all of them are kept.
    const MutexLock append_lock(append_mutex_);
    const auto keep_all = [](const ObjectRef&) { return true; };
    ZENITH_RETURN_IF_ERROR(CopyLiveRecords(*source, offset, keep_all, *target).status());
    ZENITH_RETURN_IF_ERROR(
        WriteFileDurably(file_system_, directory_ + "/slot", uses_second_slot_ ? "a" : "b"));
    uses_second_slot_ = !uses_second_slot_;
    const MutexLock log_lock(log_mutex_);
    log_ = std::move(target);
  }
  source->WaitForMerges();  // A merge would create a file in the slot that is about to be emptied.
  return OkStatus();
}

std::shared_ptr<IndexLog> ContentIndex::GetLog() const {
  const MutexLock lock(log_mutex_);
  return log_;
}

std::vector<IndexEntry> ContentIndex::FindEntries(const Hash& hash) const {
  StatusOr<std::vector<IndexEntry>> entries = GetLog()->Find(hash);
  if (entries.ok()) return *std::move(entries);
  ReportError(entries.status());
  return {};
}

std::string ContentIndex::GetSlotPath(bool is_second_slot) const {
  return directory_ + (is_second_slot ? "/b" : "/a");
}

}  // namespace zenith
