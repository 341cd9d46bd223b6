// Fetches and decompresses the surroundings of a read inside a large file.
#pragma once

#include "worker/prefetch/heuristics/heuristic_context.h"
#include "worker/prefetch/heuristics/speculation_budget.h"

namespace zenith {

// The page faults in a mapped file have no order, but they cluster. A read requests a window on
// both sides of itself, and a read inside a window requests one that is twice as large. Not
// thread-safe; never blocks.
class ReadAround {
 public:
  explicit ReadAround(const HeuristicContext& context);

  // Opens no window unless `may_prefetch` is set.
  void HandleRead(const ReadEvent& event, bool may_prefetch);

 private:
  void OpenWindow(const ReadEvent& event, uint64_t forward_bytes, SpeculationBudget& budget);

  const HeuristicContext& context_;
  // Programs use only a small part of most libraries, and most of other mapped files.
  SpeculationBudget library_budget_;
  SpeculationBudget data_budget_;
  // For each block that was requested, the forward size of its window. 0 if it was read first.
  RecentMap<Hash, uint64_t> window_bytes_by_block_{8192};
};

}  // namespace zenith
