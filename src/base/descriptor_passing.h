// Sends messages that carry a descriptor over a Unix socket. Thread-safe; never blocks.
#pragma once

#include <sys/uio.h>

#include <span>

#include "base/file_descriptor.h"

namespace zenith {

inline constexpr size_t kMaxPassedDescriptors = 2;

// Sends the concatenation of `parts`, with `descriptors` up to the first negative one.
bool SendWithDescriptors(int socket, std::span<iovec> parts, std::span<const int> descriptors);
inline bool SendWithDescriptor(int socket, std::span<iovec> parts, int descriptor) {
  return SendWithDescriptors(socket, parts, {&descriptor, 1});
}

// Fills `parts` from one message, and returns its size, or -1. The descriptors of the message
// replace the first of `descriptors`.
ssize_t ReceiveWithDescriptors(int socket, std::span<iovec> parts,
                               std::span<FileDescriptor> descriptors);
inline ssize_t ReceiveWithDescriptor(int socket, std::span<iovec> parts,
                                     FileDescriptor& descriptor) {
  return ReceiveWithDescriptors(socket, parts, {&descriptor, 1});
}

}  // namespace zenith
