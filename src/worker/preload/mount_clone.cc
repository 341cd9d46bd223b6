#include "worker/preload/mount_clone.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/mount.h>

#include <cerrno>
#include <vector>

#include "base/process.h"
#include "base/text.h"
#include "worker/fuse/mount_point.h"

namespace zenith {
namespace {

struct CloneRequest {
  const char* mount_point = nullptr;
  int descriptor = -1;
  int error_number = EINTR;
};

// Shares the memory and descriptors of its parent, which is suspended meanwhile.
int CloneInChild(void* argument) {
  auto& request = *static_cast<CloneRequest*>(argument);
  request.descriptor = open_tree(AT_FDCWD, request.mount_point,
                                 OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC | AT_NO_AUTOMOUNT);
  request.error_number = errno;
  return 0;
}

}  // namespace

StatusOr<FileDescriptor> CloneMountAsAnyUser(const std::string& mount_point, dev_t device_number) {
  StatusOr<FileDescriptor> mount = CloneMount(mount_point, device_number);
  if (!absl::IsPermissionDenied(mount.status())) return mount;
  CloneRequest request{mount_point.c_str()};
  std::vector<char> stack(256 * kKiB);
  const pid_t process_id =
      clone(&CloneInChild, stack.data() + stack.size(),
            CLONE_NEWUSER | CLONE_NEWNS | CLONE_VM | CLONE_FILES | CLONE_VFORK | SIGCHLD, &request);
  if (process_id < 0)
    return ErrnoError(errno, "cloning the mount needs CAP_SYS_ADMIN or a user namespace");
  WaitForProcess(process_id).IgnoreError();
  if (request.descriptor < 0)
    return ErrnoError(request.error_number, "cannot clone the mount " + Quote(mount_point));
  return FileDescriptor(request.descriptor);
}

}  // namespace zenith
