#include "worker/fuse/preload_message.h"

#include <sys/socket.h>

#include <cstring>

namespace zenith {
namespace {

// The arguments of sendmsg or recvmsg for a header, its records and one descriptor.
struct SocketMessage {
  SocketMessage(const PreloadHeader& header, std::string_view records)
      : vectors{{{const_cast<PreloadHeader*>(&header), sizeof(header)},
                 {const_cast<char*>(records.data()), records.size()}}} {}

  std::array<iovec, 2> vectors;
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  msghdr fields{.msg_iov = vectors.data(),
                .msg_iovlen = vectors.size(),
                .msg_control = control.data(),
                .msg_controllen = control.size()};
};

}  // namespace

bool SendPreloadMessage(int socket, const PreloadHeader& header, std::string_view records,
                        const FileDescriptor& mount) {
  SocketMessage message(header, records);
  if (const int descriptor = mount.get(); mount.is_valid()) {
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

bool ReceivePreloadMessage(int socket, PreloadMessage& message, FileDescriptor& mount) {
  SocketMessage received(message.header, {message.buffer.data(), message.buffer.size()});
  const ssize_t size = recvmsg(socket, &received.fields, MSG_DONTWAIT);
  if (size < static_cast<ssize_t>(sizeof(PreloadHeader))) return false;
  message.records = {message.buffer.data(), size - sizeof(PreloadHeader)};
  if (const cmsghdr* control = CMSG_FIRSTHDR(&received.fields)) {
    int descriptor = -1;
    std::memcpy(&descriptor, CMSG_DATA(control), sizeof(descriptor));
    mount = FileDescriptor(descriptor);
  }
  return true;
}

}  // namespace zenith
