#include "origin/content_index.h"

#include <algorithm>
#include <bit>

#include "base/logging.h"
#include "base/metrics.h"
#include "format/wire_fields.h"

namespace zenith {
namespace {

// A record is a checksum, a length and a payload. The payload is a type, a block unless the record
// holds markers, and a list of hashes, each with its offset and length in that block.
enum class RecordType : uint8_t { kExtents = 1, kMarkers = 2 };

constexpr size_t kChecksumBytes = 8;
constexpr size_t kMaxRecordKeyCount = 16;
constexpr size_t kMaxRecordBytes = 768;
constexpr size_t kMaxCandidateCount = 16;
constexpr size_t kReplayBufferBytes = kMiB;

// The keys of one record. Markers have no extent.block.
using Record = std::vector<IndexedExtent>;

std::string ComputeChecksum(std::string_view payload) {
  return std::string(ComputeHash(payload).AsBytes().substr(0, kChecksumBytes));
}

void WriteRecord(ByteWriter& output, std::span<const IndexedExtent> keys) {
  const std::optional<BlockRef>& block = keys.front().extent.block;
  ByteWriter payload;
  payload.WriteVarint(static_cast<uint8_t>(block ? RecordType::kExtents : RecordType::kMarkers));
  if (block) WriteBlockRef(payload, *block);
  payload.WriteVarint(keys.size());
  for (const IndexedExtent& key : keys) {
    payload.WriteHash(key.content_hash);
    if (!block) continue;
    payload.WriteVarint(key.extent.block_offset);
    payload.WriteVarint(key.extent.length);
  }
  output.WriteBytes(ComputeChecksum(payload.bytes()));
  output.WriteString(payload.bytes());
}

// Returns an empty record if `input` does not start with an intact one.
Record ReadRecord(ByteReader& input) {
  const std::string_view checksum = input.ReadBytes(kChecksumBytes);
  const std::string_view payload = input.ReadString(kMaxRecordBytes);
  if (input.failed() || checksum != ComputeChecksum(payload)) return {};
  ByteReader reader(payload);
  std::optional<BlockRef> block;
  if (ReadEnum(reader, RecordType::kMarkers) == RecordType::kExtents) block = ReadBlockRef(reader);
  Record record = ReadList(reader, kMaxRecordKeyCount, [&block](ByteReader& keys) {
    return IndexedExtent{keys.ReadHash(), block ? ReadExtentInBlock(keys, *block) : Extent()};
  });
  return reader.IsFullyConsumed() ? std::move(record) : Record();
}

void ReportError(const Status& status) {
  static Counter& errors = GetCounter("zenith_origin_index_errors_total",
                                      "Failed reads and writes of the deduplication index.");
  errors.Increment();
  // A full disk fails every call, so only the 1st, 2nd, 4th, ... error is logged.
  if (std::has_single_bit(static_cast<uint64_t>(errors.Value()))) {
    LogWarning("the deduplication index is incomplete: {}", status);
  }
}

}  // namespace

StatusOr<std::unique_ptr<ContentIndex>> ContentIndex::Open(FileSystem& file_system,
                                                           const std::string& directory,
                                                           size_t flush_key_count) {
  std::unique_ptr<ContentIndex> index(new ContentIndex(flush_key_count));
  ZENITH_RETURN_IF_ERROR(file_system.CreateDirectories(directory));
  ZENITH_ASSIGN_OR_RETURN(index->log_,
                          file_system.OpenFile(directory + "/log", OpenMode::kReadWrite));
  ZENITH_ASSIGN_OR_RETURN(const uint64_t file_size, index->log_->GetSize());
  ZENITH_ASSIGN_OR_RETURN(index->table_,
                          OffsetTable::Open(file_system, directory + "/runs", file_size));
  ZENITH_RETURN_IF_ERROR(index->ReplayLog(file_size));
  return index;
}

// Stops at the first damaged record, which later appends overwrite.
Status ContentIndex::ReplayLog(uint64_t file_size) {
  log_size_ = table_->GetFlushedLogSize();
  std::string buffer(kReplayBufferBytes, '\0');
  while (log_size_ < file_size) {
    ZENITH_ASSIGN_OR_RETURN(const size_t size, log_->ReadAt(log_size_, buffer));
    ByteReader reader(std::string_view(buffer).substr(0, size));
    const uint64_t buffer_offset = log_size_;
    std::vector<KeyOffset> pairs;
    for (Record record; !(record = ReadRecord(reader)).empty();) {
      for (const IndexedExtent& key : record) {
        pairs.push_back({key.content_hash.GetPrefix(), log_size_});
      }
      log_size_ = buffer_offset + size - reader.remaining_size();
    }
    if (pairs.empty()) break;
    table_->Insert(pairs);
    ZENITH_RETURN_IF_ERROR(FlushTableIfFull());
  }
  return OkStatus();
}

void ContentIndex::AddExtents(std::span<const IndexedExtent> extents) {
  ByteWriter records;
  std::vector<KeyOffset> pairs;
  while (!extents.empty()) {
    size_t count = 0;
    while (count < std::min(extents.size(), kMaxRecordKeyCount) &&
           extents[count].extent.block == extents.front().extent.block) {
      pairs.push_back({extents[count++].content_hash.GetPrefix(), records.bytes().size()});
    }
    WriteRecord(records, extents.first(count));
    extents = extents.subspan(count);
  }
  if (!pairs.empty()) AppendRecords(records.bytes(), std::move(pairs));
}

void ContentIndex::AddMarkers(std::span<const Hash> markers) {
  Record keys;
  for (const Hash& marker : markers) keys.push_back({marker, Extent()});
  AddExtents(keys);
}

void ContentIndex::AppendRecords(std::string_view records, std::vector<KeyOffset> pairs) {
  std::sort(pairs.begin(), pairs.end());
  const std::lock_guard lock(append_mutex_);
  // Flushing first keeps the memory bounded while flushes fail.
  Status status = FlushTableIfFull();
  if (status.ok()) status = log_->WriteAt(log_size_, records);
  if (!status.ok()) return ReportError(status);
  for (KeyOffset& pair : pairs) pair.offset += log_size_;
  table_->Insert(pairs);
  log_size_ += records.size();
}

Status ContentIndex::FlushTableIfFull() {
  if (table_->GetUnflushedPairCount() < flush_key_count_) return OkStatus();
  ZENITH_RETURN_IF_ERROR(log_->Sync());
  return table_->Flush(log_size_);
}

std::vector<std::string> ContentIndex::ReadCandidates(const Hash& hash) const {
  const StatusOr<std::vector<uint64_t>> offsets =
      table_->Find(hash.GetPrefix(), kMaxCandidateCount);
  if (!offsets.ok()) {
    ReportError(offsets.status());
    return {};
  }
  std::vector<std::string> candidates;
  for (const uint64_t offset : *offsets) {
    std::string bytes(kMaxRecordBytes, '\0');
    const StatusOr<size_t> size = log_->ReadAt(offset, bytes);
    if (size.ok()) {
      bytes.resize(*size);
      candidates.push_back(std::move(bytes));
    } else {
      ReportError(size.status());
    }
  }
  return candidates;
}

std::vector<Extent> ContentIndex::FindExtents(const Hash& content_hash) const {
  std::vector<Extent> extents;
  for (const std::string& bytes : ReadCandidates(content_hash)) {
    ByteReader reader(bytes);
    for (const IndexedExtent& key : ReadRecord(reader)) {
      if (key.content_hash == content_hash && key.extent.block &&
          std::ranges::find(extents, key.extent) == extents.end()) {
        extents.push_back(key.extent);
      }
    }
  }
  return extents;
}

bool ContentIndex::HasMarker(const Hash& marker) const {
  for (const std::string& bytes : ReadCandidates(marker)) {
    ByteReader reader(bytes);
    for (const IndexedExtent& key : ReadRecord(reader)) {
      if (key.content_hash == marker && !key.extent.block) return true;
    }
  }
  return false;
}

}  // namespace zenith
