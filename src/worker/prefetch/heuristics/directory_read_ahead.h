// Fetches and decompresses the other files of the directories that a job reads.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "format/profile.h"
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

  // Once the guesses are accurate, files are preloaded, which hides their reads. One file after
  // each group is left for the job to request, and stands for the whole group.
  struct Group {
    Profile steps;
    std::vector<BlockRef> blocks;
  };
  // Returns an empty group unless this is the first read of a checkpoint.
  Group TakeGroup(const std::string& checkpoint_path);

 private:
  struct DirectoryState {
    bool are_files_requested = false;
    bool is_subtree_requested = false;
  };

  // Requests the files of the ancestor of event.file that has `depth` names. Returns false, and
  // requests nothing, if the budget is too low or a catalog is not cached.
  bool TryPrefetch(const ReadEvent& event, size_t depth, bool is_recursive);
  void PreloadFiles(std::vector<PrefetchStep> steps, absl::flat_hash_set<Hash> new_blocks);

  const HeuristicContext& context_;
  SpeculationBudget budget_;
  RecentMap<size_t, DirectoryState> directories_{8192};  // By a hash of the root and the path.
  RecentMap<std::string, Group> groups_by_checkpoint_{512};
  RecentSet<Hash> blocks_{16384};  // Requested or read.
};

}  // namespace zenith
