#pragma once

#include <mutex>
#include <span>

#include "worker/prefetch/heuristics/heuristic_context.h"
#include "worker/prefetch/heuristics/speculation_budget.h"

namespace zenith {

// One predictor's budget for moving packs across the WAN. Thread-safe; never blocks.
class PackBudget {
 public:
  PackBudget(const HeuristicContext& context, SpeculationBudget::Limits limits)
      : context_(context), budget_(limits) {}

  void RecordUse(std::span<const ObjectRef> new_packs);

  // Prefetches the packs of `blocks`, in order, while the budget lasts. Skips those that are
  // requested already, and blocks that this worker has.
  void Prefetch(std::span<const BlockRef> blocks);

 private:
  const HeuristicContext& context_;
  std::mutex mutex_;  // Guards every member below.
  SpeculationBudget budget_;
  RecentSet<Hash> prefetched_packs_{8192};
};

}  // namespace zenith
