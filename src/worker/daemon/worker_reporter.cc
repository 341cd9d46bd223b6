#include "worker/daemon/worker_reporter.h"

#include "base/signing.h"
#include "worker/daemon/unsent_uses.h"

namespace zenith {
namespace {

constexpr std::chrono::seconds kReportTimeout{10};
constexpr std::chrono::milliseconds kTimeoutBeforeSave{500};
constexpr std::chrono::milliseconds kTimeoutAfterSave{1'500};

}  // namespace

WorkerReporter::WorkerReporter(MountContext* context,
                               std::function<void(WorkerReport&)> describe_mount)
    : context_(*context),
      fetcher_(context->client().GetReportFetcher()),
      describe_mount_(std::move(describe_mount)),
      worker_id_(Hash::FromBytes(GenerateRandomBytes(Hash::kSize)).GetPrefix()) {}

std::optional<Duration> WorkerReporter::GetInterval() const {
  const uint64_t interval_ms = fetcher_ != nullptr ? fetcher_->sources().GetReportIntervalMs() : 0;
  if (interval_ms == 0) return std::nullopt;
  return std::chrono::milliseconds(std::clamp<uint64_t>(interval_ms, 300, 3'600'000));
}

void WorkerReporter::SendReportIfDue() {
  const std::optional<Duration> interval = GetInterval();
  if (!interval) return;
  const MonotonicTime now = GetMonotonicTime();
  MutexLock lock(mutex_);
  // The mounts of a storm spread their reports over the interval.
  if (!due_time_) {
    due_time_ = now + Duration(worker_id_ % interval->count());
    disk_thread_.TrySubmit([this] { LoadUnsentUses(); });
  }
  if (now < *due_time_ || active_report_count_ > 0) return;
  due_time_ = now + *interval;
  lock.unlock();
  SendReport();
}

void WorkerReporter::LoadUnsentUses() {
  const auto [file_system, directory] = context_.client().GetReportDirectory();
  if (file_system == nullptr) return;
  for (const UsageTable::UseMap& uses : TakeUnsentUses(*file_system, directory)) {
    for (const auto& [key, use] : uses) context_.jobs().RecordUse(key, use.unix_seconds);
  }
}

void WorkerReporter::SendFinalReport() {
  if (!GetInterval()) return;
  MutexLock lock(mutex_);
  is_final_ = true;
  UsageTable unsent = active_uses_;
  lock.unlock();
  for (const auto& [key, use] : context_.jobs().TakeUses(SIZE_MAX)) {
    unsent.RecordUse(key, use);
    context_.jobs().RecordUse(key, use.unix_seconds);
  }
  SendReport();
  // A prompt answer avoids a write to the cache disk, which may hang. The uses of a report that has
  // failed are in the ledger again.
  const bool is_answered = WaitForAnswers(kTimeoutBeforeSave);
  if (is_answered && context_.jobs().TakeUses(1).empty()) return;
  // The supervisor may kill the daemon before the second wait ends, so the uses are saved first.
  const auto [file_system, directory] = context_.client().GetReportDirectory();
  StatusOr<std::string> path = NotFoundError("the mount has no unsent uses");
  if (file_system != nullptr && !unsent.uses().empty())
    path = SaveUnsentUses(*file_system, directory, worker_id_, unsent.uses());
  if (!is_answered && WaitForAnswers(kTimeoutAfterSave) && path.ok() &&
      context_.jobs().TakeUses(1).empty())
    file_system->RemoveFile(*path).IgnoreError();
}

bool WorkerReporter::WaitForAnswers(Duration timeout) {
  MutexLock lock(mutex_);
  return report_finished_.wait_for(lock, timeout, [this] {
    mutex_.AssumeHeld();
    return active_report_count_ == 0;
  });
}

void WorkerReporter::SendReport() {
  WorkerReport report{.worker_id = worker_id_, .uses = context_.jobs().TakeUses(kMaxUsesPerReport)};
  describe_mount_(report);
  MutexLock lock(mutex_);
  ++active_report_count_;
  for (const auto& [key, use] : report.uses) active_uses_.RecordUse(key, use);
  report.is_final = is_final_;
  const JobCounts totals{context_.client().GetIoErrorCount(),
                         fetcher_->GetStatistics().failed_request_count};
  report.counts = context_.jobs().TakeStarts(is_final_);
  report.counts.io_error_count = totals.io_error_count - taken_totals_.io_error_count;
  report.counts.failed_request_count =
      totals.failed_request_count - taken_totals_.failed_request_count;
  report.counts += std::exchange(unsent_counts_, {});
  taken_totals_ = totals;
  lock.unlock();
  HttpClientRequest request{.method = "POST",
                            .url = std::string(kWorkerReportUrlPath),
                            .body = EncodeWorkerReport(report, GetUnixSeconds()),
                            .max_response_bytes = kKiB,
                            .total_timeout = kReportTimeout};
  fetcher_->SendRequest(std::move(request),
                        [this, report](const StatusOr<HttpClientResponse>& response) {
                          FinishReport(report, response.ok() && response->status == 202);
                        });
}

void WorkerReporter::FinishReport(const WorkerReport& report, bool is_accepted) {
  if (!is_accepted) {
    for (const auto& [key, use] : report.uses) context_.jobs().RecordUse(key, use.unix_seconds);
  }
  const bool has_backlog = is_accepted && report.uses.size() == kMaxUsesPerReport;
  if (has_backlog && report.is_final) SendReport();
  const MutexLock lock(mutex_);
  if (has_backlog) due_time_ = GetMonotonicTime();
  if (!is_accepted) unsent_counts_ += report.counts;
  if (--active_report_count_ == 0) active_uses_.TakeUses(SIZE_MAX);
  report_finished_.notify_all();
}

}  // namespace zenith
