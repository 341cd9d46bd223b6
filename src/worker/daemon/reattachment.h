// Lets a new `zenith mount` reuse the daemon of an earlier one, which a container or a job has kept
// alive after the unmount. Otherwise each expiry of an automount would add a daemon and a cache.
//
// Both sides derive `name` from everything that determines the daemon's behaviour, and accept only
// a process of the mounting user.
#pragma once

#include <functional>
#include <string>
#include <thread>

#include "base/file_descriptor.h"
#include "base/status.h"

namespace zenith {

// Returns an abstract Unix socket, or none if `name` is empty or in use. Call before
// DropPrivileges, because a client checks the user who made this call.
FileDescriptor ListenForReattachment(const std::string& name);

// Hands out the /dev/fuse descriptor on a listening socket, until it is destroyed.
class ReattachmentServer {
 public:
  // `is_reusable` runs on the server's thread. Does nothing if `socket` is invalid.
  ReattachmentServer(FileDescriptor socket, int device_descriptor,
                     std::function<bool()> is_reusable);
  ~ReattachmentServer();

 private:
  FileDescriptor socket_;
  FileDescriptor stop_event_;
  std::jthread thread_;
};

// Returns the /dev/fuse descriptor of the daemon that serves `name`. If that daemon's file system
// has ended, waits for its exit, which releases its cache, and fails.
StatusOr<FileDescriptor> RequestDevice(const std::string& name);

}  // namespace zenith
