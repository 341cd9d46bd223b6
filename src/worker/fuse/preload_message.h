// The messages from a worker to its preload process, on SOCK_SEQPACKET sockets.
#pragma once

#include <array>
#include <optional>
#include <string_view>

#include "base/clock.h"
#include "base/file_descriptor.h"
#include "base/text.h"

namespace zenith {

struct PreloadHeader {
  MonotonicTime send_time;
  std::array<char, 48> tree_path{};  // From the mount's root; NUL-terminated.
};

struct PreloadMessage {
  PreloadHeader header;
  std::string_view records;  // An encoded PreloadList, in `buffer`. A longer one is truncated.
  std::array<char, 64 * kKiB> buffer;
};

// Passes `mount` along if it is valid. Never blocks. Returns false if the message was not sent.
bool SendPreloadMessage(int socket, const PreloadHeader& header, std::string_view records,
                        const FileDescriptor& mount);

// Replaces `mount` if the message carries a descriptor. Returns false if no message is queued.
// Async-signal-safe.
bool ReceivePreloadMessage(int socket, PreloadMessage& message, FileDescriptor& mount);

}  // namespace zenith
