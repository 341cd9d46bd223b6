// Sends messages that carry a descriptor over a Unix socket. Thread-safe; never blocks.
#pragma once

#include <sys/uio.h>

#include <span>

#include "base/file_descriptor.h"

namespace zenith {

// Sends the concatenation of `parts`, with `descriptor` unless that is negative.
bool SendWithDescriptor(int socket, std::span<iovec> parts, int descriptor);

// Fills `parts` from one message, and returns its size, or -1. If the message has a descriptor, it
// replaces `descriptor`.
ssize_t ReceiveWithDescriptor(int socket, std::span<iovec> parts, FileDescriptor& descriptor);

}  // namespace zenith
