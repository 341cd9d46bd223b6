// Moves the packs around a read to the site, while the site is cold.
#pragma once

#include "worker/prefetch/heuristics/pack_budget.h"
#include "worker/prefetch/heuristics/tree_walk.h"

namespace zenith {

// Two predictors, each with its own budget: the rest of a large file, and the packs of nearby files
// of the same kind. journal/speculation.md compares the alternatives. Thread-safe; never blocks.
class NeighbourPrefetch {
 public:
  explicit NeighbourPrefetch(const HeuristicContext& context);

  void HandleRead(const ReadEvent& event);

 private:
  // These block.
  void PrefetchRestOfFile(const ReadEvent& event);
  void PrefetchNeighbours(const ReadEvent& event, uint64_t reach_bytes);
  // Returns one block from each nearby pack that holds a file of the same kind, nearest first.
  std::vector<BlockRef> ListNeighbours(const ReadEvent& event, WalkDirection direction,
                                       uint64_t reach_bytes) const;

  const HeuristicContext& context_;
  PackBudget file_budget_;
  PackBudget neighbour_budget_;
};

}  // namespace zenith
