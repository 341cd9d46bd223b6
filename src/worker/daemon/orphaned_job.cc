#include "worker/daemon/orphaned_job.h"

#include <unistd.h>

#include <algorithm>
#include <csignal>

#include "base/file_system.h"
#include "base/text.h"
#include "pin/mount_info.h"
#include "worker/daemon/process_handle.h"
#include "worker/fuse/thread_inspection.h"

namespace zenith {
namespace {

constexpr std::chrono::seconds kExitTimeout{10};

// Returns the mountinfo of the first thread of `pid` that has one. An exited main thread has none.
std::string ReadMountInfo(pid_t pid) {
  std::string text = ReadProcessFile(pid, "mountinfo");
  if (!text.empty()) return text;
  const auto names = GetRealFileSystem().ListDirectory(fmt::format("/proc/{}/task", pid));
  for (const std::string& name : names.value_or(std::vector<std::string>())) {
    if (text.empty()) text = ReadProcessFile(pid, fmt::format("task/{}/mountinfo", name));
  }
  return text;
}

// Returns the ID of the first mount of `device_number` that `pid` has. No other namespace has it.
std::optional<int> FindMountId(pid_t pid, dev_t device_number) {
  const MountTable table = ParseMountTable(ReadMountInfo(pid));
  const auto found = std::ranges::find(table, device_number, &MountInfo::device_number);
  return found == table.end() ? std::nullopt : std::optional(found->id);
}

}  // namespace

void KillOrphanedJob(dev_t device_number) {
  const std::optional<int> own_id = FindMountId(getpid(), device_number);
  // Without its own mount, the file system may have ended, and another may have its number.
  if (!own_id) return;
  // /proc may be of another PID namespace, and a job of root may have given the host the mount.
  if (IsAnonymousRequest({.uid = geteuid(), .pid = 1}) || FindMountId(1, device_number)) return;
  const auto kill_processes = [&] {
    bool has_found_none = true;
    for (const std::string& name :
         GetRealFileSystem().ListDirectory("/proc").value_or(std::vector<std::string>())) {
      const auto pid = static_cast<pid_t>(ParseUint64(name).value_or(0));
      if (pid == 0) continue;
      const ProcessHandle process(pid);  // Before the check, since the ID may be reused.
      if (FindMountId(pid, device_number).value_or(*own_id) == *own_id) continue;
      process.SendSignal(SIGKILL);
      has_found_none = false;
    }
    return has_found_none;
  };
  PollUntil(kill_processes, kExitTimeout);
}

}  // namespace zenith
