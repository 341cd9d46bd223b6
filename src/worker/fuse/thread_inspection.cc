#include "worker/fuse/thread_inspection.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <charconv>
#include <csignal>

#include "base/file_system.h"
#include "base/logging.h"
#include "base/process.h"
#include "base/text.h"
#include "worker/privilege/broker_client.h"
#include "worker/privilege/credentials.h"

namespace zenith {
namespace {

// The kernel's PROC_PID_INIT_INO, which no user-space header of Linux 5.10 defines.
constexpr ino_t kInitialPidNamespaceInode = 0xEFFFFFFC;

bool IsProcOfOwnNamespace() {
  const std::string status = ReadFile(GetRealFileSystem(), "/proc/self/status", kMiB).value_or("");
  return GetProcessStatusField(status, "NSpid") == std::to_string(getpid());
}

bool IsInInitialPidNamespace() {
  struct stat attributes = {};
  return stat("/proc/self/ns/pid", &attributes) != 0 ||
         attributes.st_ino == kInitialPidNamespaceInode;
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

}  // namespace

bool IsAnonymousRequest(const fuse_in_header& header) {
  static const bool kHasOwnProc = IsProcOfOwnNamespace();
  static const bool kSeesOtherUsers = IsVisible("/proc/1/status");
  return header.pid == 0 || !kHasOwnProc ||
         (!kSeesOtherUsers && header.uid != GetMountOwner().user_id);
}

bool MayHaveAnonymousCallers(bool allows_other_users) {
  const uid_t user_id = GetMountOwner().user_id + (allows_other_users ? 1 : 0);
  return !IsInInitialPidNamespace() || IsAnonymousRequest({.uid = user_id, .pid = 1});
}

bool MayHideThreads() {
  return access("/proc/1/status", R_OK) != 0 && !IsVisible("/proc/1/status");
}

bool IsHiddenThread(ThreadId thread_id) {
  return MayHideThreads() && !IsVisible(fmt::format("/proc/{}/status", thread_id));
}

void WarnAboutAnonymousCallers() {
  if (IsInInitialPidNamespace()) return;
  LogWarning(
      "this mount does not run in the host's PID namespace; a system call from {} gets EIO for a "
      "symlink of the live tree, unless its job uses `zenith run`",
      IsProcOfOwnNamespace() ? "outside the mount's PID namespace"
                             : "any process (/proc belongs to another PID namespace)");
}

std::string ReadProcessFile(ThreadId thread_id, std::string_view name) {
  constexpr uint64_t kMaxMountTableBytes = 16 * kMiB;  // No other file is as large.
  const std::string path = fmt::format("/proc/{}/{}", thread_id, name);
  return ReadFile(GetProcFileSystem(), path, kMaxMountTableBytes).value_or("");
}

uint64_t ParseStatusMask(std::string_view status, std::string_view name) {
  const std::string_view digits = GetProcessStatusField(status, name);
  uint64_t mask = 0;
  std::from_chars(digits.data(), digits.data() + digits.size(), mask, 16);
  return mask;
}

bool HasFatalSignal(ThreadId thread_id) {
  const std::string status = ReadProcessFile(thread_id, "status");
  uint64_t signals = ParseStatusMask(status, "SigPnd") | ParseStatusMask(status, "ShdPnd");
  // A tracer gets every other signal first, and may discard it.
  if (ParseUint64(GetProcessStatusField(status, "TracerPid")).value_or(0) != 0)
    signals &= uint64_t{1} << (SIGKILL - 1);
  for (const std::string_view name : {"SigBlk", "SigIgn", "SigCgt"}) {
    signals &= ~ParseStatusMask(status, name);
  }
  for (const int harmless_signal :
       {SIGCHLD, SIGCONT, SIGSTOP, SIGTSTP, SIGTTIN, SIGTTOU, SIGURG, SIGWINCH}) {
    signals &= ~(uint64_t{1} << (harmless_signal - 1));
  }
  return signals != 0;
}

bool HasExited(ThreadId thread_id) {
  return thread_id != 0 && kill(static_cast<pid_t>(thread_id), 0) != 0 && errno == ESRCH;
}

StatusOr<std::string> ReadThreadFile(ThreadId thread_id, std::string_view name) {
  const std::string path = fmt::format("/proc/{0}/task/{0}/{1}", thread_id, name);
  StatusOr<std::string> content = ReadFile(GetProcFileSystem(), path, kMiB);
  return absl::IsNotFound(content.status()) ? std::string() : std::move(content);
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
  if (state.empty() || GetProcessStatusField(*status, "VmSize").empty()) return {kExited};
  if (state[0] == 'T' || state[0] == 't') return {kStopped};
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

bool IsAsleepOrPastCpuTime(ThreadId thread_id, Duration cpu_time) {
  using enum SchedulerState::Activity;
  const SchedulerState::Activity activity = ReadSchedulerState(thread_id).activity;
  return (activity != kRunnable && activity != kUninterruptible) ||
         ReadCpuTime(thread_id) > cpu_time;
}

}  // namespace zenith
