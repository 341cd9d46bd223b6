#pragma once

#include <cstdint>
#include <vector>

#include "store/disk_cache_segment.h"

namespace zenith {

// Decides whether an evicted entry is stored again. If programs repeatedly read more than a cache
// holds, each stored entry would evict one that is about to be read, and nothing would hit. The
// filter then keeps the present entries, for as long as they are used (journal/disk-cache.md).
//
// It remembers about the last kSlotCount evictions, in 2 MiB that the first one allocates. Callers
// serialize all methods.
class RefetchFilter {
 public:
  void RecordEviction(const CacheKey& key);
  void RecordHit(uint64_t byte_count) { hit_bytes_ += byte_count; }
  // Returns true if a cache of `capacity_bytes` should store the absent entry `key`.
  bool AdmitEntry(const CacheKey& key, uint64_t byte_count, uint64_t capacity_bytes);

 private:
  static constexpr size_t kSlotCount = 1 << 18;

  struct Slot {
    uint32_t fingerprint : 31 = 0;
    uint32_t is_refused : 1 = 0;
    uint32_t hit_kib = 0;  // `hit_bytes_` at the last refusal, modulo 4 TiB.
  };

  static uint32_t GetFingerprint(const CacheKey& key) { return key[0] >> 33 | 1; }

  std::vector<Slot> slots_;
  uint64_t hit_bytes_ = 0;
  // The refetched bytes that were admitted unconditionally, less the new bytes since.
  uint64_t refetched_bytes_ = 0;
};

}  // namespace zenith
