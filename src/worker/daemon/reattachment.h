// Lets a new `zenith mount` reuse the daemon of an earlier one, which a container or a job has kept
// alive after the unmount. Otherwise each expiry of an automount would add a daemon and a cache.
//
// Both sides derive `name` from everything that determines the daemon's behaviour. Whoever has the
// /dev/fuse descriptor can serve any bytes, and a container may share the mounting user's ID, the
// network namespace and directories. So the socket is in a subdirectory of the cache with mode
// 0700, and a client must also send a descriptor of the daemon's mount namespace.
#pragma once

#include <functional>
#include <string>
#include <thread>

#include "base/file_descriptor.h"
#include "base/status.h"

namespace zenith {

// Returns a listening socket, or none if `name` is empty or the socket cannot be created. Removes
// the sockets of daemons that have exited. Call before DropPrivileges.
FileDescriptor ListenForReattachment(const std::string& cache_directory, const std::string& name);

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
StatusOr<FileDescriptor> RequestDevice(const std::string& cache_directory, const std::string& name);

}  // namespace zenith
