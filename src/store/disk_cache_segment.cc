#include "store/disk_cache_segment.h"

#include <sys/stat.h>

#include <cstring>
#include <set>

#include "absl/hash/hash.h"
#include "base/text.h"

namespace zenith {
namespace {

constexpr char kDataSuffix[] = ".cache-data";
constexpr char kIndexSuffix[] = ".cache-index";
constexpr std::string_view kIndexHeader = "zenith cache index v1\n";
constexpr uint64_t kMaxIndexBytes = 256 * kMiB;

}  // namespace

StatusOr<std::vector<uint32_t>> CacheSegment::ListNumbers(FileSystem& file_system,
                                                          const std::string& directory) {
  ZENITH_ASSIGN_OR_RETURN(const auto names, file_system.ListDirectory(directory));
  std::set<uint32_t> numbers;
  for (const std::string& name : names) {
    const std::optional<uint64_t> number = ParseUint64(name.substr(0, name.find('.')));
    if (number && *number < UINT32_MAX &&
        (name.ends_with(kDataSuffix) || name.ends_with(kIndexSuffix))) {
      numbers.insert(static_cast<uint32_t>(*number));
    }
  }
  return std::vector<uint32_t>(numbers.begin(), numbers.end());
}

CacheSegment::CacheSegment(FileSystem& file_system, const std::string& directory, uint32_t number)
    : file_system_(file_system),
      path_prefix_(fmt::format("{}/{:010}", directory, number)),
      number_(number) {}

StatusOr<std::vector<CacheRecord>> CacheSegment::Open(bool is_read_only) {
  const StatusOr<std::string> index =
      ReadFile(file_system_, path_prefix_ + kIndexSuffix, kMaxIndexBytes);
  const bool has_index = index.ok() && index->starts_with(kIndexHeader);
  const OpenMode write_mode = has_index ? OpenMode::kReadWrite : OpenMode::kTruncate;
  const OpenMode mode = is_read_only ? OpenMode::kRead : write_mode;
  ZENITH_ASSIGN_OR_RETURN(index_, file_system_.OpenFile(path_prefix_ + kIndexSuffix, mode, 0600));
  ZENITH_ASSIGN_OR_RETURN(data_, file_system_.OpenFile(path_prefix_ + kDataSuffix, mode, 0600));
  ZENITH_ASSIGN_OR_RETURN(data_bytes_, data_->GetSize());
  RecordAttributes();
  if (has_index) record_count_ = (index->size() - kIndexHeader.size()) / sizeof(CacheRecord);
  std::vector<CacheRecord> records;
  for (size_t record_index = 0; record_index < record_count_; ++record_index) {
    CacheRecord record;
    std::memcpy(&record, index->data() + GetRecordOffset(record_index), sizeof record);
    if (uint64_t{record.offset} + record.size <= data_bytes_) records.push_back(record);
  }
  return records;
}

uint64_t CacheSegment::GetRecordOffset(uint64_t record_index) {
  return kIndexHeader.size() + record_index * sizeof(CacheRecord);
}

Status CacheSegment::Append(std::span<CacheRecord> records, std::string_view bytes) {
  for (CacheRecord& record : records) record.offset += data_bytes_;
  if (record_count_ == 0) ZENITH_RETURN_IF_ERROR(index_->WriteAt(0, kIndexHeader));
  const Status status = data_->WriteAt(data_bytes_, bytes);
  RecordAttributes();
  ZENITH_RETURN_IF_ERROR(status);  // The next entry overwrites what was written.
  ZENITH_RETURN_IF_ERROR(
      index_->WriteAt(GetRecordOffset(record_count_),
                      {reinterpret_cast<const char*>(records.data()), records.size_bytes()}));
  data_bytes_ += bytes.size();
  record_count_ += records.size();
  return OkStatus();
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

uint64_t CacheSegment::ComputeAttributeDigest() const {
  struct stat attributes {};
  fstat(descriptor(), &attributes);
  return absl::HashOf(attributes.st_size, attributes.st_mtim.tv_sec, attributes.st_mtim.tv_nsec);
}

}  // namespace zenith
