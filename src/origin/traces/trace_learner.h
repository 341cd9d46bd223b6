// The origin's part in access traces: it learns from reports, and passes traces to new releases.
#pragma once

#include <atomic>
#include <functional>
#include <set>
#include <thread>

#include "origin/traces/trace_inheritance.h"
#include "trace/service/report_intake.h"

namespace zenith {

// Works on threads of its own and only reads the repository, so no publish waits for it or fails
// because of it. Thread-safe. The HTTP server must stop before this is destroyed.
class TraceLearner {
 public:
  // A trace expires `lifetime` after its last report. If there are `recovery_urls`, it waits until
  // `is_ready`, and recovers the traces from those replicas before it learns or serves any.
  TraceLearner(Repository& repository, Duration lifetime, std::vector<std::string> recovery_urls,
               std::function<bool()> is_ready);

  ~TraceLearner() { stop_source_.request_stop(); }

  // Answers `request` and returns true if it concerns traces. Never blocks.
  bool TryHandleRequest(HttpRequest& request, const HttpResponder& responder);

  // Durably deletes the trace with `digest`, or all if that is empty, from the releases at and
  // below `directory`. Returns the number of deleted traces. Blocks.
  StatusOr<size_t> DeleteTraces(const std::string& directory, std::string_view digest);

  // Returns the bundle of `release`, unless it has none or the index has not reached `revision`.
  // Never blocks.
  std::optional<Hash> FindBundle(std::string_view release, uint64_t revision) const;

 private:
  // What a job's last report did to one release.
  struct Contribution {
    size_t step_count = 0;
    uint64_t byte_count = 0;
    std::optional<uint64_t> trace_id;
  };

  void RunUntilStopped(const std::stop_token& stop_token);
  void ConsumeReport(TraceReport report);
  void RunDueTasks(bool is_stopping) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  Status SaveState() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  Status FollowHead() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  Status InheritTraces(const Manifest& manifest) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  Status LearnReport(TraceReport report) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void LearnTrace(uint64_t report_id, const std::string& release, const TraceSet& set)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  Repository& repository_;
  const std::chrono::seconds lifetime_;
  const std::vector<std::string> recovery_urls_;
  const std::function<bool()> is_ready_;
  std::atomic<bool> is_recovering_ = !recovery_urls_.empty();
  std::atomic<uint64_t> indexed_revision_ = 0;  // The stored index has all that it has changed.
  std::stop_source stop_source_;
  TraceStore store_{repository_, /*is_origin=*/true};
  const std::string state_path_ = store_.directory() + "/learner";

  Mutex mutex_;
  TracedTree tree_;  // `mutex_` guards all but its reader.
  PredecessorFinder finder_{tree_.reader, std::bind_front(&TraceStore::ReadBundle, &store_)};
  ProvisionalIndex served_index_{repository_, store_, tree_.reader, finder_};
  LearnerState state_ ABSL_GUARDED_BY(mutex_);
  ReleaseTable table_ ABSL_GUARDED_BY(mutex_){store_, served_index_, tree_, state_,
                                              lifetime_.count()};
  TraceInheritance inheritance_ ABSL_GUARDED_BY(mutex_){
      store_, tree_, state_, table_, finder_, [this](const BlockRef& block) {
        return repository_.objects().ReadRange(block.pack.hash, block.pack_offset,
                                               block.stored_size);
      }};
  std::optional<uint64_t> followed_revision_ ABSL_GUARDED_BY(mutex_);
  // By a hash of report id and release.
  RecentMap<size_t, Contribution> contributions_ ABSL_GUARDED_BY(mutex_){65'536};
  RecentMap<std::string, TokenBucket> change_tokens_ ABSL_GUARDED_BY(mutex_){kMaxTracedReleases};
  // Arguments for the next TraceInheritance::PropagateReports.
  std::set<std::string> changed_releases_ ABSL_GUARDED_BY(mutex_);
  std::set<std::string> new_releases_ ABSL_GUARDED_BY(mutex_);
  bool is_state_changed_ ABSL_GUARDED_BY(mutex_) = false;
  MonotonicTime next_flush_time_ ABSL_GUARDED_BY(mutex_);
  MonotonicTime next_propagation_time_ ABSL_GUARDED_BY(mutex_);
  MonotonicTime next_expiry_time_ ABSL_GUARDED_BY(mutex_);
  MonotonicTime next_save_time_ ABSL_GUARDED_BY(mutex_);

  std::jthread thread_;  // Stops after the intake, and then stores what is pending.
  ReportIntake intake_{
      [this](const HttpRequest&, TraceReport report) { ConsumeReport(std::move(report)); }};
};

}  // namespace zenith
