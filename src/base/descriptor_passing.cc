#include "base/descriptor_passing.h"

#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cstring>

namespace zenith {
namespace {

// The arguments of sendmsg or recvmsg, with space for kMaxPassedDescriptors.
struct SocketMessage {
  explicit SocketMessage(std::span<iovec> parts)
      : fields{.msg_iov = parts.data(),
               .msg_iovlen = parts.size(),
               .msg_control = control.data(),
               .msg_controllen = control.size()} {}

  alignas(cmsghdr) std::array<char, CMSG_SPACE(kMaxPassedDescriptors * sizeof(int))> control{};
  msghdr fields;
};

}  // namespace

bool SendWithDescriptors(int socket, std::span<iovec> parts, std::span<const int> descriptors) {
  SocketMessage message(parts);
  const size_t count = std::ranges::find_if(descriptors, [](int number) { return number < 0; }) -
                       descriptors.begin();
  const size_t size = std::min(count, kMaxPassedDescriptors) * sizeof(int);
  cmsghdr* control = CMSG_FIRSTHDR(&message.fields);
  control->cmsg_len = CMSG_LEN(size);
  control->cmsg_level = SOL_SOCKET;
  control->cmsg_type = SCM_RIGHTS;
  std::memcpy(CMSG_DATA(control), descriptors.data(), size);
  message.fields.msg_controllen = size > 0 ? CMSG_SPACE(size) : 0;
  return sendmsg(socket, &message.fields, MSG_DONTWAIT | MSG_NOSIGNAL) > 0;
}

ssize_t ReceiveWithDescriptors(int socket, std::span<iovec> parts,
                               std::span<FileDescriptor> descriptors) {
  SocketMessage message(parts);
  // More space would let the kernel install further descriptors, which would leak.
  message.fields.msg_controllen =
      CMSG_LEN(std::min(descriptors.size(), kMaxPassedDescriptors) * sizeof(int));
  const ssize_t size = recvmsg(socket, &message.fields, MSG_DONTWAIT | MSG_CMSG_CLOEXEC);
  const cmsghdr* control = size > 0 ? CMSG_FIRSTHDR(&message.fields) : nullptr;
  for (size_t index = 0; control && CMSG_LEN(index * sizeof(int)) < control->cmsg_len; ++index) {
    int received = -1;
    std::memcpy(&received, CMSG_DATA(control) + index * sizeof(int), sizeof(received));
    descriptors[index] = FileDescriptor(received);
  }
  return size;
}

}  // namespace zenith
