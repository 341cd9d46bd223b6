// The clock of retention. See docs/replicas.md.
#pragma once

#include <cstdint>
#include <string>
#include <thread>

#include "base/clock.h"
#include "base/mutex.h"
#include "replica/repository.h"

namespace zenith {

// Measures the head's age: the monotonic time for which the origin has run with its current
// manifest. Each commit adds it to the cumulative run time in the revision index. In between,
// state/head-age carries it across restarts. Downtime, a crash and a lost or corrupt file only
// lower the age, so it never exceeds the real time since the commit. Thread-safe.
class HeadAgeClock {
 public:
  // `repository` must outlive the clock.
  explicit HeadAgeClock(const Repository& repository);

  // Starts at 0 if the manifest has changed. Without this call, that happens at the next use.
  void ObserveHead();
  // Returns 0 unless `revision` is that of the current manifest.
  uint64_t GetAgeMilliseconds(uint64_t revision);

 private:
  struct Reading {
    uint64_t revision = 0;
    Hash manifest_hash;
    uint64_t age_ms = 0;
  };

  Reading TakeReading();
  Reading LoadReading() const;
  // Stores a reading at intervals, and a last one after the stop.
  void StoreReadings(const std::stop_token& stop_token);

  const Repository& repository_;
  const std::string path_;
  Mutex mutex_;
  Reading start_reading_ ABSL_GUARDED_BY(mutex_);  // Valid at `start_time_`.
  MonotonicTime start_time_ ABSL_GUARDED_BY(mutex_) = GetMonotonicTime();
  std::jthread thread_;
};

}  // namespace zenith
