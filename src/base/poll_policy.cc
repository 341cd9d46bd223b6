#include "base/poll_policy.h"

#include <fcntl.h>

#include <algorithm>
#include <array>

#include "base/file_descriptor.h"
#include "base/text.h"
#include "base/thread_pool.h"

namespace zenith {
namespace {

constexpr Duration kSampleInterval = std::chrono::milliseconds(1);
// A sample with no idle core adds this much to the score, and any other subtracts 1. Polling needs
// a score of 0, so it stays off on a machine that is full more than a third of the time.
constexpr int kBusySampleScore = 2;
constexpr int kMaxBusyScore = 32;
// Beyond this many misses in a row, each one doubles the number of polls that are skipped.
constexpr int kToleratedMissCount = 3;
constexpr int kMaxSkipCountLog2 = 6;
constexpr int kMaxThreadsOfLoneJob = 16;

}  // namespace

Duration PollPolicy::GetPollTime(MonotonicTime now) {
  if (max_poll_time_ == Duration::zero()) return Duration::zero();
  if (skip_count_ > 0) {
    --skip_count_;
    return Duration::zero();
  }
  if (now >= next_sample_time_) {
    next_sample_time_ = now + kSampleInterval;
    busy_score_ =
        std::clamp(busy_score_ + (has_idle_core_() ? -1 : kBusySampleScore), 0, kMaxBusyScore);
  }
  return busy_score_ == 0 ? max_poll_time_ : Duration::zero();
}

void PollPolicy::RecordPoll(bool has_found_request) {
  miss_count_ =
      has_found_request ? 0 : std::min(miss_count_ + 1, kToleratedMissCount + kMaxSkipCountLog2);
  if (miss_count_ > kToleratedMissCount) skip_count_ = 1 << (miss_count_ - kToleratedMissCount);
}

void PollPolicy::PollUntil(absl::FunctionRef<bool()> is_ready) {
  const MonotonicTime start_time = GetMonotonicTime();
  const Duration poll_time = GetPollTime(start_time);
  if (poll_time == Duration::zero()) return;
  bool has_succeeded = is_ready();
  while (!has_succeeded && GetMonotonicTime() - start_time < poll_time) has_succeeded = is_ready();
  RecordPoll(has_succeeded);
}

bool HasIdleCore(uint64_t ignored_thread_count) {
  static const bool kHasSeveralCores = GetCoreCount() > 1;
  static const auto kMachineCoreCount = static_cast<uint64_t>(sysconf(_SC_NPROCESSORS_ONLN));
  static const FileDescriptor kLoadFile(open("/proc/loadavg", O_RDONLY | O_CLOEXEC));
  std::array<char, 128> text{};
  if (!kHasSeveralCores || pread(kLoadFile.get(), text.data(), text.size() - 1, 0) <= 0)
    return false;
  // "0.20 0.18 0.12 3/800 11206" has 3 runnable threads, including the caller.
  std::string_view runnable(text.data());
  runnable = runnable.substr(0, runnable.find('/'));
  return ParseUint64(runnable.substr(runnable.rfind(' ') + 1)).value_or(UINT64_MAX) <=
         kMachineCoreCount + ignored_thread_count;
}

bool IsMachineFull() {
  static const int64_t kIgnoredThreadCount = kMaxThreadsOfLoneJob - sysconf(_SC_NPROCESSORS_ONLN);
  return !HasIdleCore(std::max<int64_t>(kIgnoredThreadCount, 0));
}

}  // namespace zenith
