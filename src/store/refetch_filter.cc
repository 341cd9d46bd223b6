#include "store/refetch_filter.h"

#include <algorithm>

#include "base/text.h"

namespace zenith {

void RefetchFilter::RecordEviction(const CacheKey& key) {
  slots_.resize(kSlotCount);
  slots_[key[1] % kSlotCount] = {.fingerprint = GetFingerprint(key)};
}

bool RefetchFilter::AdmitEntry(const CacheKey& key, uint64_t byte_count, uint64_t capacity_bytes) {
  if (slots_.empty()) return true;
  Slot& slot = slots_[key[1] % kSlotCount];
  if (slot.fingerprint != GetFingerprint(key)) {
    refetched_bytes_ -= std::min(refetched_bytes_, byte_count);
    return true;
  }
  const uint64_t quarter_bytes = capacity_bytes / 4;
  const auto hit_kib = static_cast<uint32_t>(hit_bytes_ / kKiB);
  if (refetched_bytes_ < quarter_bytes) {  // A release that is used again is stored at once.
    refetched_bytes_ += byte_count;
  } else if (!slot.is_refused || (hit_kib - slot.hit_kib) * kKiB >= quarter_bytes) {
    slot.is_refused = true;
    slot.hit_kib = hit_kib;
    return false;
  }
  slot = {};
  return true;
}

}  // namespace zenith
