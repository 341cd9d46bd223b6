#include "worker/prefetch/job_planner.h"

#include "trace/report_validation.h"
#include "trace/step_resolver.h"
#include "worker/prefetch/prefetch_activity.h"

namespace zenith {
namespace {

constexpr size_t kMaxDeferredAccesses = 256;
constexpr std::chrono::milliseconds kMaxDeferralTime{1500};
// A job that reads this many files in a row that no trace holds has left its traces.
constexpr int kMaxUntracedFiles = 16;
constexpr size_t kMaxUntracedSteps = 32;
// Absent names start no prediction, so this many share one wake-up of the pool.
constexpr size_t kAbsentNamesPerTask = 16;
constexpr size_t kMaxQueuedAccesses = 4096;
constexpr size_t kMaxStepsBeforeJob = 1024;
constexpr size_t kMinReportedSteps = 8;
// Each exact page costs a request, so a job spends at most about 0.3 s on them.
constexpr size_t kMaxExactPageCount = 4096;

}  // namespace

JobPlanner::JobPlanner(const PrefetchContext& context, const Options& options)
    : context_(context),
      options_(options),
      replay_(context, options.tree,
              options.is_profiled ? PrefetchTarget::kWorker : PrefetchTarget::kPageCache,
              pattern_) {
  if (options.should_record) recorder_.emplace();
}

std::shared_ptr<JobPlanner> JobPlanner::Create(const PrefetchContext& context, TraceSource& source,
                                               const Options& options) {
  std::shared_ptr<JobPlanner> planner(new JobPlanner(context, options));
  const std::weak_ptr<JobPlanner> weak = planner;
  planner->search_ = std::make_shared<TraceSearch>(source, options.tree.revision,
                                                   [weak](const ReleaseTracesPtr& traces) {
                                                     if (const auto self = weak.lock())
                                                       self->HandleSearchProgress(traces);
                                                   });
  const auto take_steps = [weak] {
    const auto self = weak.lock();
    if (self == nullptr) return TraceSet();
    const MutexLock lock(self->mutex_);
    return self->recorder_ ? self->recorder_->TakeNewSteps() : TraceSet();
  };
  const auto add_live_trace = [weak](const ReleaseTracesPtr& traces) {
    const auto self = weak.lock();
    if (self == nullptr || traces == nullptr) return;
    const MutexLock lock(self->mutex_);
    self->replay_.AddTraces(traces);
  };
  const auto stop_live_traces = [weak] {
    const auto self = weak.lock();
    if (self == nullptr) return;
    const MutexLock lock(self->mutex_);
    self->replay_.StopLiveTraces();
  };
  planner->live_ = std::make_shared<LiveExchange>(
      context, source, options.random_id,
      LiveExchange::Callbacks{take_steps, add_live_trace, stop_live_traces});
  const MutexLock lock(planner->mutex_);
  planner->heuristics_.emplace(HeuristicContext(context, weak));
  planner->replay_.SetRoomCallback([weak] {
    const auto self = weak.lock();
    if (self == nullptr) return;
    const MutexLock replay_lock(self->mutex_);
    self->replay_.Refill();
  });
  const auto on_hidden_accesses = [weak](const std::weak_ptr<const ReleaseTraces>& traces,
                                         const PrefetchDirectory& directory,
                                         std::span<const HiddenAccess> accesses) {
    if (const auto self = weak.lock())
      self->ObserveHiddenAccesses(traces.lock(), directory, accesses);
  };
  planner->replay_.SetHiddenReadCallback(on_hidden_accesses);
  planner->subtrees_.emplace(
      context, SubtreeLoader::Options{options.tree, planner->replay_.budget(), planner->pattern_,
                                      std::bind_front(on_hidden_accesses, ReleaseTracesPtr())});
  return planner;
}

void JobPlanner::ObserveHiddenAccesses(const ReleaseTracesPtr& traces,
                                       const PrefetchDirectory& directory,
                                       std::span<const HiddenAccess> accesses) {
  if (std::ranges::any_of(accesses, &HiddenAccess::is_lost)) {
    has_lost_accesses_ = true;
    return;
  }
  Profile steps;
  for (const auto& [name, file_size, trace_unit, is_lost] : accesses) {
    if (trace_unit != PrefetchStep::kNoTraceUnit) continue;
    if (name.empty()) {
      steps.push_back({.path = directory.path, .kind = StepKind::kListing});
    } else {
      steps.push_back({*JoinStepPath(directory.path, name), file_size, 0, file_size});
    }
  }
  last_access_time_ = GetMonotonicTime();
  const MutexLock lock(mutex_);
  if (!accesses.empty())
    subtrees_->ObserveHiddenAccesses(directory, accesses, /*is_own=*/traces == nullptr);
  if (traces != nullptr) replay_.ObserveHiddenReads(*traces, accesses, steps);
  RecordHiddenSteps(steps);
}

void JobPlanner::HandleSearchProgress(const ReleaseTracesPtr& traces) {
  const MutexLock lock(mutex_);
  if (traces != nullptr) {
    replay_.AddTraces(traces);
    for (ProfileStep& step : std::exchange(untraced_steps_, {})) {
      const bool is_known = traces->FindPath(step.path).has_value();
      if (!is_known) replay_.ObserveUntracedStep(step);
      if (!is_known || !ReplayStep(step)) untraced_steps_.push_back(std::move(step));
    }
  }
  if (traces != nullptr ? traces->is_profile : !search_->ShouldDeferHeuristics())
    PlanDeferredAccesses();
}

bool JobPlanner::IsRecording() const {
  return recorder_ && (is_running_job_ || recorder_->step_count() < kMaxStepsBeforeJob);
}

void JobPlanner::ObserveAccess(const Access& access) {
  const uint64_t fetch_cost_bytes =
      access.kind == Access::Kind::kRead
          ? context_.executor().ConfirmRead(*access.entry, access.offset, access.length)
          : 0;
  last_access_time_ = GetMonotonicTime();
  MutexLock lock(queue_mutex_);
  if (!pattern_->is_dense || queued_accesses_.size() >= kMaxQueuedAccesses) {
    lock.unlock();
    return HandleAccess(access, fetch_cost_bytes);
  }
  queued_accesses_.push_back({access, std::string(access.path), fetch_cost_bytes});
  if (is_queue_task_running_ || (!access.entry && queued_accesses_.size() < kAbsentNamesPerTask))
    return;
  is_queue_task_running_ =
      context_.TrySubmitTask([weak = weak_from_this(), activity = PrefetchActivity()] {
        if (const auto self = weak.lock()) self->HandleQueuedAccesses();
      });
}

void JobPlanner::HandleQueuedAccesses() {
  for (MutexLock lock(queue_mutex_); (is_queue_task_running_ = !queued_accesses_.empty());) {
    std::vector<DeferredAccess> accesses = std::exchange(queued_accesses_, {});
    lock.unlock();
    for (auto& [access, path, fetch_cost_bytes] : accesses) {
      access.path = path;
      HandleAccess(access, fetch_cost_bytes);
    }
    lock.lock();
  }
}

void JobPlanner::HandleAccess(const Access& access, uint64_t fetch_cost_bytes) {
  MutexLock lock(mutex_);
  if (fetch_cost_bytes > 0) replay_.RecordFetch(MakeStep(access), fetch_cost_bytes);
  if (access.kind == Access::Kind::kRead && !is_running_job_) {
    if (!first_read_) first_read_ = MakeStep(access);
    is_running_job_ = (access.entry->mode & 0111) != 0 || access.path != first_read_->path;
  }
  if (access.length == kTracePageBytes) ++exact_page_count_;
  if (IsRecording()) recorder_->RecordStep(MakeStep(access));
  const bool is_running_job = is_running_job_;
  lock.unlock();
  search_->ObserveAccess(access, is_running_job);
  lock.lock();
  if (!search_->ShouldDeferHeuristics()) {
    PlanDeferredAccesses();
    return PlanAccess(access);
  }
  if (deferred_accesses_.empty()) deferral_start_time_ = last_access_time();
  deferred_accesses_.push_back({access, std::string(access.path)});
  if (deferred_accesses_.size() == kMaxDeferredAccesses ||
      last_access_time() - deferral_start_time_ > kMaxDeferralTime) {
    PlanDeferredAccesses();
  }
}

void JobPlanner::PlanDeferredAccesses() {
  for (auto& [access, path, fetch_cost_bytes] : std::exchange(deferred_accesses_, {})) {
    access.path = path;
    PlanAccess(access);
  }
}

void JobPlanner::PlanAccess(const Access& access) {
  if (is_running_job_ && first_read_) {
    replay_.StartContent();
    ReplayStep(*std::exchange(first_read_, std::nullopt));
  }
  const bool is_read = access.kind == Access::Kind::kRead;
  bool is_traced = false;
  bool is_omitted = false;
  if (is_running_job_ || !is_read) {
    ProfileStep step = MakeStep(access);
    is_traced = ReplayStep(step);
    is_omitted = is_read && !is_traced && replay_.MayHaveOmitted(step);
    if (!is_traced && search_->IsLoading()) {
      // The traces of the release that the job has entered are still loading, so it no longer
      // counts as following the earlier ones.
      remaining_untraced_files_ = 0;
      untraced_steps_.push_back(std::move(step));
      if (untraced_steps_.size() > kMaxUntracedSteps) untraced_steps_.pop_front();
    }
  }
  if (is_read && is_traced) remaining_untraced_files_ = kMaxUntracedFiles;
  if (is_read && !is_traced && !is_omitted && access.offset == 0 && remaining_untraced_files_ > 0)
    --remaining_untraced_files_;
  if (is_running_job_ && recorder_) {
    using enum LiveExchange::Coverage;
    const bool is_followed = search_->IsLoadingBundle() ||
                             (remaining_untraced_files_ > 0 && replay_.FollowsLearnedTrace());
    const auto coverage = is_traced || is_omitted ? kTraced : kNone;
    live_->ObserveAccess(access, is_followed ? kFollowed : coverage, recorder_->step_count());
  }
  if (is_read && !options_.is_profiled && subtrees_->ObserveRead(access, is_traced)) return;
  const auto holds_path = std::bind_front(&JobReplay::IsTraced, &replay_);
  heuristics_->ObserveAccess(access, {is_traced, remaining_untraced_files_ > 0, holds_path});
}

bool JobPlanner::ReplayStep(const ProfileStep& step) {
  Profile inferred_steps;
  const bool is_traced = replay_.ObserveStep(step, inferred_steps);
  RecordHiddenSteps(inferred_steps);
  return is_traced;
}

void JobPlanner::RecordHiddenSteps(const Profile& steps) {
  for (const ProfileStep& step : steps) {
    if (options_.is_profiled || !IsRecording()) return;
    recorder_->RecordStep(step);
    is_exact_ = false;
  }
}

bool JobPlanner::NeedsExactPages(const Access& read) {
  // The traced pages of a file may lie in a start pack, and the others in packs that no proxy has.
  const auto extents =
      context_.catalogs().memory_reader().GetExtents(*read.entry, read.offset, read.length);
  const std::vector<BlockRef> blocks = ListBlocks(extents.value_or(std::vector<FileExtent>()));
  if (std::ranges::adjacent_find(blocks, std::not_equal_to(), &BlockRef::pack) == blocks.end())
    return false;
  const MutexLock lock(mutex_);
  return is_running_job_ && exact_page_count_ < kMaxExactPageCount &&
         replay_.IsSparselyTraced(MakeStep(read));
}

uint64_t JobPlanner::GetRecorderBytes() const {
  const MutexLock lock(mutex_);
  return recorder_ ? recorder_->EstimateMemoryBytes() : 0;
}

uint64_t JobPlanner::LimitHistory(uint64_t max_bytes) {
  const MutexLock lock(mutex_);
  if (heuristics_->GetHistoryBytes() > max_bytes) heuristics_->ClearHistory();
  return heuristics_->GetHistoryBytes();
}

std::optional<TraceReport> JobPlanner::TakeReport(bool is_final, bool is_truncated) {
  MutexLock lock(mutex_);
  std::optional<TraceReport> report;
  if (recorder_ && is_running_job_ &&
      (is_truncated || recorder_->step_count() >=
                           reported_step_count_ + reported_step_count_ / 32 + kMinReportedSteps)) {
    reported_step_count_ = recorder_->step_count();
    report = {options_.random_id, options_.tree.revision.root, recorder_->BuildSet()};
    report->set.traces.front().attributes.is_exact = is_exact_;
    report->set.traces.front().attributes.is_truncated |= is_truncated || has_lost_accesses_;
  }
  if (is_final || is_truncated) recorder_.reset();
  lock.unlock();
  if (report) RemovePrivateSteps(report->set);
  return report;
}

}  // namespace zenith
