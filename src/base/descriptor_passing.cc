#include "base/descriptor_passing.h"

#include <sys/socket.h>

#include <array>
#include <cstring>

namespace zenith {
namespace {

// The arguments of sendmsg or recvmsg, with space for one descriptor.
struct SocketMessage {
  explicit SocketMessage(std::span<iovec> parts)
      : fields{.msg_iov = parts.data(),
               .msg_iovlen = parts.size(),
               .msg_control = control.data(),
               .msg_controllen = control.size()} {}

  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  msghdr fields;
};

}  // namespace

bool SendWithDescriptor(int socket, std::span<iovec> parts, int descriptor) {
  SocketMessage message(parts);
  if (descriptor >= 0) {
    cmsghdr* control = CMSG_FIRSTHDR(&message.fields);
    control->cmsg_len = CMSG_LEN(sizeof(descriptor));
    control->cmsg_level = SOL_SOCKET;
    control->cmsg_type = SCM_RIGHTS;
    std::memcpy(CMSG_DATA(control), &descriptor, sizeof(descriptor));
  } else {
    message.fields.msg_controllen = 0;
  }
  return sendmsg(socket, &message.fields, MSG_DONTWAIT | MSG_NOSIGNAL) > 0;
}

ssize_t ReceiveWithDescriptor(int socket, std::span<iovec> parts, FileDescriptor& descriptor) {
  SocketMessage message(parts);
  // The padding of `control` would let the kernel install a second descriptor, which would leak.
  message.fields.msg_controllen = CMSG_LEN(sizeof(int));
  const ssize_t size = recvmsg(socket, &message.fields, MSG_DONTWAIT | MSG_CMSG_CLOEXEC);
  if (const cmsghdr* control = size > 0 ? CMSG_FIRSTHDR(&message.fields) : nullptr) {
    int received = -1;
    std::memcpy(&received, CMSG_DATA(control), sizeof(received));
    descriptor = FileDescriptor(received);
  }
  return size;
}

}  // namespace zenith
