#include "replica/periodic_task.h"

#include <cstdlib>

namespace zenith {

PeriodicTask::PeriodicTask(FileSystem* file_system, std::string path, Duration interval)
    : file_system_(*file_system), path_(std::move(path)), interval_(interval) {
  if (const StatusOr<FileInfo> info = file_system_.GetFileInfo(path_); info.ok()) {
    last_run_ns_ = info->mtime_ns;
  } else {
    RecordRun();
  }
}

bool PeriodicTask::IsDue() const {
  // A last run in the far future stems from a wrong clock.
  return interval_ > Duration(0) &&
         Duration(std::abs(GetUnixNanoseconds() - last_run_ns_)) >= interval_;
}

void PeriodicTask::RecordRun() {
  last_run_ns_ = GetUnixNanoseconds();
  // After a failure the task merely runs early after the next start.
  file_system_.OpenFile(path_, OpenMode::kTruncate).status().IgnoreError();
}

}  // namespace zenith
