// The control channel of a mount: JSON requests and replies carried by an ioctl on any of its
// directories. Unlike a socket, it is reachable from every namespace that sees the mount, the
// kernel reports the caller's user ID, and a request survives a crash of the daemon.
//
// A request is an object with a "command". A reply is an object; one with "error" is a failure.
#pragma once

#include <sys/ioctl.h>

#include <array>
#include <cstdint>

namespace zenith {

// The argument of the ioctl, in both directions. A reply that does not fit is read in further calls
// that repeat `reply_id` and advance `offset`.
struct ControlMessage {
  uint64_t reply_id;    // 0 in a new request.
  uint32_t offset;      // Of `data` in the reply.
  uint32_t total_size;  // Of the request or the reply.
  std::array<char, 3968> data;
};

inline constexpr uint32_t kControlIoctl = _IOWR('Z', 0xe1, ControlMessage);

}  // namespace zenith
