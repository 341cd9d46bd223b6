#include "worker/vfs/pinned_callers.h"

#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>
#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "base/file_system.h"
#include "base/text.h"
#include "pin/caller_check.h"
#include "worker/privilege/broker_client.h"
#include "worker/privilege/credentials.h"

namespace zenith {
namespace {

constexpr int kMaxScanCount = 8;

// Returns the soft RLIMIT_LOCKS, or nullopt if it cannot be read.
std::optional<uint64_t> ReadLockLimit(ThreadId thread_id) {
  constexpr std::string_view kLabel = "Max file locks";
  const std::string limits = ReadProcessFile(thread_id, "limits");
  size_t index = limits.find(kLabel);
  if (index != std::string::npos) index = limits.find_first_not_of(' ', index + kLabel.size());
  if (index == std::string::npos) return std::nullopt;
  return ParseUint64(limits.substr(index, limits.find(' ', index) - index)).value_or(UINT64_MAX);
}

bool IsCoveringMarker(uint64_t limit, dev_t device_number) {
  const std::optional<JobMarker> marker = JobMarker::Decode(limit);
  return marker && marker->CoversDevice(device_number);
}

// A batch job is not pinned on the mounts of ordinary users, nor on one that it has made itself,
// whose daemon has inherited its marker.
bool IsPinnedByMarker(uint64_t limit, dev_t device_number) {
  return IsCoveringMarker(limit, device_number) && limit != ReadLockLimit(getpid()) &&
         (GetMountOwner().user_id == 0 || limit != JobMarker{JobMarker::kAllDevices}.Encode());
}

// Mount IDs differ between namespaces. A short read spares the kernel formatting the whole table.
std::optional<uint64_t> ReadFirstMountId(ThreadId thread_id) {
  const StatusOr<FileDescriptor> file =
      GetProcFileSystem().OpenDescriptor(fmt::format("/proc/{}/mountinfo", thread_id), O_RDONLY, 0);
  std::array<char, 16> text = {};
  if (!file.ok() || read(file->get(), text.data(), text.size() - 1) <= 0) return std::nullopt;
  return ParseUint64(SplitText(text.data(), ' ').front());
}

bool HasPin(std::string_view mount_info, dev_t device_number) {
  const MountTable table = ParseMountTable(mount_info);
  return std::ranges::any_of(table, [&](const MountInfo& mount) {
    return mount.device_number == device_number && GetMountedRevision(mount) &&
           GetLivePath(table, mount) == "/";
  });
}

// Returns the peer groups from which the mounts of `mount_info` receive mounts.
absl::flat_hash_set<std::string> ListPeerGroups(std::string_view mount_info) {
  absl::flat_hash_set<std::string> groups;
  for (const std::string_view field : SplitText(mount_info, ' ')) {
    if (field.starts_with("shared:") || field.starts_with("master:"))
      groups.emplace(field.substr(field.find(':')));
  }
  return groups;
}

// As in EnableCallerChecks, the triggers of systemd do not count.
bool ReceivesMounts(std::string_view mount_info) {
  return std::ranges::any_of(SplitText(mount_info, '\n'), [](std::string_view line) {
    return line.find(" - autofs systemd-") == line.npos && !ListPeerGroups(line).empty();
  });
}

// Like FindCheckedProcess. `is_selected` takes a process and its soft RLIMIT_LOCKS.
std::optional<ThreadId> FindProcess(absl::FunctionRef<bool(ThreadId, uint64_t)> is_selected) {
  absl::flat_hash_set<ThreadId> examined_ids;
  for (int scan_index = 0; scan_index < kMaxScanCount; ++scan_index) {
    const StatusOr<std::vector<std::string>> names = GetProcFileSystem().ListDirectory("/proc");
    if (!names.ok()) return std::nullopt;
    // A process that ends during a scan may leave a child that the listing lacks.
    bool is_complete = scan_index > 0;
    for (const std::string& name : *names) {
      const auto id = static_cast<ThreadId>(ParseUint64(name).value_or(0));
      if (id == 0 || examined_ids.contains(id)) continue;
      const std::optional<uint64_t> limit = ReadLockLimit(id);
      if (limit && is_selected(id, *limit)) return id;
      if (limit) examined_ids.insert(id);
      // `is_selected` may have read the files of a process that had ended.
      is_complete &= limit.has_value() && !HasExited(id);
    }
    if (is_complete) return 0;
  }
  return std::nullopt;
}

}  // namespace

bool HasJobMarker(ThreadId thread_id, dev_t device_number) {
  return IsCoveringMarker(ReadLockLimit(thread_id).value_or(0), device_number);
}

bool MayBePinned(ThreadId thread_id, dev_t device_number) {
  const std::optional<uint64_t> mount_id = ReadFirstMountId(thread_id);
  if (mount_id && mount_id == ReadFirstMountId(getpid())) return false;
  const std::optional<uint64_t> limit = ReadLockLimit(thread_id);
  // A container may lack the job's pin, and sudo or su may reset its marker.
  return !limit || IsPinnedByMarker(*limit, device_number) ||
         HasPin(ReadProcessFile(thread_id, "mountinfo"), device_number);
}

bool NeedsCallerCheck(ThreadId thread_id, dev_t device_number) {
  // A job loses its marker only after it is pinned, so the limit is read first.
  const uint64_t limit = ReadLockLimit(thread_id).value_or(kUncheckedJobMarker);
  if (IsCoveringMarker(limit, device_number)) return true;
  if (limit == kUncheckedJobMarker || ReadFirstMountId(thread_id) == ReadFirstMountId(getpid()))
    return false;
  const std::string mount_info = ReadProcessFile(thread_id, "mountinfo");
  return ReceivesMounts(mount_info) && HasPin(mount_info, device_number);
}

std::optional<ThreadId> FindCheckedProcess(dev_t device_number) {
  return FindProcess([&](ThreadId id, uint64_t) { return NeedsCallerCheck(id, device_number); });
}

bool CanReachRunningJob(dev_t device_number) {
  const auto own_groups = ListPeerGroups(ReadProcessFile(getpid(), "mountinfo"));
  const auto is_own_group = [&](const std::string& group) { return own_groups.contains(group); };
  const auto is_reachable = [&](ThreadId id, uint64_t limit) {
    if (!IsCoveringMarker(limit, device_number)) return false;
    const std::string mount_info = ReadProcessFile(id, "mountinfo");
    return HasPin(mount_info, device_number) ||
           (IsPinnedByMarker(limit, device_number) &&
            std::ranges::any_of(ListPeerGroups(mount_info), is_own_group));
  };
  return !own_groups.empty() && FindProcess(is_reachable).value_or(0) != 0;
}

}  // namespace zenith
