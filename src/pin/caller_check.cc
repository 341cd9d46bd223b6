#include "pin/caller_check.h"

#include <fcntl.h>
#include <sys/resource.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <cerrno>

#include "pin/mount_calls.h"
#include "pin/pin_verification.h"

namespace zenith {
namespace {

// Markers are below 2^31, so that a 32-bit program can read and restore the limit.
constexpr uint64_t kFirstMarker = 0x7a500000;
constexpr uint64_t kDeviceMinorCount = 1 << 20;

// An autofs mount in `pins` receives nothing. Each trigger of systemd has one fixed source, which
// the selection of `pins` has examined if it is in /etc/fstab.
bool ReceivesAutomounts(const MountTable& table, const Pins& pins) {
  return std::ranges::any_of(table, [&](const MountInfo& mount) {
    return mount.type == "autofs" && !mount.source.starts_with("systemd-") &&
           !pins.contains(mount.mount_point);
  });
}

std::optional<std::string> EnableCallerCheck(const std::string& mount_point) {
  const FileDescriptor root(open(mount_point.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  // A daemon of version 0.4.0 lacks the check. Its successor finds the marker when it starts.
  if (root.is_valid() && (ioctl(root.get(), kCheckCallersIoctl) == 0 || errno == ENOTTY))
    return std::nullopt;
  if (errno != ESRCH) return DescribeErrno("enable the caller check of " + mount_point);
  return "the job could receive a later mount of the live tree of " + mount_point +
         ", whose daemon cannot identify the job's processes; mount it in the job's PID "
         "namespace, or with --no-live-tree";
}

}  // namespace

std::optional<JobMarker> JobMarker::Decode(uint64_t limit) {
  if (limit < kFirstMarker || limit >= kFirstMarker + kDeviceMinorCount) return std::nullopt;
  return JobMarker{static_cast<uint32_t>(limit - kFirstMarker)};
}

uint64_t JobMarker::Encode() const { return kFirstMarker + device_minor; }

bool JobMarker::CoversDevice(dev_t device_number) const {
  return device_minor == kAllDevices || device_minor == minor(device_number);
}

std::optional<std::string> EnableCallerChecks(const Pins& pins, bool covers_all_mounts,
                                              bool shares_mounts) {
  const std::optional<MountTable> table = ReadMountTable();
  if (!table) return DescribeErrno("read /proc/self/mountinfo");
  rlimit limit = {};
  if (getrlimit(RLIMIT_LOCKS, &limit) != 0) return DescribeErrno("get RLIMIT_LOCKS");
  const std::optional<JobMarker> inherited = JobMarker::Decode(limit.rlim_cur);
  if (!inherited && !shares_mounts && !ReceivesAutomounts(*table, pins)) return std::nullopt;

  const DeviceRevisions revisions = GetDeviceRevisions(*table, pins);
  JobMarker marker;
  if (!covers_all_mounts && revisions.size() == 1) marker = {minor(revisions.begin()->first)};
  if (inherited && inherited != marker) marker = {JobMarker::kAllDevices};
  limit.rlim_cur = marker.Encode();
  limit.rlim_max = std::max(limit.rlim_max, limit.rlim_cur);
  if (setrlimit(RLIMIT_LOCKS, &limit) != 0) {
    return DescribeErrno("mark the job through RLIMIT_LOCKS") +
           "; remove the hard limit on file locks (ulimit -Hx), which Linux does not enforce";
  }
  for (const auto& [mount_point, revision] : pins) {
    const MountInfo* mount = FindTopMount(*table, mount_point);
    if (mount == nullptr || !mount->is_zenith()) continue;
    if (std::optional<std::string> error = EnableCallerCheck(mount_point)) return error;
  }
  return std::nullopt;
}

bool TryWaiveCallerChecks() {
  rlimit limit = {};
  if (getrlimit(RLIMIT_LOCKS, &limit) != 0 || JobMarker::Decode(limit.rlim_cur)) return false;
  limit.rlim_cur = kUncheckedJobMarker;
  setrlimit(RLIMIT_LOCKS, &limit);  // After a failure, the process can only prolong a check.
  return true;
}

}  // namespace zenith
