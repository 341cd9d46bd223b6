#pragma once

#include <functional>
#include <string>

#include "base/text.h"
#include "worker/daemon/supervisor.h"
#include "worker/fuse/mount_point.h"

namespace zenith {

struct LaunchOptions {
  KernelMountOptions kernel;
  // Stands for all options. A background mount reuses only a daemon with the same text.
  std::string settings;
  MountInputs inputs;
  // Runs in a reload and in its trial, before the running daemon is replaced.
  std::function<Status(const Handover&, const SharedState&)> check_reload;
  std::string mount_point;
  // Gets the canonical mount point of a new mount, and refuses it with an error.
  std::function<Status(const std::string&)> check_mount_point;
  std::string cache_directory;  // Like `log_path`, it is refused if it is under the mount point.
  std::string store_directory;  // Likewise. Empty unless the source is a store.
  bool stay_in_foreground = false;
  // The mount lives in the namespace of one job, and ends with it.
  bool serves_one_job = false;
  // Unless it is 0, the process that ends that job and this mount. If it dies, the supervisor does.
  pid_t keeper_pid = 0;
  std::string log_path;  // Replaces standard error in the background.
  // A larger window gained nothing measurable, and makes each page fault fetch more
  // (journal/fuse-requests.md). Raise it for jobs that stream large files through mmap.
  uint64_t kernel_read_ahead_bytes = 128 * kKiB;
};

// Returns N if `mount_point` is /dev/fd/N. By libfuse's convention, that is the FUSE device of an
// external mount: one that another program, such as Apptainer, has made and will remove.
std::optional<int> ParseDevicePath(std::string_view mount_point);

// Mounts and supervises a file system that `daemon_main` serves; in a process that was executed
// with a Handover, takes that mount over instead. In the foreground it returns after the unmount.
// Otherwise it returns once the mount is usable, and a new session carries on. The process must
// have one thread. `daemon_main` runs with the working directory "/", and must not resolve the
// mount point before it reports that the mount is usable: until then, an automounter blocks every
// process group but the caller's.
Status LaunchMount(const LaunchOptions& options, const DaemonMain& daemon_main);

// Returns the name under which a daemon that logs to `log_descriptor` offers its reattachment.
std::string GetReattachmentName(const LaunchOptions& options, const std::string& mount_point,
                                int log_descriptor);

// If standard error is the file `log_path` and is large, moves its content to `log_path`.old.
void RotateLogFile(const std::string& log_path);

}  // namespace zenith
