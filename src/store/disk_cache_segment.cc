#include "store/disk_cache_segment.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "absl/hash/hash.h"
#include "base/text.h"

namespace zenith {
namespace {

constexpr char kDataSuffix[] = ".cache-data";
constexpr char kIndexSuffix[] = ".cache-index";
constexpr std::string_view kIndexHeader = "zenith cache index v1\n";
constexpr uint64_t kMaxIndexBytes = 256 * kMiB;
// Of the offset and the size of a direct write.
constexpr uint64_t kDirectAlignment = 4 * kKiB;

uint64_t AlignUp(uint64_t size) {
  return (size + kDirectAlignment - 1) / kDirectAlignment * kDirectAlignment;
}

// Returns this thread's source of direct writes. Copying into one huge page costs no more than
// pinning the entries' small pages would, and entries need no padding between them.
std::span<char> GetStagingBuffer() {
  struct alignas(2 * kMiB) HugePage {
    std::array<char, 2 * kMiB> bytes;
  };
  thread_local const std::unique_ptr<HugePage> kPage = [] {
    auto page = std::make_unique_for_overwrite<HugePage>();
    madvise(page.get(), sizeof(HugePage), MADV_HUGEPAGE);
    return page;
  }();
  return kPage->bytes;
}

ino_t GetInodeNumber(const File& file) {
  struct stat attributes {};
  fstat(file.descriptor(), &attributes);
  return attributes.st_ino;
}

bool IsFileUnlinked(const File& file) {
  struct stat attributes {};
  return fstat(file.descriptor(), &attributes) == 0 && attributes.st_nlink == 0;
}

// Returns false if that is unknown.
bool IsOtherFileAtPath(int descriptor, FileSystem& file_system, const std::string& path) {
  const StatusOr<FileDescriptor> file = file_system.OpenDescriptor(path, O_RDONLY, 0);
  struct stat opened {};
  struct stat named {};
  return file.ok() && fstat(descriptor, &opened) == 0 && fstat(file->get(), &named) == 0 &&
         (opened.st_dev != named.st_dev || opened.st_ino != named.st_ino);
}

}  // namespace

void CacheAppend::AddEntry(const CacheKey& key, std::string_view bytes) {
  records.push_back({key, static_cast<uint32_t>(size), static_cast<uint32_t>(bytes.size())});
  size += bytes.size();
  if (!parts.empty() && parts.back().data() + parts.back().size() == bytes.data()) {
    parts.back() = {parts.back().data(), parts.back().size() + bytes.size()};
  } else {
    parts.push_back(bytes);
  }
}

uint64_t CacheAppend::GetMaxDataBytes() const {
  return size + (is_direct ? 2 * kDirectAlignment : 0);
}

std::set<uint32_t> CacheSegment::ParseNumbers(const std::set<std::string>& names) {
  std::set<uint32_t> numbers;
  for (const std::string& name : names) {
    const std::optional<uint64_t> number = ParseUint64(name.substr(0, name.find('.')));
    if (number && *number < UINT32_MAX &&
        (name.ends_with(kDataSuffix) || name.ends_with(kIndexSuffix))) {
      numbers.insert(static_cast<uint32_t>(*number));
    }
  }
  return numbers;
}

CacheSegment::CacheSegment(FileSystem& file_system, const std::string& directory, uint32_t number)
    : file_system_(file_system),
      path_prefix_(fmt::format("{}/{:010}", directory, number)),
      number_(number) {}

StatusOr<std::vector<CacheRecord>> CacheSegment::Open(Access access) {
  const std::string index_path = path_prefix_ + kIndexSuffix;
  const OpenMode mode = access == Access::kRead ? OpenMode::kRead : OpenMode::kReadWrite;
  ZENITH_ASSIGN_OR_RETURN(auto index, file_system_.OpenFile(index_path, mode, 0600));
  if (access == Access::kAppend && flock(index->descriptor(), LOCK_EX | LOCK_NB) != 0) {
    return errno == EWOULDBLOCK ? AlreadyExistsError("another process appends to {}", index_path)
                                : PathError("lock", index_path);
  }
  ZENITH_ASSIGN_OR_RETURN(data_, file_system_.OpenFile(path_prefix_ + kDataSuffix, mode, 0600));
  // After an eviction, which removes the index first, a slow process may create the segment again.
  if (IsFileUnlinked(*index)) return AbortedError("{} was removed", index_path);
  const std::vector<CacheRecord> records = ReadRecords(*index).value_or(std::vector<CacheRecord>());
  ZENITH_ASSIGN_OR_RETURN(data_bytes_, data_->GetSize());
  // Otherwise the files may be of different segments, and old records would name new data.
  is_consistent_ = record_count_ > 0 ? loaded_count_ == record_count_
                                     : data_bytes_ == 0 && index->GetSize().value_or(1) == 0;
  if (access == Access::kAppend) index_ = std::move(index);
  RecordAttributes();
  return records;
}

StatusOr<std::vector<CacheRecord>> CacheSegment::ReadNewRecords() {
  ZENITH_ASSIGN_OR_RETURN(const auto index,
                          file_system_.OpenFile(path_prefix_ + kIndexSuffix, OpenMode::kRead));
  StatusOr<std::vector<CacheRecord>> records = ReadRecords(*index);
  if (records.ok() && IsUnlinked()) records->clear();  // They may be of a later segment.
  return records;
}

// A writer appends the data before its records, so this reads them in the opposite order.
StatusOr<std::vector<CacheRecord>> CacheSegment::ReadRecords(File& index) {
  ZENITH_ASSIGN_OR_RETURN(const uint64_t index_bytes, index.GetSize());
  ZENITH_ASSIGN_OR_RETURN(const uint64_t data_bytes, data_->GetSize());
  data_bytes_ = std::max(data_bytes_, data_bytes);  // IsTruncated reports a decrease.
  std::vector<CacheRecord> records;
  const uint64_t offset = GetRecordOffset(record_count_);
  if (index_bytes <= offset || index_bytes > kMaxIndexBytes) return records;
  if (record_count_ == 0) {
    std::string header(kIndexHeader.size(), '\0');
    ZENITH_RETURN_IF_ERROR(index.ReadAt(0, header).status());
    if (header != kIndexHeader) return records;
  }
  records.resize((index_bytes - offset) / sizeof(CacheRecord));
  ZENITH_ASSIGN_OR_RETURN(const size_t read_bytes,
                          index.ReadAt(offset, {reinterpret_cast<char*>(records.data()),
                                                records.size() * sizeof(CacheRecord)}));
  records.resize(read_bytes / sizeof(CacheRecord));
  record_count_ += records.size();
  std::erase_if(records, [&](const CacheRecord& record) {
    return uint64_t{record.offset} + record.size > data_bytes;
  });
  loaded_count_ += records.size();
  if (!records.empty()) recorded_bytes_ = uint64_t{records.back().offset} + records.back().size;
  return records;
}

bool CacheSegment::HasUnrecordedData() const {
  const uint64_t size = data_->GetSize().value_or(0);
  return size != recorded_bytes_ && size != AlignUp(recorded_bytes_);
}

uint64_t CacheSegment::GetRecordOffset(uint64_t record_index) {
  return kIndexHeader.size() + record_index * sizeof(CacheRecord);
}

Status CacheSegment::Append(CacheAppend& append) {
  if (record_count_ == 0) ZENITH_RETURN_IF_ERROR(index_->WriteAt(0, kIndexHeader));
  const bool is_direct = append.is_direct && !has_direct_write_failed_;
  StatusOr<DataRange> range = is_direct ? WriteDirect(append) : WriteBuffered(append);
  if (is_direct && !range.ok()) {  // The file system may lack O_DIRECT, or need more alignment.
    has_direct_write_failed_ = true;
    range = WriteBuffered(append);
  }
  RecordAttributes();
  ZENITH_RETURN_IF_ERROR(range.status());  // The next entry overwrites what was written.
  for (CacheRecord& record : append.records) record.offset += range->begin_offset;
  const std::span<const CacheRecord> records = append.records;
  ZENITH_RETURN_IF_ERROR(
      index_->WriteAt(GetRecordOffset(record_count_),
                      {reinterpret_cast<const char*>(records.data()), records.size_bytes()}));
  data_bytes_ = range->end_offset;
  record_count_ += records.size();
  loaded_count_ += records.size();
  recorded_bytes_ = data_bytes_;
  return OkStatus();
}

Status CacheSegment::EraseIf(absl::FunctionRef<bool(const CacheKey&)> should_erase) {
  const std::string index_path = path_prefix_ + kIndexSuffix;
  StatusOr<std::string> index = ReadFile(file_system_, index_path, kMaxIndexBytes);
  if (absl::IsNotFound(index.status())) index = "";
  ZENITH_RETURN_IF_ERROR(index.status());
  bool has_erased = false;
  std::vector<DataRange> recorded_ranges;
  for (uint64_t offset = GetRecordOffset(0); offset + sizeof(CacheRecord) <= index->size();
       offset += sizeof(CacheRecord)) {
    CacheRecord record;
    std::memcpy(&record, index->data() + offset, sizeof record);
    const uint64_t end_offset = uint64_t{record.offset} + record.size;
    if (end_offset > data_bytes_) continue;
    recorded_ranges.push_back({record.offset, end_offset});
    if (!should_erase(record.key)) continue;
    ZENITH_RETURN_IF_ERROR(data_->WriteAt(record.offset, std::string(record.size, '\0')));
    // Open skips a record that ends beyond the data file.
    std::memset(index->data() + offset, 0xff, sizeof record);
    has_erased = true;
    loaded_count_ -= std::min<uint64_t>(loaded_count_, 1);
  }
  ZENITH_ASSIGN_OR_RETURN(const uint64_t file_size, data_->GetSize());
  recorded_ranges.push_back({file_size, file_size});
  std::ranges::sort(recorded_ranges, {}, &DataRange::begin_offset);
  bool has_erased_gap = false;
  uint64_t position = 0;
  for (const DataRange& range : recorded_ranges) {
    ZENITH_ASSIGN_OR_RETURN(const bool has_written,
                            EraseNonZeroBytes({position, std::min(range.begin_offset, file_size)}));
    has_erased_gap |= has_written;
    position = std::max(position, range.end_offset);
  }
  if (has_erased || has_erased_gap) ZENITH_RETURN_IF_ERROR(data_->Sync());
  if (!has_erased) return OkStatus();
  ZENITH_ASSIGN_OR_RETURN(const auto file,
                          file_system_.OpenFile(index_path, OpenMode::kReadWrite, 0600));
  return file->WriteAt(0, *index);
}

StatusOr<bool> CacheSegment::EraseNonZeroBytes(DataRange range) {
  bool has_written = false;
  for (uint64_t offset = range.begin_offset; offset < range.end_offset; offset += kMiB) {
    const std::string zeros(std::min(kMiB, range.end_offset - offset), '\0');
    if (Read(offset, zeros.size()) == zeros) continue;
    ZENITH_RETURN_IF_ERROR(data_->WriteAt(offset, zeros));
    has_written = true;
  }
  return has_written;
}

StatusOr<CacheSegment::DataRange> CacheSegment::WriteBuffered(const CacheAppend& append) {
  DataRange range{data_bytes_, data_bytes_};
  for (const std::string_view part : append.parts) {
    ZENITH_RETURN_IF_ERROR(data_->WriteAt(range.end_offset, part));
    range.end_offset += part.size();
    dirty_bytes_ += part.size();
  }
  return range;
}

StatusOr<CacheSegment::DataRange> CacheSegment::WriteDirect(const CacheAppend& append) {
  if (direct_data_ == nullptr) ZENITH_RETURN_IF_ERROR(OpenDirectData());
  const std::span<char> buffer = GetStagingBuffer();
  DataRange range{AlignUp(data_bytes_), AlignUp(data_bytes_)};
  size_t used_bytes = 0;
  const auto flush_buffer = [&] {
    const size_t size = AlignUp(used_bytes);
    std::memset(buffer.data() + used_bytes, 0, size - used_bytes);
    used_bytes = 0;
    range.end_offset += size;
    return direct_data_->WriteAt(range.end_offset - size, {buffer.data(), size});
  };
  for (std::string_view part : append.parts) {
    while (!part.empty()) {
      if (used_bytes == buffer.size()) ZENITH_RETURN_IF_ERROR(flush_buffer());
      const size_t size = part.copy(buffer.data() + used_bytes, buffer.size() - used_bytes);
      part.remove_prefix(size);
      used_bytes += size;
    }
  }
  ZENITH_RETURN_IF_ERROR(flush_buffer());
  return range;
}

// O_DIRECT on `data_` would also apply to its reads, which are not aligned.
Status CacheSegment::OpenDirectData() {
  const std::string path = path_prefix_ + kDataSuffix;
  ZENITH_ASSIGN_OR_RETURN(auto file, file_system_.OpenFile(path, OpenMode::kReadWrite, 0600));
  if (GetInodeNumber(*file) != GetInodeNumber(*data_)) return NotFoundError("{} was removed", path);
  if (fcntl(file->descriptor(), F_SETFL, O_DIRECT) != 0) return PathError("set O_DIRECT on", path);
  direct_data_ = std::move(file);
  return OkStatus();
}

Status CacheSegment::Sync() {
  ZENITH_RETURN_IF_ERROR(data_->Sync());
  ZENITH_ASSIGN_OR_RETURN(const auto index,
                          file_system_.OpenFile(path_prefix_ + kIndexSuffix, OpenMode::kRead));
  ZENITH_RETURN_IF_ERROR(index->Sync());
  if (!is_name_durable_)
    ZENITH_RETURN_IF_ERROR(file_system_.SyncDirectory(GetParentPath(path_prefix_)));
  is_name_durable_ = true;
  return OkStatus();
}

void CacheSegment::FlushData() {
  // A failed writeback also leaves the pages clean, and verification drops their entries.
  if (std::exchange(dirty_bytes_, 0) > 0) data_->Sync().IgnoreError();
}

CacheSegment::FileState CacheSegment::GetFileState(const std::set<std::string>& names) const {
  const std::string name_prefix = path_prefix_.substr(path_prefix_.rfind('/') + 1);
  const bool has_data_name = names.contains(name_prefix + kDataSuffix);
  if (IsUnlinked()) return has_data_name ? FileState::kReplaced : FileState::kIncomplete;
  if (has_data_name && IsOtherFileAtPath(descriptor(), file_system_, path_prefix_ + kDataSuffix))
    return FileState::kReplaced;
  const bool is_complete =
      has_data_name && names.contains(name_prefix + kIndexSuffix) && !IsTruncated();
  return is_complete ? FileState::kComplete : FileState::kIncomplete;
}

bool CacheSegment::IsUnlinked() const { return IsFileUnlinked(*data_); }

bool CacheSegment::IsSameFile(const CacheSegment& other) const {
  return GetInodeNumber(*data_) == GetInodeNumber(*other.data_);
}

void CacheSegment::RemoveFiles() {
  file_system_.RemoveFile(path_prefix_ + kIndexSuffix).IgnoreError();
  file_system_.RemoveFile(path_prefix_ + kDataSuffix).IgnoreError();
}

std::optional<std::string> CacheSegment::Read(uint64_t offset, uint64_t size) const {
  std::string bytes(size, '\0');
  const StatusOr<size_t> read_size = data_->ReadAt(offset, bytes);
  if (!read_size.ok() || *read_size != size) return std::nullopt;
  return bytes;
}

bool CacheSegment::IsResident(uint64_t offset, uint64_t size) const {
  static const auto kPageBytes = static_cast<uint64_t>(sysconf(_SC_PAGESIZE));
  const uint64_t mapping_bytes = offset % kPageBytes + size;
  void* const mapping = mmap(nullptr, mapping_bytes, PROT_READ, MAP_SHARED, descriptor(),
                             static_cast<off_t>(offset - offset % kPageBytes));
  if (mapping == MAP_FAILED) return true;
  std::vector<unsigned char> page_flags((mapping_bytes + kPageBytes - 1) / kPageBytes);
  const bool is_known = mincore(mapping, mapping_bytes, page_flags.data()) == 0;
  munmap(mapping, mapping_bytes);
  return !is_known || std::ranges::all_of(page_flags, [](int flags) { return (flags & 1) != 0; });
}

uint64_t CacheSegment::ComputeAttributeDigest() const {
  struct stat attributes {};
  fstat(descriptor(), &attributes);
  return absl::HashOf(attributes.st_size, attributes.st_mtim.tv_sec, attributes.st_mtim.tv_nsec);
}

}  // namespace zenith
