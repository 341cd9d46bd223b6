#include "worker/revision/refresh_limiter.h"

#include <algorithm>

namespace zenith {
namespace {

constexpr std::chrono::milliseconds kMinRefreshInterval{100};
constexpr std::chrono::seconds kAbsentNameInterval{3};
constexpr int kAbsentNameBurst = 3;

}  // namespace

Status RefreshLimiter::Refresh(bool is_name_absent) {
  const MonotonicTime call_time = GetMonotonicTime();
  const MutexLock lock(mutex_);
  const bool has_budget =
      budget_refill_time_ <= call_time + (kAbsentNameBurst - 1) * kAbsentNameInterval;
  if (last_start_time_ > call_time || (is_name_absent && !has_budget)) return last_result_;
  std::this_thread::sleep_until(last_start_time_ + kMinRefreshInterval);
  last_start_time_ = GetMonotonicTime();
  const StatusOr<bool> has_changed = refresh_(is_name_absent);
  if (is_name_absent && !has_changed.value_or(false)) {
    budget_refill_time_ = std::max(budget_refill_time_, last_start_time_) + kAbsentNameInterval;
  }
  return last_result_ = has_changed.status();
}

}  // namespace zenith
