#include "store/disk_cache_changes.h"

#include <unistd.h>

#include <algorithm>

#include "base/file_system.h"

namespace zenith {
namespace {

int64_t GetModificationTime(int descriptor) {
  struct stat attributes = {};
  fstat(descriptor, &attributes);
  return MakeFileInfo(attributes).mtime_ns;
}

}  // namespace

bool SegmentChangeTable::HasChanged(int descriptor) const {
  return GetModificationTime(descriptor) != known_mtime_ns_;
}

void SegmentChangeTable::WriteChange(int descriptor, SegmentChange change) {
  const size_t index = change.number % kSlotCount;
  const bool has_changed = HasChanged(descriptor);
  if (pwrite(descriptor, &change, sizeof change, static_cast<off_t>(index * sizeof change)) > 0)
    known_slots_[index] = change;
  if (!has_changed) known_mtime_ns_ = GetModificationTime(descriptor);
}

std::vector<SegmentChange> SegmentChangeTable::ReadChanges(int descriptor) {
  known_mtime_ns_ = GetModificationTime(descriptor);
  std::vector<SegmentChange> slots(kSlotCount);
  if (pread(descriptor, slots.data(), kSlotCount * sizeof(SegmentChange), 0) < 0) return {};
  std::vector<SegmentChange> changes;
  for (size_t index = 0; index < kSlotCount; ++index) {
    const SegmentChange& slot = slots[index];
    if (slot != known_slots_[index] && slot.number % kSlotCount == index && slot.number != 0)
      changes.push_back(slot);
  }
  known_slots_ = std::move(slots);
  std::ranges::sort(changes, {}, &SegmentChange::number);
  return changes;
}

}  // namespace zenith
