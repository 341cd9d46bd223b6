// Lets a new `zenith mount` reuse the daemon of an earlier one, which a container or a job has kept
// alive after the unmount. Otherwise each expiry of an automount would add a daemon and a cache.
//
// Both sides derive `name` from everything that determines the daemon's behaviour, and accept only
// a process of their own user.
#pragma once

#include <functional>
#include <string>
#include <thread>

#include "base/file_descriptor.h"
#include "base/status.h"

namespace zenith {

// Hands out the /dev/fuse descriptor on an abstract Unix socket, until it is destroyed.
class ReattachmentServer {
 public:
  // `is_reusable` runs on the server's thread. Does nothing if `name` is empty or in use.
  ReattachmentServer(const std::string& name, int device_descriptor,
                     std::function<bool()> is_reusable);
  ~ReattachmentServer();

 private:
  FileDescriptor socket_;
  std::jthread thread_;
};

// Returns the /dev/fuse descriptor of the daemon that serves `name`.
StatusOr<FileDescriptor> RequestDevice(const std::string& name);

}  // namespace zenith
