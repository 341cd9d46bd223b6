// Decides how many of a slice's fetched bytes its checkpoints must prove.
#pragma once

#include <algorithm>

#include "worker/prefetch/checkpoints.h"
#include "worker/prefetch/tuning.h"

namespace zenith {

// Each checkpoint costs the job a request. A stream that is far ahead of its job needs no growing
// budget, so what watched files prove beyond the quota of their slice replaces the checkpoints of
// later slices. Holds the state of one stream. Not thread-safe.
class ProofQuota {
 public:
  // Returns the part of `fetched_bytes` that the next slice of `stream` must prove.
  uint64_t BeginSlice(const PrefetchStream& stream, bool is_unordered, uint64_t fetched_bytes) {
    uint64_t percent = ChooseProvenPercent(stream, is_unordered);
    if (!stream.is_urgent && !is_unordered &&
        stream.GetAvailableBytes() + stream.budget->GetLookaheadBytes() >
            kLongLookaheadFactor * stream.limits.initial_bytes) {
      percent = std::min(percent, kLongLookaheadProvenPercent);
    } else {
      surplus_bytes_ = 0;
    }
    quota_bytes_ = fetched_bytes * percent / 100;
    return quota_bytes_ - std::min(quota_bytes_, surplus_bytes_);
  }

  // The watches and checkpoints of that slice prove `proven_bytes`.
  void EndSlice(uint64_t proven_bytes) {
    surplus_bytes_ = std::min(std::max(surplus_bytes_ + proven_bytes, quota_bytes_) - quota_bytes_,
                              kMaxSurplusProvenBytes);
  }

 private:
  uint64_t quota_bytes_ = 0;
  uint64_t surplus_bytes_ = 0;
};

}  // namespace zenith
