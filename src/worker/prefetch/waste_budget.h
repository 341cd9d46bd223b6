// The one rule that bounds what wrong predictions cost.

#pragma once

#include <cstdint>

#include "base/mutex.h"

namespace zenith {

// The bytes that predictions have cost, and those that the job has used. Unconfirmed bytes stay
// under `initial_bytes` plus `waste_ratio` times the used ones. So the lookahead of accurate
// predictions grows with the job's progress, and inaccurate ones stop. Thread-safe.
class WasteBudget {
 public:
  struct Limits {
    static constexpr uint64_t kUnlimitedBytes = UINT64_MAX / 4;

    uint64_t initial_bytes = kUnlimitedBytes;
    double waste_ratio = 0;
    // What a used byte counts if it was not predicted. Under 1, it is mainly hits that earn.
    double miss_weight = 1;
  };

  uint64_t GetAvailableBytes(const Limits& limits) const;
  // Returns the bytes that were spent after the latest ones that the job has reached.
  uint64_t GetLookaheadBytes() const;

  // May exceed the available bytes. Returns the total that has been spent, for Confirm.
  uint64_t Spend(uint64_t byte_count);
  // The job has used `byte_count` bytes, for which Spend returned `position`.
  void Confirm(uint64_t byte_count, uint64_t position);
  // The job has used `byte_count` bytes that were not predicted.
  void RecordMiss(uint64_t byte_count);

 private:
  mutable Mutex mutex_;
  uint64_t spent_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  uint64_t confirmed_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  uint64_t missed_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  uint64_t reached_position_ ABSL_GUARDED_BY(mutex_) = 0;  // At most spent_bytes_.
};

}  // namespace zenith
