#include "worker/revision/refresh_limiter.h"

#include <algorithm>

namespace zenith {
namespace {

constexpr std::chrono::milliseconds kMinRefreshInterval{100};
constexpr std::chrono::seconds kAbsentNameInterval{3};
// Together with its polls, a mount then stays below one request per second.
constexpr std::chrono::milliseconds kThrottleDelay{1200};
constexpr int kAbsentNameBurst = 3;

}  // namespace

Status RefreshLimiter::Refresh(const std::function<bool()>& is_name_absent, ThrottlePolicy policy) {
  const MonotonicTime call_time = GetMonotonicTime();
  if (const auto result = TryRefresh(is_name_absent, call_time, is_name_absent())) return *result;
  if (policy == ThrottlePolicy::kWait) {
    std::this_thread::sleep_for(kThrottleDelay);
    TryRefresh(is_name_absent, call_time, /*needs_budget=*/false);
  }
  const MutexLock lock(mutex_);
  return last_result_;
}

std::optional<Status> RefreshLimiter::TryRefresh(const std::function<bool()>& is_name_absent,
                                                 MonotonicTime call_time, bool needs_budget) {
  const MutexLock lock(mutex_);
  if (last_start_time_ > call_time) return last_result_;
  const bool has_budget =
      budget_refill_time_ <= call_time + (kAbsentNameBurst - 1) * kAbsentNameInterval;
  if (needs_budget && !has_budget) return std::nullopt;
  std::this_thread::sleep_until(last_start_time_ + kMinRefreshInterval);
  last_start_time_ = GetMonotonicTime();
  last_result_ = refresh_();
  // Charge the budget only if the name is still absent, whether the refresh or the poller would
  // have found it.
  if (is_name_absent()) {
    budget_refill_time_ = std::clamp(budget_refill_time_ + kAbsentNameInterval,
                                     last_start_time_ + kAbsentNameInterval,
                                     last_start_time_ + kAbsentNameBurst * kAbsentNameInterval);
  }
  return last_result_;
}

}  // namespace zenith
