#include "worker/prefetch/prefetch_planner.h"

#include "base/logging.h"
#include "base/metrics.h"
#include "http/protocol.h"
#include "worker/content/memory_budget.h"
#include "worker/prefetch/job_identity.h"

namespace zenith {
namespace {

constexpr std::chrono::seconds kThreadIdentityLifetime{1};
constexpr std::chrono::milliseconds kMaintenanceInterval{500};
// Times without an access, after which a job is reported, and after which it counts as ended.
constexpr std::chrono::seconds kReportDelay{1};
constexpr std::chrono::seconds kJobTimeout{15};
constexpr std::chrono::seconds kFlushTimeout{1};
constexpr size_t kMaxJobCount = 1024;
constexpr size_t kMaxUnansweredReports = 16;

}  // namespace

PrefetchPlanner::PrefetchPlanner(const PrefetchContext& context, bool should_report,
                                 AccessObserver* recorder)
    : context_(context), should_report_(should_report), recorder_(recorder) {}

void PrefetchPlanner::ObserveAccess(const Access& access) {
  if (recorder_ != nullptr) recorder_->ObserveAccess(access);
  GetJob(access)->ObserveAccess(access);
}

bool PrefetchPlanner::NeedsExactPages(const Access& read) {
  return recorder_ != nullptr ? recorder_->NeedsExactPages(read)
                              : GetJob(read)->NeedsExactPages(read);
}

PrefetchPlanner::Requester PrefetchPlanner::IdentifyRequester(const Access& access) {
  const MonotonicTime now = GetMonotonicTime();
  MutexLock lock(mutex_);
  const Requester* known = threads_.Find(access.thread_id);
  Requester requester = known != nullptr ? *known : Requester();
  if (now >= requester.expiry_time) {
    lock.unlock();
    const JobId job = IdentifyJob(access.thread_id);
    const bool is_transaction = IsTransactionThread(access.thread_id);
    lock.lock();
    if (known == nullptr || job != requester.job) {
      const MountedTree* tree = trees_by_job_.Find(job);
      requester = {job, tree != nullptr ? *tree : access.tree};
    }
    requester.is_transaction = is_transaction;
    requester.expiry_time = now + kThreadIdentityLifetime;
  }
  if (access.kind == Access::Kind::kLookup || access.kind == Access::Kind::kListing) {
    requester.tree = access.tree;
    trees_by_job_.InsertOrAssign(requester.job, access.tree);
  }
  threads_.InsertOrAssign(access.thread_id, requester);
  return requester;
}

std::shared_ptr<JobPlanner> PrefetchPlanner::GetJob(const Access& access) {
  const Requester requester = IdentifyRequester(access);
  const JobId job =
      absl::HashOf(requester.job, requester.tree.revision.number, requester.is_transaction);
  MutexLock lock(mutex_);
  if (const auto found = jobs_.find(job); found != jobs_.end()) return found->second;
  if (jobs_.size() == kMaxJobCount) {
    jobs_.erase(std::ranges::min_element(
        jobs_, {}, [](const auto& item) { return item.second->last_access_time(); }));
  }

  auto planner = JobPlanner::Create(context_, source_,
                                    {.tree = requester.tree,
                                     .random_id = random_(),
                                     .should_record = should_report_ && !requester.is_transaction,
                                     .is_profiled = recorder_ != nullptr});
  jobs_.emplace(job, planner);
  const bool is_scheduled = std::exchange(is_maintenance_scheduled_, true);
  lock.unlock();
  if (!is_scheduled) ScheduleMaintenance();
  return planner;
}

void PrefetchPlanner::ScheduleMaintenance() {
  context_.fetcher().Schedule(kMaintenanceInterval, [this] {
    MutexLock lock(mutex_);
    is_maintenance_scheduled_ = !jobs_.empty();
    if (!is_maintenance_scheduled_) return context_.executor().site().Reset();
    lock.unlock();
    context_.TrySubmitTask([this] { MaintainJobs(false); });
    ScheduleMaintenance();
  });
}

void PrefetchPlanner::MaintainJobs(bool is_final) {
  const MutexLock maintenance_lock(maintenance_mutex_);
  MutexLock lock(mutex_);
  const auto jobs = jobs_;
  lock.unlock();
  uint64_t recorder_bytes = 0;
  const uint64_t max_history_bytes = GetShareBytes(kHistoryMemory);
  uint64_t history_bytes = 0;
  for (const auto& [job, planner] : jobs) {
    history_bytes +=
        planner->LimitHistory(max_history_bytes - std::min(history_bytes, max_history_bytes));
    const uint64_t own_bytes = planner->GetRecorderBytes();
    const Duration idle_time = GetMonotonicTime() - planner->last_access_time();
    const bool has_ended = is_final || idle_time > kJobTimeout;
    const bool is_over_limit = recorder_bytes + own_bytes > GetShareBytes(kRecorderMemory);
    if (!is_over_limit) recorder_bytes += own_bytes;
    // In a stalled storm all jobs are idle at once, and their reports would prolong the stall.
    const bool is_report_due =
        idle_time > kReportDelay && !context_.fetcher().AreProxiesSaturated();
    if (has_ended || is_over_limit || is_report_due) {
      if (const auto report = planner->TakeReport(has_ended, is_over_limit && !has_ended))
        SendReport(*report);
    }
    if (!has_ended) continue;
    const MutexLock erase_lock(mutex_);
    jobs_.erase(job);
  }
  static Gauge& history_gauge =
      GetGauge("zenith_client_history_bytes", "Memory for the reads that heuristics remember.");
  history_gauge.Set(static_cast<double>(history_bytes));
  context_.executor().Resume();  // Drops the batches of the jobs that have ended.
}

void PrefetchPlanner::SendReport(const TraceReport& report) {
  static Counter& report_count =
      GetCounter("zenith_client_trace_reports_total", "Traces that a server accepted.");
  if (report.set.traces.front().attributes.is_truncated) {
    LogWarning("a job exceeds the limits for recording; its trace has only {} steps",
               report.set.CountSteps());
  }
  std::string bytes = EncodeTraceReport(report);
  MutexLock lock(mutex_);
  if (unanswered_report_count_ == kMaxUnansweredReports) return;
  ++unanswered_report_count_;
  lock.unlock();
  context_.fetcher().SendRequest(
      {.method = "POST", .url = std::string(kTracesUrlPath), .body = std::move(bytes)},
      [this](const StatusOr<HttpClientResponse>& response) {
        const Status status = response.ok() ? response->ToStatus() : response.status();
        if (status.ok()) report_count.Increment();
        LogDebug("reported a trace: {}", status);
        const MutexLock response_lock(mutex_);
        --unanswered_report_count_;
        report_answered_.notify_all();
      });
}

void PrefetchPlanner::FlushReports() {
  MaintainJobs(true);
  MutexLock lock(mutex_);
  report_answered_.wait_for(lock, kFlushTimeout, [this] {
    mutex_.AssumeHeld();
    return unanswered_report_count_ == 0;
  });
}

}  // namespace zenith
