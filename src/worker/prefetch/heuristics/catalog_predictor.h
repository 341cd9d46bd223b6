// Predicts the catalogs of the subtree that a job works in.
#pragma once

#include "worker/prefetch/heuristics/heuristic_context.h"
#include "worker/prefetch/heuristics/tuning.h"

namespace zenith {

// A job meets a release's catalogs one after another, a WAN round trip each. Fetched level by
// level, all of them take three or four. Thread-safe; never blocks.
class CatalogPredictor {
 public:
  explicit CatalogPredictor(const HeuristicContext& context) : context_(context) {}

  // Takes the largest directory on `path` that has at least `min_depth` names and is small enough.
  void PredictSubtree(const ObjectRef& root, const TreePath& path, size_t min_depth);
  WasteBudget& budget() const { return *stream_->budget; }

 private:
  // What follows when a catalog has arrived.
  enum class Action { kNone, kHintChildren, kFetchChildren };

  void FetchShard(const Shard& shard, Action action);
  void VisitListing(const Listing& listing, Action action);

  const HeuristicContext& context_;
  const PrefetchStreamPtr stream_ = MakeStream({.limits = kCatalogLimits, .is_urgent = true});
  const PrefetchStreamPtr hint_stream_ = MakeStream({.target = PrefetchTarget::kSite,
                                                     .limits = kCatalogLimits,
                                                     .hint_priority = HintPriority::kBackground});
  Mutex mutex_;
  RecentSet<std::pair<Hash, Action>> shards_ ABSL_GUARDED_BY(mutex_){8192};
  RecentSet<std::pair<Hash, TreePath>> directories_ ABSL_GUARDED_BY(mutex_){1024};  // By root.
};

}  // namespace zenith
