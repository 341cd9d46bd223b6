// Uses the WAN's idle time to move the small files of a job's release to the site.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>

#include "worker/prefetch/heuristics/heuristic_context.h"
#include "worker/prefetch/heuristics/speculation_budget.h"

namespace zenith {

// Nothing predicts a job's first read in a distant directory, such as that of a configuration file.
// But such a file is nearly always small, and the more directories share a pack, the likelier it is
// to hold one. Thread-safe; never blocks.
class SmallFilePrefetch {
 public:
  explicit SmallFilePrefetch(const HeuristicContext& context);

  // Makes the packs of the small files directly in `listing` candidates.
  void AddCandidates(const Listing& listing);
  void HandleRead(const ReadEvent& event);

 private:
  struct Candidate {
    BlockRef block;  // Any one of the pack.
    int directory_count = 0;
  };

  const HeuristicContext& context_;
  std::mutex mutex_;  // Guards every member below.
  SpeculationBudget budget_;
  absl::flat_hash_map<Hash, Candidate> candidates_;  // By pack.
  RecentSet<Hash> prefetched_packs_{8192};
};

}  // namespace zenith
