// Scheduling of maintenance whose interval is longer than a process may live.
#pragma once

#include <string>

#include "base/clock.h"
#include "base/file_system.h"

namespace zenith {

// Records the time of the last run as the mtime of a file. Not thread-safe.
class PeriodicTask {
 public:
  // An `interval` of zero disables the task. The first interval starts when `path` is created.
  PeriodicTask(FileSystem* file_system, std::string path, Duration interval);

  bool IsDue() const;
  void RecordRun();

 private:
  FileSystem& file_system_;
  const std::string path_;
  const Duration interval_;
  int64_t last_run_ns_ = 0;
};

}  // namespace zenith
