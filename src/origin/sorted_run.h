// An immutable file of (key, offset) pairs in ascending order: one level of an OffsetTable.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <stop_token>
#include <string>
#include <vector>

#include "base/file_system.h"
#include "base/status.h"

namespace zenith {

// Ordered by key and then from the highest offset to the lowest, so the newest pair comes first.
struct KeyOffset {
  uint64_t key = 0;
  uint64_t offset = 0;

  bool operator<(const KeyOffset& other) const {
    return key != other.key ? key < other.key : offset > other.offset;
  }
};

// The file holds the pairs, the first key of every page, a Bloom filter and the pair count, in host
// byte order. The page keys stay in memory, at one byte per 16 pairs. So does the filter, at one
// byte per pair, which is why only runs of up to 16 million pairs have one. Nothing has a checksum,
// so corruption yields missing or wrong offsets, but never a crash. Thread-safe.
class SortedRun {
 public:
  using Pointer = std::shared_ptr<const SortedRun>;
  // Yields pairs in ascending order.
  using PairSource = std::function<StatusOr<KeyOffset>()>;

  static StatusOr<Pointer> Open(FileSystem& file_system, const std::string& path);

  // Writes `pair_count` pairs from `source` to `path`, which appears complete or not at all.
  static StatusOr<Pointer> Write(FileSystem& file_system, const std::string& path,
                                 uint64_t pair_count, const PairSource& source);

  // Writes the union of `runs` to `path`, in constant memory per run.
  static StatusOr<Pointer> Merge(FileSystem& file_system, const std::string& path,
                                 std::span<const Pointer> runs, const std::stop_token& stop_token);

  // Appends the offsets of `key`, the highest first, until `offsets` has `max_count` elements.
  Status FindOffsets(uint64_t key, size_t max_count, std::vector<uint64_t>& offsets) const;

  // Fills a prefix of `buffer` with the pairs from `first_index` on, and returns that prefix.
  StatusOr<std::span<KeyOffset>> ReadPairs(uint64_t first_index, std::span<KeyOffset> buffer) const;

  uint64_t pair_count() const { return pair_count_; }

 private:
  std::unique_ptr<File> file_;
  uint64_t pair_count_ = 0;
  std::vector<uint64_t> page_keys_;
  std::vector<uint64_t> filter_;
};

}  // namespace zenith
