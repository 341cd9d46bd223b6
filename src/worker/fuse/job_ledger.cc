#include "worker/fuse/job_ledger.h"

#include <absl/hash/hash.h>
#include <absl/strings/ascii.h>
#include <unistd.h>

#include "base/logging.h"
#include "worker/fuse/thread_inspection.h"

namespace zenith {
namespace {

constexpr size_t kMaxJobIdBytes = 64;

size_t ComputeSessionKey(uint32_t thread_id, uint32_t user_id, std::string_view cgroups) {
  return absl::HashOf(user_id, cgroups, getsid(static_cast<pid_t>(thread_id)));
}

}  // namespace

std::string FindJobIdInCgroups(std::string_view cgroups) {
  // Slurm, PBS and LSF.
  for (const std::string_view prefix : {"/job_", "/jobid/", "/job."}) {
    const size_t position = cgroups.find(prefix);
    if (position == std::string_view::npos) continue;
    const std::string_view rest = cgroups.substr(position + prefix.size(), kMaxJobIdBytes);
    const std::string_view digits = rest.substr(0, rest.find_first_not_of("0123456789"));
    if (!digits.empty()) return std::string(digits);
  }
  return "";
}

void JobLedger::RecordSchedulerJobId(uint32_t thread_id, uint32_t user_id,
                                     std::string_view job_id) {
  if (thread_id == 0 || job_id.empty()) return;
  const size_t key = ComputeSessionKey(thread_id, user_id, ReadProcessFile(thread_id, "cgroup"));
  const MutexLock lock(job_mutex_);
  scheduler_job_ids_.InsertOrAssign(key, std::string(job_id.substr(0, kMaxJobIdBytes)));
}

void JobLedger::AddSample(std::vector<SlowJobLog::Wait> waits, Duration interval) {
  for (SlowJobLog::Wait& wait : waits) {
    wait.job = IdentifyJob(wait.thread_id);
    if (wait.thread_id == 0) continue;
    const std::string cgroups = ReadProcessFile(wait.thread_id, "cgroup");
    const size_t key = ComputeSessionKey(wait.thread_id, wait.user_id, cgroups);
    const MutexLock lock(job_mutex_);
    const std::string* job_id = scheduler_job_ids_.Find(key);
    wait.scheduler_job_id = job_id != nullptr ? *job_id : FindJobIdInCgroups(cgroups);
  }
  MutexLock lock(job_mutex_);
  const std::vector<std::string> lines = slow_jobs_.AddSample(waits, interval, GetMonotonicTime());
  lock.unlock();
  for (const std::string& line : lines) LogInfo("{}", line);
}

bool JobLedger::NeedsSamples() {
  const MutexLock lock(job_mutex_);
  return !slow_jobs_.IsEmpty();
}

JobCounts JobLedger::TakeStarts(bool includes_waiting_jobs) {
  const MutexLock lock(job_mutex_);
  return slow_jobs_.TakeStarts(includes_waiting_jobs);
}

void JobLedger::RecordUse(std::string_view usage_key, int64_t unix_seconds) {
  const MutexLock lock(usage_mutex_);
  usage_.RecordUse(usage_key, {unix_seconds});
}

UsageTable::UseMap JobLedger::TakeUses(size_t max_count) {
  const MutexLock lock(usage_mutex_);
  return usage_.TakeUses(max_count);
}

}  // namespace zenith
