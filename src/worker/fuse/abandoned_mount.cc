#include "worker/fuse/abandoned_mount.h"

#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>

#include "base/file_system.h"
#include "base/process.h"
#include "base/text.h"

namespace zenith {
namespace {

// Far longer than the replacement of a killed daemon takes.
constexpr unsigned kReplyTimeoutSeconds = 5;

bool IsKilledPreloadProcess(const std::string& process_id) {
  const std::string status =
      ReadFile(GetRealFileSystem(), "/proc/" + process_id + "/status", kMiB).value_or("");
  return status.starts_with("Name:\tzenith-preload\n") &&
         GetProcessStatusField(status, "State").starts_with('Z') &&
         GetProcessStatusField(status, "Threads") != "1";
}

}  // namespace

bool IsMountAbandoned(const std::string& mount_point) {
  const auto process_ids = GetRealFileSystem().ListDirectory("/proc");
  if (!process_ids.ok() || std::ranges::none_of(*process_ids, IsKilledPreloadProcess)) return false;
  return absl::IsAborted(RunInChildProcess(STDERR_FILENO, [&] {
    std::signal(SIGALRM, SIG_DFL);
    alarm(kReplyTimeoutSeconds);
    struct statfs statistics = {};
    statfs(mount_point.c_str(), &statistics);
    return 0;
  }));
}

}  // namespace zenith
