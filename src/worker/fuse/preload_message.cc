#include "worker/fuse/preload_message.h"

#include "base/descriptor_passing.h"

namespace zenith {

bool SendPreloadMessage(int socket, const PreloadHeader& header, std::string_view records,
                        const FileDescriptor& mount) {
  std::array<iovec, 2> parts = {{{const_cast<PreloadHeader*>(&header), sizeof(header)},
                                 {const_cast<char*>(records.data()), records.size()}}};
  return SendWithDescriptor(socket, parts, mount.get());
}

bool ReceivePreloadMessage(int socket, PreloadMessage& message, FileDescriptor& mount) {
  std::array<iovec, 2> parts = {
      {{&message.header, sizeof(message.header)}, {message.buffer.data(), message.buffer.size()}}};
  const ssize_t size = ReceiveWithDescriptor(socket, parts, mount);
  if (size < static_cast<ssize_t>(sizeof(PreloadHeader))) return false;
  message.records = {message.buffer.data(), size - sizeof(PreloadHeader)};
  return true;
}

}  // namespace zenith
