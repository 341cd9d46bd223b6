#include "worker/prefetch/job_planner.h"

#include "trace/report_validation.h"

namespace zenith {
namespace {

constexpr size_t kMaxDeferredAccesses = 256;
constexpr std::chrono::milliseconds kMaxDeferralTime{1500};
// A job that reads this many files in a row that no trace holds has left its traces.
constexpr int kMaxUntracedFiles = 16;
// Lookups precede a job's first read by several round trips, in which its traces can load.
constexpr size_t kMaxReleasesBeforeJob = 2;
constexpr size_t kMaxReleases = 512;
constexpr size_t kMaxStepsBeforeJob = 1024;
constexpr size_t kMinReportedSteps = 8;
// Each exact page costs a request, so a job spends at most about 0.3 s on them.
constexpr size_t kMaxExactPageCount = 4096;

}  // namespace

JobPlanner::JobPlanner(const PrefetchContext& context, TraceSource& source, const Options& options)
    : context_(context),
      source_(source),
      options_(options),
      replay_(context, options.tree,
              options.is_profiled ? PrefetchTarget::kWorker : PrefetchTarget::kPageCache) {
  if (options.should_record) recorder_.emplace();
}

void JobPlanner::Start() {
  {
    const MutexLock lock(mutex_);
    heuristics_.emplace(HeuristicContext{context_, weak_from_this()});
    replay_.SetRoomCallback([weak = weak_from_this()] {
      const auto self = weak.lock();
      if (self == nullptr) return;
      const MutexLock replay_lock(self->mutex_);
      self->replay_.Refill();
    });
  }
  source_.LoadIndex([weak = weak_from_this()](const BundleMapPtr& bundles) {
    const auto self = weak.lock();
    if (self == nullptr) return;
    Tasks tasks;
    MutexLock lock(self->mutex_);
    self->bundles_ = bundles;
    for (auto& [access, path] : self->deferred_accesses_) {
      access.path = path;
      self->SearchTraces(access, tasks);
    }
    if (--self->load_count_ == 0) self->PlanDeferredAccesses();
    lock.unlock();
    for (const auto& task : tasks) task();
  });
}

TraceSource::LoadCallback JobPlanner::BeginLoad() {
  if (load_count_++ == 0) deferral_start_time_ = GetMonotonicTime();
  return [weak = weak_from_this()](const ReleaseTracesPtr& traces) {
    const auto self = weak.lock();
    if (self == nullptr) return;
    const MutexLock lock(self->mutex_);
    if (traces != nullptr) self->replay_.AddTraces(traces);
    if (--self->load_count_ == 0 || (traces != nullptr && traces->is_profile)) {
      self->PlanDeferredAccesses();
    }
  };
}

void JobPlanner::SearchTraces(const Access& access, Tasks& tasks) {
  const bool is_read = is_running_job_ && access.kind == Access::Kind::kRead;
  const bool may_load_bundle =
      bundles_ != nullptr && !bundles_->empty() &&
      loaded_releases_.size() < (is_read ? kMaxReleases : kMaxReleasesBeforeJob);
  if (!is_read && !may_load_bundle) return;
  for (std::string directory(access.path); !directory.empty();) {
    const size_t slash = directory.rfind('/');
    directory.resize(slash == std::string::npos ? 0 : slash);
    if (is_read && searched_directories_.Insert(absl::HashOf(directory))) {
      tasks.emplace_back(
          [&source = source_, root = options_.tree.revision.root, directory,
           callback = BeginLoad()] { source.LoadProfiles(root, directory, callback); });
    }
    if (!may_load_bundle) continue;
    if (const auto found = bundles_->find(directory);
        found != bundles_->end() && loaded_releases_.insert(directory).second) {
      tasks.emplace_back(
          [&source = source_, directory, bundle = found->second, callback = BeginLoad()] {
            source.LoadBundle(directory, bundle, callback);
          });
    }
  }
}

bool JobPlanner::IsRecording() const {
  return recorder_ &&
         recorder_->step_count() < (is_running_job_ ? kMaxRecordedSteps : kMaxStepsBeforeJob);
}

void JobPlanner::ObserveAccess(const Access& access) {
  if (access.kind == Access::Kind::kRead) {
    context_.executor.ConfirmRead(*access.entry, access.offset, access.length);
  }
  Tasks tasks;
  MutexLock lock(mutex_);
  last_access_time_ = GetMonotonicTime();
  if (access.kind == Access::Kind::kRead && !is_running_job_) {
    if (!first_read_) first_read_ = MakeStep(access);
    is_running_job_ = (access.entry->mode & 0111) != 0 || access.path != first_read_->path;
  }
  if (access.length == kTracePageBytes) ++exact_page_count_;
  if (IsRecording()) recorder_->RecordStep(MakeStep(access));
  SearchTraces(access, tasks);
  if (load_count_ == 0) return PlanAccess(access);
  deferred_accesses_.push_back({access, std::string(access.path)});
  if (deferred_accesses_.size() == kMaxDeferredAccesses ||
      last_access_time() - deferral_start_time_ > kMaxDeferralTime) {
    PlanDeferredAccesses();
  }
  lock.unlock();
  for (const auto& task : tasks) task();
}

void JobPlanner::PlanDeferredAccesses() {
  for (auto& [access, path] : std::exchange(deferred_accesses_, {})) {
    access.path = path;
    PlanAccess(access);
  }
}

void JobPlanner::PlanAccess(const Access& access) {
  Profile inferred_steps;
  if (is_running_job_ && first_read_) {
    replay_.StartContent();
    replay_.ObserveStep(*std::exchange(first_read_, std::nullopt), inferred_steps);
  }
  const bool is_read = access.kind == Access::Kind::kRead;
  const bool is_predicted =
      (is_running_job_ || !is_read) && replay_.ObserveStep(MakeStep(access), inferred_steps);
  if (is_predicted && is_read) remaining_untraced_files_ = kMaxUntracedFiles;
  if (!is_predicted && is_read && access.offset == 0 && remaining_untraced_files_ > 0)
    --remaining_untraced_files_;
  // Another thread of the job can get here before Start has run.
  if (!is_predicted && heuristics_)
    heuristics_->ObserveAccess(access, remaining_untraced_files_ > 0);
  for (const ProfileStep& step : inferred_steps) {
    if (options_.is_profiled || !IsRecording()) continue;
    recorder_->RecordStep(step);
    is_exact_ = false;
  }
}

bool JobPlanner::NeedsExactPages(const Access& read) {
  const MutexLock lock(mutex_);
  if (!is_running_job_ || exact_page_count_ >= kMaxExactPageCount) return false;
  // The traced pages of a file may lie in a start pack, and the others in packs that no proxy has.
  const auto extents =
      context_.catalogs.memory_reader().GetExtents(*read.entry, read.offset, read.length);
  const std::vector<BlockRef> blocks = ListBlocks(extents.value_or(std::vector<FileExtent>()));
  return std::ranges::adjacent_find(blocks, std::not_equal_to(), &BlockRef::pack) != blocks.end() &&
         replay_.IsSparselyTraced(MakeStep(read));
}

uint64_t JobPlanner::GetRecorderBytes() const {
  const MutexLock lock(mutex_);
  return recorder_ ? recorder_->memory_bytes() : 0;
}

std::optional<TraceReport> JobPlanner::TakeReport(bool is_final) {
  MutexLock lock(mutex_);
  std::optional<TraceReport> report;
  if (recorder_ && is_running_job_ &&
      recorder_->step_count() >=
          reported_step_count_ + reported_step_count_ / 32 + kMinReportedSteps) {
    reported_step_count_ = recorder_->step_count();
    report = {options_.random_id,
              options_.tree.revision.root,
              {recorder_->BuildSteps(), {.is_exact = is_exact_}}};
  }
  if (is_final) recorder_.reset();
  lock.unlock();
  if (report) RemovePrivateSteps(report->trace.steps);
  return report;
}

}  // namespace zenith
