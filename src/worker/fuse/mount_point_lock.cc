#include "worker/fuse/mount_point_lock.h"

#include <poll.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>

#include <cerrno>

#include "base/clock.h"
#include "base/hash.h"
#include "base/logging.h"
#include "base/text.h"

namespace zenith {
namespace {

// The holder may itself wait for a mount that is starting.
constexpr int kTrustedHolderTimeoutMs = 120'000;
constexpr std::chrono::seconds kUntrustedHolderTimeout{5};
constexpr std::chrono::milliseconds kRetryInterval{10};

sockaddr_un MakeLockAddress(const std::string& mount_point) {
  struct stat mount_namespace = {};
  stat("/proc/self/ns/mnt", &mount_namespace);
  const std::string name =
      fmt::format("zenith-mount/{}/{}", mount_namespace.st_ino, ComputeHash(mount_point).ToHex());
  sockaddr_un address = {.sun_family = AF_UNIX};
  name.copy(address.sun_path + 1, sizeof(address.sun_path) - 1);
  return address;
}

// Returns the process ID of the holder if that is root or this user.
std::optional<pid_t> FindTrustedHolder(const FileDescriptor& connection) {
  ucred holder = {};
  socklen_t size = sizeof(holder);
  if (getsockopt(connection.get(), SOL_SOCKET, SO_PEERCRED, &holder, &size) != 0)
    return std::nullopt;
  return holder.uid == 0 || holder.uid == geteuid() ? std::optional(holder.pid) : std::nullopt;
}

}  // namespace

StatusOr<FileDescriptor> LockMountPoint(const std::string& mount_point) {
  const sockaddr_un unix_address = MakeLockAddress(mount_point);
  const auto* address = reinterpret_cast<const sockaddr*>(&unix_address);
  for (MonotonicTime start_time = GetMonotonicTime();
       GetMonotonicTime() - start_time < kUntrustedHolderTimeout;) {
    FileDescriptor descriptor(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
    if (bind(descriptor.get(), address, sizeof(unix_address)) == 0 &&
        listen(descriptor.get(), SOMAXCONN) == 0)
      return descriptor;
    if (errno != EADDRINUSE) return ErrnoError(errno, "lock the mount point " + Quote(mount_point));
    const std::optional<pid_t> holder_pid =
        connect(descriptor.get(), address, sizeof(unix_address)) == 0
            ? FindTrustedHolder(descriptor)
            : std::nullopt;
    if (!holder_pid) {
      std::this_thread::sleep_for(kRetryInterval);
      continue;
    }
    // The holder accepts no connection, and closing its socket resets them.
    pollfd reset_event = {descriptor.get(), POLLIN, 0};
    if (TEMP_FAILURE_RETRY(poll(&reset_event, 1, kTrustedHolderTimeoutMs)) == 0) {
      return DeadlineExceededError(
          "process {} has been mounting {} for {} s; end it, and try again", *holder_pid,
          Quote(mount_point), kTrustedHolderTimeoutMs / 1000);
    }
    start_time = GetMonotonicTime();
  }
  LogWarning("ignoring another user's lock on the mount point {}", Quote(mount_point));
  return FileDescriptor();
}

}  // namespace zenith
