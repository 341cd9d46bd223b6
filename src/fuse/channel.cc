#include "fuse/channel.h"

#include <sys/prctl.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <csignal>

#include "base/logging.h"
#include "base/process.h"
#include "fuse/core_follower.h"

namespace zenith {
namespace {

// No dentry has this name, because the VFS resolves it without a lookup.
constexpr std::string_view kBarrierName = "..";

std::string EncodeNotification(fuse_notify_code code, std::string_view payload) {
  const fuse_out_header header = {
      .len = static_cast<uint32_t>(sizeof(fuse_out_header) + payload.size()),
      .error = code,
      .unique = 0};
  return std::string(GetStructureBytes(header)).append(payload);
}

std::string EncodeInodeInvalidation(uint64_t node_id) {
  const fuse_notify_inval_inode_out argument = {.ino = node_id, .off = 0, .len = 0};
  return EncodeNotification(FUSE_NOTIFY_INVAL_INODE, GetStructureBytes(argument));
}

// Returns 0 or an errno. ENOENT means that the kernel has nothing to invalidate.
int WriteNotification(int descriptor, const std::string& message) {
  return write(descriptor, message.data(), message.size()) >= 0 || errno == ENOENT ? 0 : errno;
}

// Runs in the child of a multi-threaded process: async-signal-safe calls only.
[[noreturn]] void WriteNotificationsAndExit(int descriptor, const InvalidationBatch& batch,
                                            pid_t parent_pid) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() != parent_pid) _exit(ESRCH);
  // The sockets and locks of a killed parent must not outlive it.
  close_range(0, descriptor - 1, 0);
  close_range(descriptor + 1, ~0U, 0);
  for (const std::string& message : batch.messages()) {
    if (const int error_number = WriteNotification(descriptor, message); error_number != 0)
      _exit(error_number);
  }
  _exit(0);
}

}  // namespace

void InvalidationBatch::AddEntry(uint64_t parent_id, std::string_view name) {
  fuse_notify_inval_entry_out argument = {};
  argument.parent = parent_id;
  argument.namelen = static_cast<uint32_t>(name.size());
  std::string payload(GetStructureBytes(argument));
  payload.append(name).push_back('\0');
  messages_.push_back(EncodeNotification(FUSE_NOTIFY_INVAL_ENTRY, payload));
}

void InvalidationBatch::AddBarrier(uint64_t directory_id) { AddEntry(directory_id, kBarrierName); }

void InvalidationBatch::AddInode(uint64_t node_id) {
  messages_.push_back(EncodeInodeInvalidation(node_id));
}

void Channel::SendReply(const Request& request, std::string_view payload) const {
  WriteReply(request, 0, payload);
}

void Channel::SendError(const Request& request, int error_number) const {
  WriteReply(request, error_number, {});
}

void Channel::WriteReply(const Request& request, int error_number, std::string_view payload) const {
  fuse_out_header header = {.len = static_cast<uint32_t>(sizeof(fuse_out_header) + payload.size()),
                            .error = -error_number,
                            .unique = request.header().unique};
  const std::array<iovec, 2> vectors = {
      {{&header, sizeof(header)}, {const_cast<char*>(payload.data()), payload.size()}}};
  if (request.follower() != nullptr) request.follower()->PrepareReply(request.header().pid);
  if (writev(descriptor_, vectors.data(), payload.empty() ? 1 : 2) < 0 && errno != ENOENT &&
      errno != ENODEV) {
    LogError("{}",
             ErrnoError(errno, fmt::format("reply to FUSE opcode {}", request.header().opcode)));
  }
}

void Channel::InvalidateInode(uint64_t node_id) const {
  WriteNotification(descriptor_, EncodeInodeInvalidation(node_id));
}

Status Channel::ApplyInvalidations(const InvalidationBatch& batch) const {
  if (batch.messages().empty()) return OkStatus();
  const pid_t parent_pid = getpid();
  const pid_t child_pid = fork();
  if (child_pid < 0) return ErrnoError(errno, "fork the invalidation process");
  if (child_pid == 0) WriteNotificationsAndExit(descriptor_, batch, parent_pid);
  ZENITH_ASSIGN_OR_RETURN(const int wait_status, WaitForProcess(child_pid));
  if (WIFSIGNALED(wait_status)) {
    return AbortedError("the invalidation process received signal {}", WTERMSIG(wait_status));
  }
  if (WEXITSTATUS(wait_status) == 0) return OkStatus();
  return ErrnoError(WEXITSTATUS(wait_status), "invalidate kernel caches");
}

}  // namespace zenith
