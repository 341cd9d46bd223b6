#include "worker/fuse/slow_job_log.h"

#include <fmt/format.h>

#include "base/metrics.h"
#include "base/text.h"

namespace zenith {
namespace {

// The client has registered the counter `name` with its help text.
double GetCounterValue(const char* name) { return GetCounter(name, "").Value(); }

}  // namespace

TransferTotals TransferTotals::Read() {
  return {GetCounterValue("zenith_fetch_bytes_total"),
          GetCounterValue("zenith_client_prefetched_bytes_total"),
          GetCounterValue("zenith_fetch_proxy_misses_total"),
          GetCounterValue("zenith_fetch_failed_requests_total")};
}

std::string TransferTotals::DescribeIncrease() const {
  const TransferTotals last = Read();
  return fmt::format(
      "meanwhile the mount fetched {:.1f} MB and prefetched {:.1f} MB, with {:.0f} proxy misses "
      "and {:.0f} failed requests",
      (last.fetched_bytes - fetched_bytes) / 1e6, (last.prefetched_bytes - prefetched_bytes) / 1e6,
      last.proxy_miss_count - proxy_miss_count, last.failure_count - failure_count);
}

std::string SlowJobLog::DescribeJob(const Job& job) {
  std::vector<std::string> causes;
  for (size_t index = 0; index < kCauseNames.size(); ++index) {
    if (const double seconds = ToSeconds(job.times_by_cause.at(index)); seconds > 0)
      causes.push_back(fmt::format("{:.1f} s for {}", seconds, kCauseNames[index]));
  }
  const Wait& longest = job.longest_wait;
  const std::string& job_id = longest.scheduler_job_id;
  return fmt::format("slow job of user {}: waited {}; longest: {:.1f} s for {} in thread {}; {}{}",
                     longest.user_id, fmt::join(causes, ", "), ToSeconds(longest.age),
                     Quote(longest.path), longest.thread_id, job.first_transfers.DescribeIncrease(),
                     job_id.empty() ? "" : "; job ID " + Quote(job_id));
}

void SlowJobLog::CountStart(JobId id, const Job& job) {
  if (started_jobs_.Insert(id)) starts_.AddStart(job.wait_time);
}

JobCounts SlowJobLog::TakeStarts(bool includes_waiting_jobs) {
  for (const auto& [id, job] : jobs_) {
    if (includes_waiting_jobs) CountStart(id, job);
  }
  return std::exchange(starts_, {});
}

std::vector<std::string> SlowJobLog::AddSample(std::span<const Wait> waits, Duration interval,
                                               MonotonicTime now) {
  absl::flat_hash_map<JobId, const Wait*> oldest_waits;
  for (const Wait& wait : waits) {
    const Wait*& oldest = oldest_waits[wait.job];
    if (oldest == nullptr || wait.age > oldest->age) oldest = &wait;
  }
  static Counter& wait_seconds = GetCounter("zenith_mount_job_wait_seconds_total",
                                            "Time that jobs have waited, from samples.");
  wait_seconds.Increment(ToSeconds(interval) * static_cast<double>(oldest_waits.size()));
  for (const auto& [id, wait] : oldest_waits) {
    if (!jobs_.contains(id) && jobs_.size() == kMaxJobCount) continue;
    const auto [found, is_new] = jobs_.try_emplace(id);
    Job& job = found->second;
    if (is_new) job.first_transfers = TransferTotals::Read();
    if (wait->age >= job.longest_wait.age) job.longest_wait = *wait;
    job.times_by_cause.at(static_cast<size_t>(wait->cause)) += interval;
    job.wait_time += interval;
    job.last_wait_time = now;
  }
  std::vector<std::string> lines;
  const auto is_idle = [now](const auto& item) {
    return now - item.second.last_wait_time >= kIdleTime;
  };
  for (auto& item : jobs_) {
    Job& job = item.second;
    if (is_idle(item) || job.wait_time >= kMaxWaitTime) CountStart(item.first, job);
    if (job.wait_time >= (is_idle(item) ? kMinWaitTime : kMaxWaitTime) &&
        !std::exchange(job.is_logged, true)) {
      lines.push_back(DescribeJob(job));
    }
  }
  absl::erase_if(jobs_, is_idle);
  return lines;
}

}  // namespace zenith
