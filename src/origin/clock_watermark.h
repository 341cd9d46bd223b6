// Notices that the origin's clock has been set back since its last commit.
#pragma once

#include <cstdint>
#include <string>

#include "base/mutex.h"
#include "replica/repository.h"

namespace zenith {

// Keeps the latest reading of the wall clock, and advances it by the monotonic clock. While the
// wall clock is behind it, it is also stored in state/clock-watermark. Thread-safe.
class ClockWatermark {
 public:
  // `unix_seconds` is a reading by the previous process, or 0.
  ClockWatermark(const Repository& repository, int64_t unix_seconds);

  // Reads the wall clock, and returns the watermark.
  int64_t UpdateUnixSeconds();

  // Forgets the earlier readings, so that a clock that was ahead affects only one commit.
  void ResetReadings();

 private:
  FileSystem& file_system_;
  const std::string path_;
  Mutex mutex_;
  int64_t stored_unix_seconds_ ABSL_GUARDED_BY(mutex_);  // 0 without a file.
  int64_t offset_seconds_ ABSL_GUARDED_BY(mutex_);       // From the monotonic clock.
};

}  // namespace zenith
