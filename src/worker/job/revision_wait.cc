#include "worker/job/revision_wait.h"

#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <csignal>

#include "base/clock.h"
#include "base/process.h"
#include "pin/pins.h"
#include "worker/job/control_client.h"

namespace zenith {
namespace {

// A revision that the mount already has is found within this time, even after the deadline.
constexpr std::chrono::seconds kMinTimeout{2};
constexpr std::chrono::milliseconds kRetryInterval{200};
constexpr std::chrono::milliseconds kExitPollInterval{2};

// Returns the root of the revision's tree, and then its directories that bind mounts show.
std::vector<std::string> ListRequiredPaths(const std::string& mount_point, uint64_t revision) {
  const std::string root = fmt::format("{}{}/{}", mount_point, kRevisionsRoot, revision);
  std::vector<std::string> paths = {root};
  const MountTable table = ReadMountTable().value_or(MountTable());
  const MountInfo* named = FindTopMount(table, mount_point);
  for (const MountInfo& mount : table) {
    if (named == nullptr || mount.device_number != named->device_number) continue;
    if (const auto path = GetLivePath(table, mount)) paths.push_back(root + *path + "/.zenith");
  }
  return paths;
}

// Returns 0, or the errno of a lookup. Only the first of `paths` has to exist. A lookup can block
// for a whole outage, so a child process makes them.
StatusOr<int> LookUpPaths(const std::vector<std::string>& paths, MonotonicTime deadline) {
  ZENITH_ASSIGN_OR_RETURN(
      const pid_t pid, StartChildProcess(-1, [&] {
        for (const std::string& path : paths) {
          if (access(path.c_str(), F_OK) != 0 && (errno == EIO || &path == paths.data()))
            return errno;
        }
        return 0;
      }));
  int wait_status = 0;
  const auto has_exited = [&] { return waitpid(pid, &wait_status, WNOHANG) != 0; };
  if (!PollUntil(has_exited, deadline - GetMonotonicTime(), kExitPollInterval)) {
    kill(pid, SIGKILL);
    PollUntil(has_exited, kRetryInterval, kExitPollInterval);
    return ETIMEDOUT;
  }
  return WIFEXITED(wait_status) ? WEXITSTATUS(wait_status) : EINTR;
}

Status PollRevision(const std::string& mount_point, uint64_t revision, MonotonicTime deadline) {
  const std::vector<std::string> paths = ListRequiredPaths(mount_point, revision);
  for (; GetMonotonicTime() < deadline; std::this_thread::sleep_for(kRetryInterval)) {
    ZENITH_ASSIGN_OR_RETURN(const nlohmann::json status, FetchMountStatus(mount_point));
    ZENITH_ASSIGN_OR_RETURN(const int error_number, LookUpPaths(paths, deadline));
    if (error_number == 0) return OkStatus();
    if (error_number == ENOENT && revision <= status.value("adopted_revision", uint64_t{0}))
      return NotFoundError("the repository does not retain it");
  }
  return DeadlineExceededError("no proxy or replica has delivered it in time");
}

}  // namespace

Status WaitForRevision(const std::string& mount_point, uint64_t revision, MonotonicTime deadline) {
  if (!IsRevision(revision)) return UnavailableError("the job's first node could not read it");
  deadline = std::max(deadline, GetMonotonicTime() + kMinTimeout);
  return AddContext(PollRevision(mount_point, revision, deadline),
                    fmt::format("cannot get the job's revision {}", revision));
}

}  // namespace zenith
