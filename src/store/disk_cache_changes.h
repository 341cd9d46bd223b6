#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

namespace zenith {

// The state of a segment after an append or an eviction.
struct SegmentChange {
  static constexpr uint32_t kEvicted = UINT32_MAX;

  bool operator==(const SegmentChange&) const = default;

  uint32_t number = 0;
  uint32_t record_count = 0;  // Or kEvicted.
};

// Tells the processes that share a cache directory of each other's changes, through a table in one
// file. It takes no lock, so a stopped process delays no other. The table is only a hint: the
// periodic check of the directory finds what it has lost. Not thread-safe.
class SegmentChangeTable {
 public:
  void WriteChange(int descriptor, SegmentChange change);
  // Returns what other processes have written since the last call, by ascending number.
  std::vector<SegmentChange> ReadChanges(int descriptor);
  // True if the file was modified after the last call of those two. Unlike them, it never waits for
  // the disk, but it misses a change within one tick of the file system's clock.
  bool HasChanged(int descriptor) const;

 private:
  static constexpr size_t kSlotCount = 2048;  // Segment N has slot N % kSlotCount.

  std::vector<SegmentChange> known_slots_ = std::vector<SegmentChange>(kSlotCount);
  int64_t known_mtime_ns_ = 0;
};

}  // namespace zenith
