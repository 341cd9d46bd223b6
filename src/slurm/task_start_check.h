// slurmstepd resolves a task's working directory and opens its input in the live tree, before the
// task is pinned. This finds the tasks to which that would give another revision.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/file_descriptor.h"
#include "pin/mount_info.h"

namespace zenith {

class TaskStartCheck {
 public:
  // Runs in slurmstepd, before it opens the input. Also keeps the mount from being unmounted.
  void AddMount(const MountTable& table, const std::string& mount_point, uint64_t revision);
  // Runs in a task, before it is pinned.
  void RecordWorkingDirectory();
  // Runs in a task, after Slurm has entered the requested directory again, now in the job's
  // revision. Returns an error message, or nullopt.
  std::optional<std::string> Verify() const;

 private:
  struct LiveMount {
    FileDescriptor root;
    dev_t device_number = 0;
    uint64_t pinned_revision = 0;
    bool had_pinned_revision = false;
  };

  std::vector<LiveMount> mounts_;
  bool starts_in_zenith_mount_ = false;
};

}  // namespace zenith
