// Replays the traces of every release that one job uses.
#pragma once

#include <list>

#include "worker/prefetch/prefetch_context.h"
#include "worker/prefetch/trace/release_traces.h"
#include "worker/prefetch/trace/trace_replay.h"

namespace zenith {

// Not thread-safe; never blocks.
class JobReplay {
 public:
  // `depth` is kPageCache, or kWorker for a job whose every access is to stay visible.
  JobReplay(const PrefetchContext& context, JobId job, PrefetchDepth depth, uint64_t seed)
      : context_(context), job_(job), depth_(depth), seed_(seed) {}

  // A path belongs to published profiles that know it, or else to the first traces that do.
  void AddTraces(const ReleaseTracesPtr& traces);

  // Returns true if a trace holds `step`. Appends to `inferred_steps` those that were hidden by
  // prefetching and that the job has probably taken.
  bool ObserveStep(const MountedTree& tree, const ProfileStep& step, Profile& inferred_steps);

  // True if page-exact traces hold only some pages of `read`. The others lie outside start packs.
  bool IsSparselyTraced(const ProfileStep& read);

  bool KnowsPath(std::string_view path) { return FindRelease(path) != nullptr; }

 private:
  struct Release {
    ReleaseTracesPtr traces;
    TraceReplay replay;
    bool is_started = false;
    bool are_catalogs_requested = false;
  };

  Release* FindRelease(std::string_view path);
  // Resolves the paths of `items` on the pool, and submits each as soon as its catalogs are loaded.
  void SubmitUnits(const MountedTree& tree, const ReleaseTracesPtr& traces, PrefetchDepth depth,
                   std::vector<ReplayPlan::Item> items) const;

  const PrefetchContext& context_;
  const JobId job_;
  const PrefetchDepth depth_;
  const uint64_t seed_;
  std::list<Release> releases_;
  uint64_t model_bytes_ = 0;
};

}  // namespace zenith
