#pragma once

#include <mutex>
#include <span>

#include "worker/prefetch/speculation_budget.h"
#include "worker/prefetch/speculation_context.h"

namespace zenith {

// One predictor's budget for moving packs across the WAN. Thread-safe; never blocks.
class PackBudget {
 public:
  PackBudget(const SpeculationContext& context, SpeculationBudget::Limits limits)
      : context_(context), budget_(limits) {}

  void RecordUse(std::span<const ObjectRef> new_packs);

  // Prefetches the packs of `blocks`, in order, while the credit lasts. Skips those that are
  // requested already, and blocks that this worker has.
  void Prefetch(std::span<const BlockRef> blocks);

  void Reset();

 private:
  const SpeculationContext& context_;
  std::mutex mutex_;  // Guards every member below.
  SpeculationBudget budget_;
  RecentSet<Hash> paid_packs_{8192};
};

}  // namespace zenith
