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

constexpr std::chrono::seconds kTotalTimeout{60};
// These count from the last answer of a source. The shorter applies once all sources have failed.
constexpr std::chrono::seconds kIdleTimeout{8};
constexpr std::chrono::seconds kOfflineTimeout{2};
constexpr std::chrono::milliseconds kStatusInterval{200};
constexpr std::chrono::milliseconds kExitPollInterval{2};

// The timeouts of one WaitForRevision call.
class ProgressMonitor {
 public:
  explicit ProgressMonitor(std::string mount_point) : mount_point_(std::move(mount_point)) {}

  void RecordAnswer() { answer_time_ = GetMonotonicTime(); }
  uint64_t adopted_revision() const { return adopted_revision_; }

  // Reads the mount's status. Returns an error if a timeout has passed.
  Status CheckProgress() {
    ZENITH_ASSIGN_OR_RETURN(nlohmann::json status, FetchMountStatus(mount_point_));
    adopted_revision_ = status.value("adopted_revision", uint64_t{0});
    const nlohmann::json fetched_bytes = status["fetch"]["bytes"];
    if (std::exchange(fetched_bytes_, fetched_bytes) != fetched_bytes) RecordAnswer();
    const bool needs_proxy = !status["proxies"].empty() && !status.value("allow_direct", false);
    const bool has_source = std::ranges::any_of(
        status[needs_proxy ? "proxies" : "replicas"],
        [](const nlohmann::json& source) { return source.value("healthy", true); });
    const std::chrono::seconds timeout = has_source ? kIdleTimeout : kOfflineTimeout;
    if (GetMonotonicTime() - answer_time_ > timeout)
      return UnavailableError("no proxy or replica has answered for {} s", timeout.count());
    if (GetMonotonicTime() - start_time_ > kTotalTimeout)
      return DeadlineExceededError("it has not arrived within {} s", kTotalTimeout.count());
    return OkStatus();
  }

 private:
  const std::string mount_point_;
  const MonotonicTime start_time_ = GetMonotonicTime();
  MonotonicTime answer_time_ = start_time_;
  nlohmann::json fetched_bytes_;
  uint64_t adopted_revision_ = 0;
};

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
StatusOr<int> LookUpPaths(const std::vector<std::string>& paths, ProgressMonitor& monitor) {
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
  while (!PollUntil(has_exited, kStatusInterval, kExitPollInterval)) {
    if (const Status status = monitor.CheckProgress(); !status.ok()) {
      kill(pid, SIGKILL);
      PollUntil(has_exited, kStatusInterval, kExitPollInterval);
      return status;
    }
  }
  return WIFEXITED(wait_status) ? WEXITSTATUS(wait_status) : EINTR;
}

Status PollRevision(const std::string& mount_point, uint64_t revision) {
  const std::vector<std::string> paths = ListRequiredPaths(mount_point, revision);
  for (ProgressMonitor monitor(mount_point);; std::this_thread::sleep_for(kStatusInterval)) {
    ZENITH_RETURN_IF_ERROR(monitor.CheckProgress());
    const bool is_published = revision <= monitor.adopted_revision();
    ZENITH_ASSIGN_OR_RETURN(const int error_number, LookUpPaths(paths, monitor));
    if (error_number == 0) return OkStatus();
    if (error_number != ENOENT) continue;
    if (is_published) return NotFoundError("the repository does not retain it");
    monitor.RecordAnswer();
  }
}

}  // namespace

Status WaitForRevision(const std::string& mount_point, uint64_t revision) {
  if (!IsRevision(revision)) return UnavailableError("the job's first node could not read it");
  return AddContext(PollRevision(mount_point, revision),
                    fmt::format("cannot get the job's revision {}", revision));
}

}  // namespace zenith
