// Finds the traces that concern one job, from the directories that it enters.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>

#include "base/recent_map.h"
#include "worker/prefetch/access_observer.h"
#include "worker/prefetch/trace/trace_source.h"
#include "worker/revision/revision.h"

namespace zenith {

// A directory leads to a page of the index, to the bundles of the releases at and above it, and to
// the profiles in those directories. The bundle of a package tree is loaded when the job enters its
// second package. A package's own is then needed only for paths that the tree's traces lack.
//
// Own it by a shared pointer. Thread-safe; never blocks.
class TraceSearch : public std::enable_shared_from_this<TraceSearch> {
 public:
  // `on_progress` receives each set of traces, and null after each load has ended. It runs on any
  // thread, possibly inside ObserveAccess.
  TraceSearch(TraceSource& source, const Revision& revision, TraceSource::LoadCallback on_progress)
      : source_(source), revision_(revision), on_progress_(std::move(on_progress)) {}

  // A process that does not yet run a job loads only a few bundles, and no profile.
  void ObserveAccess(const Access& access, bool is_running_job);

  bool IsLoading() const;
  bool IsLoadingBundle() const { return bundle_load_count_ > 0; }
  // True while loads are in progress that are worth holding the heuristics back. A job that moves
  // from package to package has left each before its bundle arrives, so only its first ones are.
  bool ShouldDeferHeuristics() const;

 private:
  struct Visit {
    std::string path;
    std::string directory;  // `path` if that is a directory, or else its parent.
    bool is_job_read = false;
    size_t key = 0;  // In visited_directories_.
  };
  enum class LoadKind { kPage, kBundle, kTreeBundle, kProfiles };
  using Tasks = std::vector<std::function<void()>>;

  // These append the loads to start once mutex_ is released.
  void SearchProfiles(std::string_view directory, Tasks& tasks)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Returns false if `visit` has to wait for a load.
  bool SearchBundles(const Visit& visit, Tasks& tasks) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void RequestPage(const Visit& visit, Tasks& tasks) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  bool RequestBundle(const TraceIndexEntry& entry, LoadKind kind, Tasks& tasks)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Searches for `visit` again once its provisional page has expired.
  void ScheduleRetry(const Visit& visit, Tasks& tasks) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void RetryVisits();
  // The job reads in a directory without traces, which may still be on their way from the origin.
  // Fetches the page of the latest such visit again, a few times, without deferring the heuristics.
  void ScheduleRefresh(const Visit& visit, Tasks& tasks) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void StartRefresh();
  void FinishRefresh(const Visit& visit);

  bool IsKnownToTree(std::string_view path) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  TraceSource::LoadCallback BeginLoad(LoadKind kind, std::string key)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void FinishLoad(LoadKind kind, const std::string& key, const ReleaseTracesPtr& traces);

  TraceSource& source_;
  const Revision revision_;
  const TraceSource::LoadCallback on_progress_;

  std::atomic<size_t> bundle_load_count_ = 0;

  mutable Mutex mutex_;
  RecentSet<size_t> visited_directories_ ABSL_GUARDED_BY(mutex_){2048};
  RecentSet<size_t> profile_directories_ ABSL_GUARDED_BY(mutex_){2048};
  std::deque<Visit> waiting_visits_ ABSL_GUARDED_BY(mutex_);
  std::deque<Visit> retried_visits_ ABSL_GUARDED_BY(mutex_);
  int retry_count_ ABSL_GUARDED_BY(mutex_) = 0;
  std::optional<Visit> untraced_visit_ ABSL_GUARDED_BY(mutex_);  // Set while a refresh is pending.
  int refresh_count_ ABSL_GUARDED_BY(mutex_) = 0;
  // Pages that had expired by this time are fetched again.
  MonotonicTime min_expiry_time_ ABSL_GUARDED_BY(mutex_) = GetMonotonicTime();
  size_t load_count_ ABSL_GUARDED_BY(mutex_) = 0;  // In progress.
  size_t page_request_count_ ABSL_GUARDED_BY(mutex_) = 0;
  absl::flat_hash_set<std::string> pending_scopes_ ABSL_GUARDED_BY(mutex_);
  absl::flat_hash_set<std::string> pending_trees_ ABSL_GUARDED_BY(mutex_);
  // Hashes of paths: the releases whose bundles were requested, and the first package by its tree.
  absl::flat_hash_set<size_t> requested_releases_ ABSL_GUARDED_BY(mutex_);
  absl::flat_hash_map<size_t, size_t> first_packages_ ABSL_GUARDED_BY(mutex_);
  std::vector<ReleaseTracesPtr> tree_traces_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace zenith
