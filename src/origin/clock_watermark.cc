#include "origin/clock_watermark.h"

#include <algorithm>

#include "base/clock.h"

namespace zenith {
namespace {

int64_t GetMonotonicSeconds() {
  return std::chrono::floor<std::chrono::seconds>(GetMonotonicTime().time_since_epoch()).count();
}

}  // namespace

ClockWatermark::ClockWatermark(int64_t unix_seconds)
    : offset_seconds_(std::max(unix_seconds, GetUnixSeconds()) - GetMonotonicSeconds()) {}

int64_t ClockWatermark::UpdateUnixSeconds() {
  const MutexLock lock(mutex_);
  const int64_t monotonic_seconds = GetMonotonicSeconds();
  offset_seconds_ = std::max(offset_seconds_, GetUnixSeconds() - monotonic_seconds);
  return monotonic_seconds + offset_seconds_;
}

void ClockWatermark::ResetReadings() {
  const MutexLock lock(mutex_);
  offset_seconds_ = GetUnixSeconds() - GetMonotonicSeconds();
}

}  // namespace zenith
