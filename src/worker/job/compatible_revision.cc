#include "worker/job/compatible_revision.h"

#include <fcntl.h>

#include "pin/inner_mount_check.h"
#include "pin/mount_calls.h"
#include "pin/pin_verification.h"
#include "worker/job/control_client.h"

namespace zenith {
namespace {

FileDescriptor OpenRevisionRoot(const FileDescriptor& root, uint64_t revision) {
  return OpenPath(root.get(), fmt::format(".{}/{}", kRevisionsRoot, revision));
}

std::optional<uint64_t> FindFallbackRevision(const MountTable& table, const MountInfo& mount,
                                             const FileDescriptor& root) {
  const std::optional<uint64_t> caller_revision = GetMountedRevision(mount);
  // This directory belongs to the live tree, also for a pinned caller.
  const StatusOr<nlohmann::json> status =
      FetchMountStatus(mount.mount_point + std::string(kRevisionsRoot));
  if (!status.ok()) return caller_revision;
  const uint64_t live_revision = status->value("revision", uint64_t{0});
  if (!caller_revision) return live_revision;
  const FileDescriptor tree = OpenRevisionRoot(root, live_revision);
  const bool has_conflict =
      FindInnerMountConflict(table, mount.device_number, tree, live_revision) ||
      VerifyInnerMountsAreReachable(table, mount, tree);
  return has_conflict ? *caller_revision : live_revision;
}

}  // namespace

uint64_t SelectCompatibleRevision(const std::string& mount_point, uint64_t job_revision) {
  // After any failure here, MountRevisions repeats the check and reports the cause.
  const MountTable table = ReadMountTable().value_or(MountTable());
  const FileDescriptor root(open(mount_point.c_str(), O_PATH | O_CLOEXEC));
  const MountInfo* mount = FindMountOfDescriptor(table, root.get());
  if (mount == nullptr || !HasInnerMounts(table, mount->device_number)) return job_revision;
  const uint64_t fallback_revision =
      FindFallbackRevision(table, *mount, root).value_or(job_revision);
  if (fallback_revision == job_revision) return job_revision;
  const std::optional<std::string> conflict = FindInnerMountConflict(
      table, mount->device_number, OpenRevisionRoot(root, job_revision), job_revision);
  if (!conflict) return job_revision;
  fmt::print(stderr, "zenith: warning: new jobs get revision {}, because {}\n", fallback_revision,
             *conflict);
  return fallback_revision;
}

}  // namespace zenith
