#include "origin/index_log.h"

#include <algorithm>

#include "base/logging.h"
#include "format/wire_fields.h"
#include "origin/tuning.h"

namespace zenith {
namespace {

// A record is a checksum, a length and a payload. The payload is a type and then either a block
// with a list of hashes, offsets and lengths, or a marker's owner and hash.
enum class RecordType : uint8_t { kExtents = 1, kMarker = 2 };

constexpr size_t kChecksumBytes = 8;
constexpr size_t kMaxRecordEntryCount = 16;
constexpr size_t kMaxRecordBytes = 768;
constexpr size_t kMaxCandidateCount = 16;

std::string ComputeChecksum(std::string_view payload) {
  return std::string(ComputeHash(payload).AsBytes().substr(0, kChecksumBytes));
}

// Writes one record with a prefix of `entries`, and returns the length of that prefix.
size_t WriteRecord(ByteWriter& output, std::span<const IndexEntry> entries) {
  const std::optional<BlockRef>& block = entries.front().extent.block;
  ByteWriter payload;
  payload.WriteVarint(static_cast<uint8_t>(block ? RecordType::kExtents : RecordType::kMarker));
  size_t count = 1;
  if (block) {
    const size_t max_count = std::min(entries.size(), kMaxRecordEntryCount);
    while (count < max_count && entries[count].extent.block == block) ++count;
    WriteBlockRef(payload, *block);
    payload.WriteVarint(count);
    for (const IndexEntry& entry : entries.first(count)) {
      payload.WriteHash(entry.hash);
      payload.WriteVarint(entry.extent.block_offset);
      payload.WriteVarint(entry.extent.length);
    }
  } else {
    payload.WriteHash(entries.front().hash);
    WriteObjectRef(payload, entries.front().marker_owner);
  }
  output.WriteBytes(ComputeChecksum(payload.bytes()));
  output.WriteString(payload.bytes());
  return count;
}

// Returns no entry if `input` does not start with an intact record.
std::vector<IndexEntry> ReadRecord(ByteReader& input) {
  const std::string_view checksum = input.ReadBytes(kChecksumBytes);
  const std::string_view payload = input.ReadString(kMaxRecordBytes);
  if (input.failed() || checksum != ComputeChecksum(payload)) return {};
  ByteReader reader(payload);
  std::vector<IndexEntry> entries;
  if (ReadEnum(reader, RecordType::kMarker) == RecordType::kMarker) {
    entries.push_back({reader.ReadHash(), Extent(), ReadObjectRef(reader)});
  } else {
    const BlockRef block = ReadBlockRef(reader);
    entries = ReadList(reader, kMaxRecordEntryCount, [&block](ByteReader& fields) {
      return IndexEntry{fields.ReadHash(), ReadExtentInBlock(fields, block)};
    });
  }
  if (!reader.IsFullyConsumed()) entries.clear();
  return entries;
}

}  // namespace

StatusOr<std::unique_ptr<IndexLog>> IndexLog::Open(FileSystem& file_system,
                                                   const std::string& directory,
                                                   size_t flush_key_count) {
  std::unique_ptr<IndexLog> log(new IndexLog(flush_key_count));
  ZENITH_RETURN_IF_ERROR(file_system.CreateDirectories(directory));
  ZENITH_ASSIGN_OR_RETURN(log->file_,
                          file_system.OpenFile(directory + "/log", OpenMode::kReadWrite));
  ZENITH_ASSIGN_OR_RETURN(const uint64_t file_size, log->file_->GetSize());
  ZENITH_ASSIGN_OR_RETURN(log->table_,
                          OffsetTable::Open(file_system, directory + "/runs", file_size));
  const auto replay_record = [&log](uint64_t offset,
                                    std::span<const IndexEntry> entries) -> Status {
    log->size_ = offset;
    ZENITH_RETURN_IF_ERROR(log->FlushTableIfFull());
    std::vector<KeyOffset> pairs;
    for (const IndexEntry& entry : entries) pairs.push_back({entry.hash.GetPrefix(), offset});
    log->table_->Insert(pairs);
    return OkStatus();
  };
  log->size_ = log->table_->GetFlushedLogSize();
  // An origin must start on a full disk, where a flush fails, so that it can collect garbage.
  const StatusOr<uint64_t> end_offset = log->Scan(log->size_, replay_record);
  if (!end_offset.ok()) {
    LogWarning("the deduplication index loses its newest entries: {}", end_offset.status());
  }
  log->size_ = end_offset.value_or(log->size_);
  return log;
}

Status IndexLog::RemoveFiles(FileSystem& file_system, const std::string& directory) {
  const Status status = file_system.RemoveFile(directory + "/log");
  if (!absl::IsNotFound(status)) ZENITH_RETURN_IF_ERROR(status);
  // The table discards every file that covers more than an empty log.
  return OffsetTable::Open(file_system, directory + "/runs", 0).status();
}

Status IndexLog::Append(std::span<const IndexEntry> entries) {
  // Flushing first keeps the memory bounded while flushes fail.
  ZENITH_RETURN_IF_ERROR(FlushTableIfFull());
  ByteWriter records;
  std::vector<KeyOffset> pairs;
  while (!entries.empty()) {
    const uint64_t offset = size_ + records.bytes().size();
    const size_t count = WriteRecord(records, entries);
    for (const IndexEntry& entry : entries.first(count))
      pairs.push_back({entry.hash.GetPrefix(), offset});
    entries = entries.subspan(count);
  }
  ZENITH_RETURN_IF_ERROR(file_->WriteAt(size_, records.bytes()));
  size_ += records.bytes().size();
  table_->Insert(pairs);
  return OkStatus();
}

StatusOr<std::vector<IndexEntry>> IndexLog::Find(const Hash& hash) const {
  ZENITH_ASSIGN_OR_RETURN(const std::vector<uint64_t> offsets,
                          table_->Find(hash.GetPrefix(), kMaxCandidateCount));
  std::vector<IndexEntry> entries;
  for (const uint64_t offset : offsets) {
    std::array<char, kMaxRecordBytes> buffer;
    // A corrupt table may hold any offset, including one that the system call refuses.
    ByteReader reader({buffer.data(), file_->ReadAt(offset, buffer).value_or(0)});
    std::ranges::copy_if(ReadRecord(reader), std::back_inserter(entries),
                         [&hash](const IndexEntry& entry) { return entry.hash == hash; });
  }
  return entries;
}

StatusOr<uint64_t> IndexLog::Scan(uint64_t offset, RecordVisitor visit) const {
  std::string buffer(origin_tuning::kLogScanBufferBytes, '\0');
  while (true) {
    const uint64_t buffer_offset = offset;
    ZENITH_ASSIGN_OR_RETURN(const size_t size, file_->ReadAt(buffer_offset, buffer));
    ByteReader reader(std::string_view(buffer).substr(0, size));
    for (std::vector<IndexEntry> entries; !(entries = ReadRecord(reader)).empty();) {
      ZENITH_RETURN_IF_ERROR(visit(offset, entries));
      offset = buffer_offset + size - reader.remaining_size();
    }
    if (offset == buffer_offset) return offset;
  }
}

Status IndexLog::FlushTableIfFull() {
  if (table_->GetUnflushedPairCount() < flush_key_count_) return OkStatus();
  ZENITH_RETURN_IF_ERROR(Sync());
  return table_->Flush(size_);
}

}  // namespace zenith
