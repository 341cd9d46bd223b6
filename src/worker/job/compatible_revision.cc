#include "worker/job/compatible_revision.h"

#include <fcntl.h>
#include <sys/prctl.h>

#include "pin/inner_mount_check.h"
#include "pin/mount_calls.h"
#include "worker/job/control_client.h"
#include "worker/job/timed_call.h"

namespace zenith {
namespace {

constexpr Duration kCheckTimeout = std::chrono::seconds(10);

// Returns the conflict, or "" if `revision` has none. Renames the calling thread.
std::string FindConflict(const MountTable& table, const MountInfo& mount, uint64_t revision) {
  const FileDescriptor tree =
      OpenPath(AT_FDCWD, fmt::format("{}{}/{}", mount.mount_point, kRevisionsRoot, revision));
  // A thread with kPinningThreadName would get the live tree's directories if a catalog is late.
  prctl(PR_SET_NAME, "zenith-check");
  return FindInnerMountConflict(table, mount.device_number, tree, revision).value_or("");
}

}  // namespace

uint64_t SelectCompatibleRevision(const std::string& mount_point, uint64_t job_revision) {
  // After any failure here, MountRevisions repeats the check and reports the cause.
  const MountTable table = ReadMountTable().value_or(MountTable());
  const FileDescriptor root(open(mount_point.c_str(), O_PATH | O_CLOEXEC));
  const MountInfo* mount = FindMountOfDescriptor(table, root.get());
  if (mount == nullptr || !HasInnerMounts(table, mount->device_number)) return job_revision;
  // This directory belongs to the live tree, also for a pinned caller.
  const StatusOr<nlohmann::json> status =
      FetchMountStatus(mount->mount_point + std::string(kRevisionsRoot));
  const uint64_t live_revision =
      status.ok() ? status->value("revision", job_revision) : job_revision;
  if (live_revision == job_revision) return job_revision;
  const StatusOr<std::string> conflict =
      CallWithTimeout(kCheckTimeout, [&](const auto& report_wait) {
        report_wait(fmt::format("the check of revision {} against the mounts inside {}",
                                job_revision, mount_point));
        return FindConflict(table, *mount, job_revision);
      });
  if (conflict.ok() && conflict->empty()) return job_revision;
  fmt::print(stderr, "zenith: warning: new jobs get revision {}, because {}\n", live_revision,
             conflict.ok() ? *conflict : GetMessage(conflict.status()));
  return live_revision;
}

}  // namespace zenith
