// Bounds the blocks between the start of their fetch and the end of their stores.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/clock.h"
#include "worker/content/memory_budget.h"

namespace zenith {

// Returns the size up to which a mount's window may grow from kPrefetchWindowMemory.
inline uint64_t GetMaxFetchWindowBytes() {
  return GetShareBytes(kPrefetchWindowMemory) * (IsMemoryScarce() ? 1 : 4);
}

// A pipeline's throughput is at most its window divided by its latency. A block takes memory only
// once it has arrived, so the window grows while few fetched blocks wait for their stores, and
// shrinks again when those are the slower stage. See journal/preload-pipeline.md. Not thread-safe.
class FetchWindow {
 public:
  // A slower fetch shows a saturated link. A longer queue would only reach the timeouts of peers.
  static constexpr std::chrono::milliseconds kMaxFetchDuration{500};

  FetchWindow(uint64_t min_bytes, uint64_t max_bytes)
      : min_bytes_(min_bytes), max_bytes_(max_bytes), limit_bytes_(min_bytes) {}

  bool HasSpace(uint64_t reserve_bytes = 0) const {
    return used_bytes_ < limit_bytes_ + reserve_bytes;
  }
  uint64_t min_bytes() const { return min_bytes_; }
  uint64_t limit_bytes() const { return limit_bytes_; }

  // Call these three in order, with the same `byte_count`.
  void BeginFetch(uint64_t byte_count) { used_bytes_ += byte_count; }
  void EndFetch(uint64_t byte_count, Duration duration) {
    const bool should_grow = fetched_bytes_ < min_bytes_ / 2 && duration < kMaxFetchDuration &&
                             used_bytes_ >= limit_bytes_ / 2;
    const uint64_t step_bytes = byte_count / kFetchedBytesPerStepByte;
    limit_bytes_ = should_grow ? std::min(limit_bytes_ + step_bytes, max_bytes_)
                               : std::max(limit_bytes_, min_bytes_ + step_bytes) - step_bytes;
    fetched_bytes_ += byte_count;
  }
  void EndStores(uint64_t byte_count) {
    fetched_bytes_ -= byte_count;
    used_bytes_ -= byte_count;
  }

 private:
  // With larger steps, the limit oscillates, because their effect shows only one fetch later.
  static constexpr uint64_t kFetchedBytesPerStepByte = 4;

  const uint64_t min_bytes_;
  const uint64_t max_bytes_;
  uint64_t limit_bytes_;
  uint64_t used_bytes_ = 0;
  uint64_t fetched_bytes_ = 0;  // The part of `used_bytes_` after EndFetch.
};

}  // namespace zenith
