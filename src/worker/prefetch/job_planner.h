// Plans the prefetching of one job on one tree, and records its trace.
#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "worker/prefetch/access_observer.h"
#include "worker/prefetch/heuristics/heuristics.h"
#include "worker/prefetch/subtree/subtree_loader.h"
#include "worker/prefetch/trace/job_replay.h"
#include "worker/prefetch/trace/live_exchange.h"
#include "worker/prefetch/trace/trace_recorder.h"
#include "worker/prefetch/trace/trace_search.h"

namespace zenith {

// Traces predict what they can, densely read subtrees are loaded whole, and the heuristics see the
// other reads. Thread-safe; never blocks.
class JobPlanner : public std::enable_shared_from_this<JobPlanner> {
 public:
  struct Options {
    MountedTree tree;
    uint64_t random_id = 0;
    bool should_record = false;
    // Nothing is stored in the kernel's caches, so that every access stays visible.
    bool is_profiled = false;
  };

  static std::shared_ptr<JobPlanner> Create(const PrefetchContext& context, TraceSource& source,
                                            const Options& options);

  void ObserveAccess(const Access& access);
  bool NeedsExactPages(const Access& read);

  MonotonicTime last_access_time() const { return last_access_time_; }
  uint64_t GetRecorderBytes() const;
  // Clears the heuristics' history if it exceeds `max_bytes`. Returns the bytes that remain.
  uint64_t LimitHistory(uint64_t max_bytes);

  // Returns a report if the trace has grown by much since the last one. With `is_final`, recording
  // ends and its memory is freed. With `is_truncated`, it ends although the job goes on.
  std::optional<TraceReport> TakeReport(bool is_final, bool is_truncated);

 private:
  struct DeferredAccess {
    Access access;  // Its path is `path`.
    std::string path;
    uint64_t fetch_cost_bytes = 0;  // See PrefetchExecutor::ConfirmRead.
  };

  JobPlanner(const PrefetchContext& context, const Options& options);

  void HandleAccess(const Access& access, uint64_t fetch_cost_bytes);
  void HandleQueuedAccesses();
  void HandleSearchProgress(const ReleaseTracesPtr& traces);
  // `traces` is null for the accesses of `subtrees_`.
  void ObserveHiddenAccesses(const ReleaseTracesPtr& traces, const PrefetchDirectory& directory,
                             std::span<const HiddenAccess> accesses);
  void RecordHiddenSteps(const Profile& steps) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void PlanDeferredAccesses() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void PlanAccess(const Access& access) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Returns true if a trace holds `step`.
  bool ReplayStep(const ProfileStep& step) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  bool IsRecording() const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const PrefetchContext& context_;
  const Options options_;
  std::shared_ptr<TraceSearch> search_;  // Constant after Create.
  std::shared_ptr<LiveExchange> live_;   // Likewise.
  std::atomic<MonotonicTime> last_access_time_ = GetMonotonicTime();

  const std::shared_ptr<ReadPattern> pattern_ = std::make_shared<ReadPattern>();

  // The predictions for a dense job take milliseconds, so the pool handles its accesses.
  Mutex queue_mutex_;
  std::vector<DeferredAccess> queued_accesses_ ABSL_GUARDED_BY(queue_mutex_);
  bool is_queue_task_running_ ABSL_GUARDED_BY(queue_mutex_) = false;

  mutable Mutex mutex_;
  // Set once the process reads an executable file or a second file.
  bool is_running_job_ ABSL_GUARDED_BY(mutex_) = false;
  std::optional<ProfileStep> first_read_ ABSL_GUARDED_BY(mutex_);  // Until it is replayed.

  // Accesses that are held back while the first traces load, so that the heuristics do not guess
  // what those predict.
  std::vector<DeferredAccess> deferred_accesses_ ABSL_GUARDED_BY(mutex_);
  MonotonicTime deferral_start_time_ ABSL_GUARDED_BY(mutex_);
  // The last steps that the heuristics got during a load. The traces that arrive start from them.
  std::deque<ProfileStep> untraced_steps_ ABSL_GUARDED_BY(mutex_);

  JobReplay replay_ ABSL_GUARDED_BY(mutex_);
  std::optional<SubtreeLoader> subtrees_ ABSL_GUARDED_BY(mutex_);
  std::optional<Heuristics> heuristics_ ABSL_GUARDED_BY(mutex_);
  int remaining_untraced_files_ ABSL_GUARDED_BY(mutex_) = 0;

  std::optional<TraceRecorder> recorder_ ABSL_GUARDED_BY(mutex_);
  bool is_exact_ ABSL_GUARDED_BY(mutex_) = true;
  std::atomic<bool> has_lost_accesses_ = false;  // The report may lack reads of preloaded files.
  size_t exact_page_count_ ABSL_GUARDED_BY(mutex_) = 0;
  size_t reported_step_count_ ABSL_GUARDED_BY(mutex_) = 0;
};

}  // namespace zenith
