// The one rule that bounds what wrong predictions cost.

#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>

#include "base/mutex.h"

namespace zenith {

// The cost of predictions, and the part of it that the job has used. The unconfirmed cost stays
// under `initial_bytes` plus `waste_ratio` times the fetch cost of what the job has used. So the
// lookahead of accurate predictions grows with the job's progress, and inaccurate ones stop.
// Confirm the fetch of a block only after a read of that block, never by inference from others:
// the bound then holds for every job and every trace.
// Thread-safe.
class WasteBudget {
 public:
  struct Limits {
    static constexpr uint64_t kUnlimitedBytes = UINT64_MAX / 4;

    uint64_t initial_bytes = kUnlimitedBytes;
    double waste_ratio = 0;
    // The weight of a missed byte in the used bytes. A confirmed byte has weight 1.
    double miss_weight = 1;
  };
  struct Cost {
    // The size of the prediction, whether its blocks were fetched or cached.
    uint64_t GetSizeBytes() const { return std::max(fetch_bytes, content_bytes); }
    // Returns the part of `content_bytes` that is charged in addition to `fetch_bytes`.
    uint64_t GetExcessContentBytes() const;

    uint64_t fetch_bytes = 0;  // The sum of GetFetchCostBytes over the blocks that were absent.
    // Bytes stored in the page cache. They are charged at a discount, and confirming them adds
    // nothing to the budget: content that compresses well would otherwise allow more LAN bytes than
    // the job has needed.
    uint64_t content_bytes = 0;
  };

  WasteBudget() = default;
  // Every cost is also spent and confirmed in `parent`, and is available only within its limits.
  WasteBudget(std::shared_ptr<WasteBudget> parent, const Limits& parent_limits)
      : parent_(std::move(parent)), parent_limits_(parent_limits) {}

  uint64_t GetAvailableBytes(const Limits& limits) const;
  // Returns the bytes that were predicted after the latest ones that the job has reached.
  uint64_t GetLookaheadBytes() const;
  // Returns the fraction of all spent bytes that were charged for fetches, or 0 if none were spent.
  double GetFetchedFraction() const;

  // May exceed the available bytes. Returns the position of `cost`, for Confirm.
  uint64_t Spend(Cost cost);
  // The job has used the part `cost` of the prediction for which Spend returned `position`.
  // If `position` is far ahead, the job's position advances by at most `max_advance_bytes`.
  void Confirm(Cost cost, uint64_t position, uint64_t max_advance_bytes = Limits::kUnlimitedBytes);
  // The job reads `cost`, which no prediction has delivered.
  void RecordMiss(Cost cost);
  // The job has passed everything that was spent, so none of it is lookahead. Refunds nothing.
  void SkipLookahead();

 private:
  const std::shared_ptr<WasteBudget> parent_;
  const Limits parent_limits_{};
  mutable Mutex mutex_;
  // Negative if Confirm is called for a cost that was not spent.
  int64_t unconfirmed_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  uint64_t spent_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  uint64_t spent_fetch_bytes_ ABSL_GUARDED_BY(mutex_) = 0;  // At most spent_bytes_.
  uint64_t confirmed_fetch_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  uint64_t missed_fetch_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  uint64_t end_position_ ABSL_GUARDED_BY(mutex_) = 0;
  uint64_t reached_position_ ABSL_GUARDED_BY(mutex_) = 0;  // At most end_position_.
};

}  // namespace zenith
