// Fetches and decompresses the other files of the directories that a job reads.
#pragma once

#include "worker/prefetch/heuristics/heuristic_context.h"
#include "worker/prefetch/heuristics/speculation_budget.h"

namespace zenith {

// For jobs that read most of a package, in an order of their own. Entering a directory fetches its
// files, and entering a second child of a directory fetches that whole subtree. Only what the
// budget covers entirely is fetched, so the scope grows with success and shrinks to nothing on
// scattered reads. Not thread-safe; never blocks.
class DirectoryReadAhead {
 public:
  explicit DirectoryReadAhead(const HeuristicContext& context);

  void HandleRead(const ReadEvent& event);

 private:
  struct DirectoryState {
    bool are_files_requested = false;
    bool is_subtree_requested = false;
  };

  // Requests the files of the ancestor of event.file that has `depth` names. Returns false, and
  // requests nothing, if the budget is too low or a catalog is not cached.
  bool TryPrefetch(const ReadEvent& event, size_t depth, bool is_recursive);

  const HeuristicContext& context_;
  SpeculationBudget budget_;
  RecentMap<size_t, DirectoryState> directories_{8192};  // By a hash of the root and the path.
  RecentSet<Hash> blocks_{16384};                        // Requested or read.
};

}  // namespace zenith
