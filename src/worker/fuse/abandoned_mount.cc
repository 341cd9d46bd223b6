#include "worker/fuse/abandoned_mount.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/mount.h>
#include <sys/sysmacros.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <thread>

#include "base/file_system.h"
#include "base/process.h"
#include "base/text.h"
#include "worker/fuse/mount_point.h"
#include "worker/fuse/thread_inspection.h"
#include "worker/privilege/credentials.h"

namespace zenith {
namespace {

// Far longer than the replacement of a killed daemon takes.
constexpr unsigned kReplyTimeoutSeconds = 5;
// The reply timeout if no process holds the mount's lock. A reply is still awaited, because older
// releases serve without the lock.
constexpr unsigned kUnlockedReplyTimeoutSeconds = 1;
// For the preload process to receive its signal, or for a new supervisor to take the lock.
constexpr std::chrono::milliseconds kUnlockDelay{300};

bool IsKilledPreloadProcess(const std::string& process_id) {
  const std::string status =
      ReadFile(GetRealFileSystem(), "/proc/" + process_id + "/status", kMiB).value_or("");
  if (!status.starts_with("Name:\tzenith-preload\n") ||
      GetProcessStatusField(status, "Threads") == "1")
    return false;
  // Check `user_id` too, since any user can give a process the preload process's name.
  const auto user_id = ParseUint64(SplitText(GetProcessStatusField(status, "Uid"), '\t').front());
  return (GetProcessStatusField(status, "State").starts_with('Z') ||
          HasFatalSignal(ParseUint64(process_id).value_or(0))) &&
         (user_id == geteuid() || user_id == FindDaemonIdentity().user_id);
}

bool IsBlockedByKilledProcess(const std::string& mount_point, unsigned timeout_seconds) {
  const auto process_ids = GetRealFileSystem().ListDirectory("/proc");
  if (!process_ids.ok() || std::ranges::none_of(*process_ids, IsKilledPreloadProcess)) return false;
  return absl::IsAborted(RunInChildProcess(STDERR_FILENO, [&] {
    std::signal(SIGALRM, SIG_DFL);
    UnblockSignals({SIGALRM});
    alarm(timeout_seconds);
    struct statfs statistics = {};
    statfs(mount_point.c_str(), &statistics);
    return 0;
  }));
}

// All mounts of fusectl share their inodes, and only the mounting user can open this one.
FileDescriptor OpenAbortFile(dev_t device_number) {
  const FileDescriptor context(fsopen("fusectl", FSOPEN_CLOEXEC));
  if (!context.is_valid() || fsconfig(context.get(), FSCONFIG_CMD_CREATE, nullptr, nullptr, 0) != 0)
    return {};
  const FileDescriptor root(fsmount(context.get(), FSMOUNT_CLOEXEC, 0));
  const std::string path = fmt::format("{}/abort", minor(device_number));
  return FileDescriptor(openat(root.get(), path.c_str(), O_WRONLY | O_CLOEXEC));
}

// `flags` is 0 to wait until the lock is free, or LOCK_NB.
bool IsUnlocked(const FileDescriptor& abort_file, int flags) {
  return TEMP_FAILURE_RETRY(flock(abort_file.get(), LOCK_EX | flags)) == 0 &&
         flock(abort_file.get(), LOCK_UN) == 0;
}

// Returns false if the lock is held.
bool AbortIfUnlockedAndBlocked(const std::string& mount_point, const FileDescriptor& abort_file) {
  if (!IsUnlocked(abort_file, LOCK_NB)) return false;
  if (!IsBlockedByKilledProcess(mount_point, kUnlockedReplyTimeoutSeconds)) return true;
  if (!IsUnlocked(abort_file, LOCK_NB)) return false;
  std::ignore = write(abort_file.get(), "1", 1);
  return true;
}

}  // namespace

bool IsMountAbandoned(const std::string& mount_point) {
  return IsBlockedByKilledProcess(mount_point, kReplyTimeoutSeconds);
}

FileDescriptor LockMountAsServed(dev_t device_number) {
  FileDescriptor abort_file = OpenAbortFile(device_number);
  const auto try_lock = [&] { return flock(abort_file.get(), LOCK_SH | LOCK_NB) == 0; };
  if (abort_file.is_valid()) PollUntil(try_lock, kUnlockDelay);
  return abort_file;
}

void AbortMountIfAbandoned(const std::string& mount_point) {
  const StatusOr<dev_t> device_number = GetDeviceNumber(mount_point);
  if (device_number.ok() && major(*device_number) == 0)
    AbortIfUnlockedAndBlocked(mount_point, OpenAbortFile(*device_number));
}

void AbortMountWhenAbandoned(const std::string& mount_point, dev_t device_number) {
  const FileDescriptor abort_file = OpenAbortFile(device_number);
  while (IsUnlocked(abort_file, /*flags=*/0)) {
    std::this_thread::sleep_for(kUnlockDelay);
    if (AbortIfUnlockedAndBlocked(mount_point, abort_file)) return;
  }
}

}  // namespace zenith
