#include "worker/vfs/thread_inspection.h"

#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstdlib>

#include "base/file_system.h"
#include "base/process.h"
#include "base/text.h"
#include "worker/privilege/broker_client.h"
#include "worker/privilege/credentials.h"

namespace zenith {
namespace {

// Returns an empty string if the thread has exited.
StatusOr<std::string> ReadThreadFile(ThreadId thread_id, std::string_view name) {
  const std::string path = fmt::format("/proc/{0}/task/{0}/{1}", thread_id, name);
  StatusOr<std::string> content = ReadFile(GetProcFileSystem(), path, kMiB);
  return absl::IsNotFound(content.status()) ? std::string() : std::move(content);
}

bool IsProcOfOwnNamespace() {
  const std::string status = ReadFile(GetRealFileSystem(), "/proc/self/status", kMiB).value_or("");
  return GetProcessStatusField(status, "NSpid") == std::to_string(getpid());
}

bool IsVisible(const std::string& path) {
  // The first attempt fails with ESRCH if the process exits during it.
  for (int attempt = 0; attempt < 2; ++attempt) {
    const Status status = GetProcFileSystem().OpenDescriptor(path, O_RDONLY, 0).status();
    if (absl::IsNotFound(status) || absl::IsPermissionDenied(status)) return false;
  }
  return true;
}

Status AppendThreads(const std::string& process_id, std::vector<ThreadId>& thread_ids) {
  const StatusOr<std::vector<std::string>> names =
      GetProcFileSystem().ListDirectory(fmt::format("/proc/{}/task", process_id));
  if (!names.ok()) {
    const bool is_visible = IsVisible(fmt::format("/proc/{}/task", process_id));
    return is_visible ? names.status() : OkStatus();
  }
  for (const std::string& name : *names) thread_ids.push_back(ParseUint64(name).value_or(0));
  return OkStatus();
}

SystemCallKind ClassifyByFlags(std::string_view hexadecimal_flags) {
  const uint64_t flags = std::strtoull(std::string(hexadecimal_flags).c_str(), nullptr, 16);
  return (flags & AT_EMPTY_PATH) != 0 ? SystemCallKind::kDescriptor : SystemCallKind::kPath;
}

}  // namespace

bool IsAnonymousRequest(const fuse_in_header& header) {
  static const bool kHasOwnProc = IsProcOfOwnNamespace();
  static const bool kSeesOtherUsers = IsVisible("/proc/1/status");
  return header.pid == 0 || !kHasOwnProc ||
         (!kSeesOtherUsers && header.uid != GetMountOwner().user_id);
}

StatusOr<std::vector<ThreadId>> ListThreads() {
  std::vector<ThreadId> thread_ids;
  if (IsAnonymousRequest({.uid = GetMountOwner().user_id, .pid = 1})) return thread_ids;
  ZENITH_ASSIGN_OR_RETURN(const std::vector<std::string> names,
                          GetProcFileSystem().ListDirectory("/proc"));
  for (const std::string& name : names) {
    if (!ParseUint64(name)) continue;
    const size_t previous_count = thread_ids.size();
    ZENITH_RETURN_IF_ERROR(AppendThreads(name, thread_ids));
    // The kernel can skip a thread if its predecessor in the listing exits at that instant.
    if (thread_ids.size() > previous_count + 1)
      ZENITH_RETURN_IF_ERROR(AppendThreads(name, thread_ids));
  }
  return thread_ids;
}

SchedulerState ReadSchedulerState(ThreadId thread_id) {
  using enum SchedulerState::Activity;
  const StatusOr<std::string> status = ReadThreadFile(thread_id, "status");
  if (!status.ok()) return {};
  const std::string_view state = GetProcessStatusField(*status, "State");
  if (state.empty()) return {kExited};
  if (GetProcessStatusField(*status, "VmSize").empty()) return {kSleeping};  // A kernel thread.
  if (state[0] == 'R') return {};
  return {state[0] == 'D' ? kUninterruptible : kSleeping,
          ParseUint64(GetProcessStatusField(*status, "voluntary_ctxt_switches")).value_or(0)};
}

Duration ReadCpuTime(ThreadId thread_id) {
  const std::string statistics = ReadThreadFile(thread_id, "schedstat").value_or("");
  const uint64_t nanoseconds = ParseUint64(SplitText(statistics, ' ')[0]).value_or(0);
  if (nanoseconds > 0) return Duration(nanoseconds);
  // A kernel without scheduler statistics reports clock ticks only.
  const std::string text = ReadThreadFile(thread_id, "stat").value_or("");
  const std::vector<std::string_view> fields = SplitProcessStat(text);
  constexpr size_t kUserTimeIndex = 12;
  if (fields.size() <= kUserTimeIndex + 1) return {};
  const uint64_t tick_count = ParseUint64(fields[kUserTimeIndex]).value_or(0) +
                              ParseUint64(fields[kUserTimeIndex + 1]).value_or(0);
  return Duration(std::chrono::seconds(1)) / sysconf(_SC_CLK_TCK) * tick_count;
}

SystemCallKind ReadSystemCallKind(ThreadId thread_id) {
  if (HasBroker()) {
    const auto reply =
        CallBroker({BrokerOperation::kReadSystemCallKind, std::to_string(thread_id)});
    return reply.ok() ? static_cast<SystemCallKind>(reply->bytes[0]) : SystemCallKind::kUnknown;
  }
  const std::string text = ReadThreadFile(thread_id, "syscall").value_or("");
  if (text.starts_with("running")) return SystemCallKind::kNotBlocked;
  // The number, six arguments and two registers.
  const std::vector<std::string_view> fields = SplitText(text, ' ');
  if (fields.size() < 7) return SystemCallKind::kUnknown;
  switch (ParseUint64(fields[0]).value_or(UINT64_MAX)) {
    case SYS_fstat:
    case SYS_fchdir:
      return SystemCallKind::kDescriptor;
    case SYS_statx:
      return ClassifyByFlags(fields[3]);
    case SYS_newfstatat:
    case SYS_faccessat2:
      return ClassifyByFlags(fields[4]);
#ifdef SYS_open
    case SYS_open:
    case SYS_stat:
    case SYS_lstat:
    case SYS_access:
    case SYS_readlink:
#endif
    case SYS_openat:
    case SYS_openat2:
    case SYS_faccessat:
    case SYS_readlinkat:
    case SYS_chdir:
    case SYS_execve:
      return SystemCallKind::kPath;
    default:
      return SystemCallKind::kUnknown;
  }
}

}  // namespace zenith
