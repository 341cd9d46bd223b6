// One segment of the disk cache: a file of concatenated entries and a file that lists them.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "absl/functional/function_ref.h"
#include "base/file_system.h"
#include "base/status.h"

namespace zenith {

// The first 128 bits of an entry's hash.
using CacheKey = std::array<uint64_t, 2>;

// Stored as it is in memory: a cache never moves between machines, and every entry is verified.
struct CacheRecord {
  CacheKey key{};
  uint32_t offset = 0;
  uint32_t size = 0;
};

// Entries that are appended together.
struct CacheAppend {
  void AddEntry(const CacheKey& key, std::string_view bytes);
  // Includes the padding of a direct write.
  uint64_t GetMaxDataBytes() const;

  bool is_direct = false;               // See CacheWriteMode.
  std::vector<CacheRecord> records;     // Their offsets are positions in the concatenated `parts`.
  std::vector<std::string_view> parts;  // Entries that are adjacent in memory form one part.
  uint64_t size = 0;                    // Of all parts.
};

// After Open, Read, IsResident, HasExpectedAttributes, number and descriptor are thread-safe.
// Callers serialize the rest.
class CacheSegment {
 public:
  enum class Access { kRead, kAppend };

  // What other processes have done to the files.
  enum class FileState {
    kComplete,
    kIncomplete,  // A file is removed, moved or truncated.
    kReplaced,    // Another process's file has the name.
  };

  // Allows for the last, partial filesystem blocks of both files.
  static constexpr uint64_t kOverheadBytes = 8192;

  // Returns the numbers of the segments that have a file in the listing `names`.
  static std::set<uint32_t> ParseNumbers(const std::set<std::string>& names);

  CacheSegment(FileSystem& file_system, const std::string& directory, uint32_t number);

  // Returns the entries. Files of another version give an empty segment. kAppend creates missing
  // files and locks the segment until Seal, or returns kAlreadyExists if another process has it.
  // Returns kAborted if the segment is evicted meanwhile.
  StatusOr<std::vector<CacheRecord>> Open(Access access);
  // Returns the entries that another process has appended since the last call, or since Open.
  StatusOr<std::vector<CacheRecord>> ReadNewRecords();
  // True if the data file continues after the last entry.
  bool HasUnrecordedData() const;

  // On success, the offsets of `append.records` have become positions in the segment.
  Status Append(CacheAppend& append);

  // Durably overwrites the entries that `should_erase` accepts with zeros, and then their records.
  // Does the same to data without a record, which a crash or a failed append leaves.
  Status EraseIf(absl::FunctionRef<bool(const CacheKey&)> should_erase);

  // Makes the entries durable. Thread-safe.
  Status Sync();

  // Writes the buffered data to the disk, so that the kernel can reclaim its pages.
  void FlushData();

  // Releases the lock, and the descriptors that only Append needs.
  void Seal() {
    index_.reset();
    direct_data_.reset();
  }

  // `names` is a listing of the directory that began after Open.
  FileState GetFileState(const std::set<std::string>& names) const;
  bool IsUnlinked() const;
  bool IsSameFile(const CacheSegment& other) const;
  bool IsTruncated() const { return data_->GetSize().value_or(data_bytes_) < data_bytes_; }

  // The data stays readable until this object is destroyed.
  void RemoveFiles();

  std::optional<std::string> Read(uint64_t offset, uint64_t size) const;

  // Whether the page cache holds the whole range. True if that is unknown. Never blocks.
  bool IsResident(uint64_t offset, uint64_t size) const;

  // Returns whether the data file's size and modification time are as this object left them.
  bool HasExpectedAttributes() const { return ComputeAttributeDigest() == attribute_digest_; }
  void RecordAttributes() { attribute_digest_ = ComputeAttributeDigest(); }

  uint64_t GetDiskBytes() const {
    return kOverheadBytes + data_bytes_ + record_count_ * sizeof(CacheRecord);
  }

  // False if Open has found files that do not match. Such a segment must not be appended to.
  bool is_consistent() const { return is_consistent_; }
  uint32_t number() const { return number_; }
  int descriptor() const { return data_->descriptor(); }
  uint64_t data_bytes() const { return data_bytes_; }
  // Written through the page cache since FlushData.
  uint64_t dirty_bytes() const { return dirty_bytes_; }
  uint64_t record_count() const { return record_count_; }
  // Excludes the records that are erased or invalid.
  uint64_t loaded_count() const { return loaded_count_; }

 private:
  struct DataRange {
    uint64_t begin_offset = 0;
    uint64_t end_offset = 0;
  };

  static uint64_t GetRecordOffset(uint64_t record_index);
  StatusOr<std::vector<CacheRecord>> ReadRecords(File& index);
  uint64_t ComputeAttributeDigest() const;
  // These return the range of the data file that they have written.
  StatusOr<DataRange> WriteBuffered(const CacheAppend& append);
  StatusOr<DataRange> WriteDirect(const CacheAppend& append);
  Status OpenDirectData();
  // Returns whether it has written.
  StatusOr<bool> EraseNonZeroBytes(DataRange range);

  FileSystem& file_system_;
  const std::string path_prefix_;
  const uint32_t number_;
  std::unique_ptr<File> data_;
  std::unique_ptr<File> index_;
  std::unique_ptr<File> direct_data_;  // The data file with O_DIRECT, opened on first use.
  std::atomic<bool> is_name_durable_ = false;
  bool is_consistent_ = false;
  bool has_direct_write_failed_ = false;
  uint64_t data_bytes_ = 0;
  uint64_t dirty_bytes_ = 0;
  uint64_t record_count_ = 0;
  uint64_t loaded_count_ = 0;
  uint64_t recorded_bytes_ = 0;  // The end of the last entry.
  std::atomic<uint64_t> attribute_digest_{0};
};

}  // namespace zenith
