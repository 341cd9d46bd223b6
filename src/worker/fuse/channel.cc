#include "worker/fuse/channel.h"

#include <fcntl.h>
#include <sys/ioctl.h>
#include <sys/uio.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstring>

#include "base/logging.h"
#include "base/process.h"

namespace zenith {
namespace {

// No dentry has this name, because the VFS resolves it without a lookup.
constexpr std::string_view kBarrierName = "..";
constexpr size_t kMaxBatchMessageCount = 32768;
// Marks the `unique` of an INTERRUPT for the request with the remaining bits.
constexpr uint64_t kInterruptBit = 1;

std::string EncodeNotification(fuse_notify_code code, std::string_view payload) {
  const fuse_out_header header = {
      .len = static_cast<uint32_t>(sizeof(fuse_out_header) + payload.size()),
      .error = code,
      .unique = 0};
  return std::string(GetStructureBytes(header)).append(payload);
}

// A negative `offset` keeps the pages.
std::string EncodeInodeInvalidation(uint64_t node_id, int64_t offset = 0) {
  const fuse_notify_inval_inode_out argument = {.ino = node_id, .off = offset, .len = 0};
  return EncodeNotification(FUSE_NOTIFY_INVAL_INODE, GetStructureBytes(argument));
}

// Returns 0 or an errno. ENOENT means that the kernel has nothing to invalidate.
int WriteNotification(int descriptor, const std::string& message) {
  return write(descriptor, message.data(), message.size()) >= 0 || errno == ENOENT ? 0 : errno;
}

}  // namespace

std::string GetKernelRelease() {
  utsname names = {};
  uname(&names);
  return names.release;
}

bool InvalidatesOnlyPositiveEntries(const std::string& kernel_release) {
  return strverscmp(kernel_release.c_str(), "6.19") >= 0 &&
         strverscmp(kernel_release.c_str(), "7.2") < 0;
}

StatusOr<FileDescriptor> CloneDevice(int descriptor) {
  FileDescriptor clone(open("/dev/fuse", O_RDWR | O_CLOEXEC));
  auto source = static_cast<uint32_t>(descriptor);
  if (!clone.is_valid() || ioctl(clone.get(), FUSE_DEV_IOC_CLONE, &source) != 0)
    return ErrnoError(errno, "clone /dev/fuse");
  return clone;
}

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
  if (error_observer_) error_observer_(request, error_number);
  WriteReply(request, error_number, {});
}

// The kernel ignores a successful reply to an INTERRUPT, once it has looked up the request.
bool Channel::IsAnswered(const Request& request) const {
  const fuse_out_header header = {.len = sizeof(header),
                                  .unique = request.header().unique | kInterruptBit};
  return write(descriptor_, &header, sizeof(header)) < 0 && errno == ENOENT;
}

void Channel::WriteReply(const Request& request, int error_number, std::string_view payload) const {
  fuse_out_header header = {.len = static_cast<uint32_t>(sizeof(fuse_out_header) + payload.size()),
                            .error = -error_number,
                            .unique = request.header().unique};
  const std::array<iovec, 2> vectors = {
      {{&header, sizeof(header)}, {const_cast<char*>(payload.data()), payload.size()}}};
  if (writev(descriptor_, vectors.data(), payload.empty() ? 1 : 2) < 0 && errno != ENOENT &&
      errno != ENODEV) {
    LogError("{}",
             ErrnoError(errno, fmt::format("reply to FUSE opcode {}", request.header().opcode)));
  }
}

void Channel::InvalidateInode(uint64_t node_id) const {
  WriteNotification(descriptor_, EncodeInodeInvalidation(node_id));
}

void Channel::InvalidateAttributes(uint64_t node_id) const {
  WriteNotification(descriptor_, EncodeInodeInvalidation(node_id, /*offset=*/-1));
}

Status Channel::FlushIfFull(InvalidationBatch& batch) const {
  if (batch.messages().size() < kMaxBatchMessageCount) return OkStatus();
  return ApplyInvalidations(std::exchange(batch, {}));
}

Status Channel::PruneInodes(std::span<const uint32_t> node_ids) const {
  constexpr int kNotifyPrune = 9;  // FUSE_NOTIFY_PRUNE, which older headers lack.
  struct Message {
    fuse_out_header header = {.error = kNotifyPrune};
    uint32_t count = 0;
    std::array<uint32_t, 3> padding = {};
    std::array<uint64_t, 512> node_ids = {};
  } message;
  const Status status = RunInChildProcess(child_descriptor_, [&] {
    for (; !node_ids.empty(); node_ids = node_ids.subspan(message.count)) {
      message.count = std::min(node_ids.size(), message.node_ids.size());
      std::ranges::copy(node_ids.first(message.count), message.node_ids.begin());
      message.header.len = offsetof(Message, node_ids) + message.count * sizeof(uint64_t);
      if (write(child_descriptor_, &message, message.header.len) < 0) return errno;
    }
    return 0;
  });
  return AddContext(status, "dropping inodes needs CAP_SYS_ADMIN or Linux 6.18");
}

Status Channel::ApplyInvalidations(const InvalidationBatch& batch) const {
  if (batch.messages().empty()) return OkStatus();
  const Status status = RunInChildProcess(child_descriptor_, [&] {
    for (const std::string& message : batch.messages()) {
      if (const int error_number = WriteNotification(child_descriptor_, message))
        return error_number;
    }
    return 0;
  });
  return AddContext(status, "cannot invalidate kernel caches");
}

}  // namespace zenith
