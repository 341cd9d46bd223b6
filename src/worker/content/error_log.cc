#include "worker/content/error_log.h"

#include <algorithm>
#include <bit>

#include "base/logging.h"

namespace zenith {
namespace {

constexpr size_t kMaxRecentErrors = 32;

}  // namespace

uint64_t ErrorLog::Add(const std::string& message, std::optional<uint32_t> user_id) {
  const MutexLock lock(mutex_);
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
  if (std::has_single_bit(Add(message, {})) && warning_throttle_.ShouldLog())
    LogWarning("{}", message);
}

void ErrorLog::AddError(const std::string& message, std::optional<uint32_t> user_id) {
  Add(message, user_id);
  LogError("{}", message);
}

std::vector<RecentError> ErrorLog::GetRecentErrors() const {
  const MutexLock lock(mutex_);
  return {errors_.begin(), errors_.end()};
}

}  // namespace zenith
