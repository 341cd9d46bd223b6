#include "worker/content/error_log.h"

#include <algorithm>
#include <bit>

#include "base/logging.h"

namespace zenith {
namespace {

constexpr size_t kMaxRecentErrors = 32;
constexpr std::chrono::milliseconds kWarningInterval{500};
constexpr int kWarningBurst = 20;

}  // namespace

uint64_t ErrorLog::Add(const std::string& message, std::optional<uint32_t> user_id) {
  const std::lock_guard lock(mutex_);
  uint64_t count = 1;
  const auto is_same = [&](const RecentError& error) {
    return error.message == message && error.user_id == user_id;
  };
  if (const auto found = std::ranges::find_if(errors_, is_same); found != errors_.end()) {
    count += found->count;
    errors_.erase(found);
  }
  errors_.push_back({GetUnixSeconds(), message, count, user_id});
  if (errors_.size() > kMaxRecentErrors) errors_.pop_front();
  return count;
}

void ErrorLog::AddWarning(const std::string& message) {
  if (!std::has_single_bit(Add(message, {}))) return;
  {
    const std::lock_guard lock(mutex_);
    const MonotonicTime now = GetMonotonicTime();
    if (next_warning_time_ > now + kWarningBurst * kWarningInterval) return;
    next_warning_time_ = std::max(next_warning_time_, now) + kWarningInterval;
  }
  LogWarning("{}", message);
}

void ErrorLog::AddError(const std::string& message, std::optional<uint32_t> user_id) {
  Add(message, user_id);
  LogError("{}", message);
}

std::vector<RecentError> ErrorLog::GetRecentErrors() const {
  const std::lock_guard lock(mutex_);
  return {errors_.begin(), errors_.end()};
}

}  // namespace zenith
