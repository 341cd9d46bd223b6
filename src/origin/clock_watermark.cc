#include "origin/clock_watermark.h"

#include <algorithm>

#include "base/clock.h"
#include "origin/tuning.h"

namespace zenith {
namespace {

int64_t GetMonotonicSeconds() {
  return std::chrono::floor<std::chrono::seconds>(GetMonotonicTime().time_since_epoch()).count();
}

}  // namespace

ClockWatermark::ClockWatermark(const Repository& repository, int64_t unix_seconds)
    : file_system_(repository.file_system()),
      path_(repository.state_directory() + "/clock-watermark"),
      stored_unix_seconds_(static_cast<int64_t>(
          ParseUint64(ReadFile(file_system_, path_, kKiB).value_or("")).value_or(0))),
      offset_seconds_(std::max({unix_seconds, stored_unix_seconds_, GetUnixSeconds()}) -
                      GetMonotonicSeconds()) {}

int64_t ClockWatermark::UpdateUnixSeconds() {
  const MutexLock lock(mutex_);
  const int64_t monotonic_seconds = GetMonotonicSeconds();
  const int64_t now = GetUnixSeconds();
  offset_seconds_ = std::max(offset_seconds_, now - monotonic_seconds);
  const int64_t watermark = monotonic_seconds + offset_seconds_;
  if (watermark - origin_tuning::kMaxIgnoredSkewSeconds > std::max(now, stored_unix_seconds_) &&
      WriteFileDurably(file_system_, path_, std::to_string(watermark)).ok()) {
    stored_unix_seconds_ = watermark;
  }
  return watermark;
}

void ClockWatermark::ResetReadings() {
  const MutexLock lock(mutex_);
  offset_seconds_ = GetUnixSeconds() - GetMonotonicSeconds();
  if (std::exchange(stored_unix_seconds_, 0) != 0) file_system_.RemoveFile(path_).IgnoreError();
}

}  // namespace zenith
