// Fetches the catalogs of the subtree that a job works in.
#pragma once

#include <mutex>

#include "worker/prefetch/heuristics/heuristic_context.h"
#include "worker/prefetch/heuristics/speculation_budget.h"

namespace zenith {

// A job meets a release's catalogs one after another, a WAN round trip each. Fetched level by
// level, all of them take three or four. Thread-safe; never blocks.
class CatalogPrefetch {
 public:
  explicit CatalogPrefetch(const HeuristicContext& context);

  void HandleRead(const ReadEvent& event);
  // A program such as `find` lists `path`, and has listed other directories that share its first
  // `common_depth` names.
  void HandleTreeWalk(const ObjectRef& root, const TreePath& path, size_t common_depth);

 private:
  void PrefetchSubtree(const ObjectRef& root, const TreePath& path, size_t min_depth);
  void PrefetchOwnShards(const Listing& listing);
  void HintNestedCatalogs(const Listing& listing);
  // Requires mutex_.
  void CollectHints(const Listing& listing, std::vector<ObjectRef>& hints);
  void PrefetchListing(const Listing& listing);
  void PrefetchObject(const ObjectRef& object, std::function<void()> on_cached);

  const HeuristicContext& context_;
  std::mutex mutex_;  // Guards every member below.
  SpeculationBudget budget_;
  SpeculationBudget hint_budget_;
  RecentSet<Hash> requested_{8192};
  RecentSet<std::pair<Hash, TreePath>> directories_{1024};  // By root catalog and path.
};

}  // namespace zenith
