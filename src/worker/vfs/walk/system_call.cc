#include "worker/vfs/walk/system_call.h"

#include <fcntl.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <cstdlib>

#include "base/process.h"
#include "base/text.h"
#include "worker/privilege/broker_client.h"

namespace zenith {
namespace {

using enum SystemCallKind;

// The fields of /proc/TID/syscall: the number, six arguments and two registers.
constexpr size_t kFieldCount = 9;
constexpr size_t kDescriptorIndex = 1;
constexpr size_t kStackPointerIndex = 7;

constexpr int64_t kNoNumber = INT64_MAX;
constexpr int64_t kGetxattratNumber = 464;  // On every architecture, since Linux 6.13.
constexpr int64_t kListxattratNumber = 465;

struct SystemCall {
  int64_t number;
  int64_t i386_number;
  SystemCallKind kind;
  size_t flags_index = 0;  // Of the field that may hold AT_EMPTY_PATH, or 0.
};

constexpr auto kSystemCalls = std::to_array<SystemCall>({
    {SYS_fstat, 197, kDescriptor},
    {SYS_fchdir, 133, kDescriptor},
    {SYS_fgetxattr, 231, kDescriptor},
    {SYS_flistxattr, 234, kDescriptor},
    {SYS_inotify_add_watch, 292, kWatch},
    {SYS_fanotify_mark, 339, kWatch},
    {SYS_mount, 21, kWatch},
    {SYS_statx, 383, kPath, 3},
    {SYS_newfstatat, 300, kPath, 4},
    {kGetxattratNumber, kGetxattratNumber, kPath, 3},
    {kListxattratNumber, kListxattratNumber, kPath, 3},
    {SYS_openat, 295, kPath},
    {SYS_openat2, 437, kPath},
    {SYS_faccessat, 307, kPath},
    {SYS_faccessat2, 439, kPath},  // Repeated even with an empty path.
    {SYS_readlinkat, 305, kPath},
    {SYS_chdir, 12, kPath},
    {SYS_chroot, 61, kPath},
    {SYS_execve, 11, kPath},
    {SYS_execveat, 358, kPath},
    {SYS_statfs, 268, kPath},
    {SYS_getxattr, 229, kPath},
    {SYS_lgetxattr, 230, kPath},
    {SYS_listxattr, 232, kPath},
    {SYS_llistxattr, 233, kPath},
#ifdef __x86_64__
    {SYS_open, 5, kPath},
    {SYS_stat, 195, kPath},
    {SYS_lstat, 196, kPath},
    {SYS_access, 33, kPath},
    {SYS_readlink, 85, kPath},
    {kNoNumber, 106, kPath},  // The i386 stat, lstat and fstat without large file support.
    {kNoNumber, 107, kPath},
    {kNoNumber, 108, kDescriptor},
#endif
});

#ifdef __x86_64__
constexpr bool kRunsI386Programs = true;
#else
constexpr bool kRunsI386Programs = false;
#endif

// Decides whether a call with AT_EMPTY_PATH has an empty path, without reading the thread's memory,
// where a page fault could wait for any file system. A GETATTR of another inode than that of
// `descriptor` must belong to a path walk. A kernel whose fdinfo lacks the inode number (before
// Linux 5.14) repeats the call even with an empty path, as every kernel does for AT_FDCWD.
bool IsDescriptorOfInode(ThreadId thread_id, int32_t descriptor, uint64_t inode_number) {
  if (descriptor < 0) return false;
  const StatusOr<std::string> text =
      ReadThreadFile(thread_id, fmt::format("fdinfo/{}", descriptor));
  return !text.ok() || ParseUint64(GetProcessStatusField(*text, "ino")) == inode_number;
}

// Refines `kind` with the thread's kernel stack, which is unreadable without CAP_SYS_ADMIN.
SystemCallKind ApplyKernelStack(ThreadId thread_id, SystemCallKind kind) {
  if (kind == kDescriptor || kind == kNotBlocked) return kind;
  const std::string stack = ReadThreadFile(thread_id, "stack").value_or("");
  // The open of a FIFO can wait indefinitely after its walk.
  if (stack.find(" fifo_open") != stack.npos) return kDescriptor;
  // filename_lookup repeats its walk after ESTALE, whichever system call it serves.
  if (stack.find(" filename_lookup") != stack.npos) return kPath;
  return kind == kWatch && stack.empty() ? kPath : kind;
}

}  // namespace

SystemCallKind ReadSystemCallKind(ThreadId thread_id, uint64_t inode_number) {
  if (!HasBroker()) {
    const StatusOr<std::string> text = ReadThreadFile(thread_id, "syscall");
    if (!text.ok()) return kUnreadable;
    return ApplyKernelStack(thread_id, ClassifySystemCall(*text, thread_id, inode_number));
  }
  const auto reply = CallBroker(
      {BrokerOperation::kReadSystemCallKind, fmt::format("{} {}", thread_id, inode_number)});
  return reply.ok() ? static_cast<SystemCallKind>(reply->bytes[0]) : kUnreadable;
}

SystemCallKind ClassifySystemCall(std::string_view text, ThreadId thread_id,
                                  uint64_t inode_number) {
  if (text.starts_with("running")) return kNotBlocked;
  std::vector<uint64_t> fields;
  for (const std::string_view field : SplitText(text, ' '))
    fields.push_back(std::strtoull(std::string(field).c_str(), nullptr, /*base=*/0));
  if (fields.size() < kFieldCount) return kOther;
  const bool is_32_bit = fields[kStackPointerIndex] <= UINT32_MAX;
  if (is_32_bit && !kRunsI386Programs) return kOther;
  const auto* call = std::ranges::find(kSystemCalls, static_cast<int64_t>(fields[0]),
                                       is_32_bit ? &SystemCall::i386_number : &SystemCall::number);
  if (call == kSystemCalls.end()) return kOther;
  const bool has_empty_path =
      call->flags_index != 0 && (fields[call->flags_index] & AT_EMPTY_PATH) != 0 &&
      IsDescriptorOfInode(thread_id, static_cast<int32_t>(fields[kDescriptorIndex]), inode_number);
  return has_empty_path ? kDescriptor : call->kind;
}

SystemCallKind HandleSystemCallRequest(std::string_view text) {
  const std::vector<std::string_view> fields = SplitText(text, ' ');
  return ReadSystemCallKind(ParseUint64(fields.front()).value_or(0),
                            ParseUint64(fields.back()).value_or(0));
}

}  // namespace zenith
