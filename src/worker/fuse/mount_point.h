// Mounts, configures and unmounts the kernel's side of a Zenith mount.
#pragma once

#include <sys/mount.h>
#include <sys/types.h>

#include <array>
#include <string>

#include "base/file_descriptor.h"
#include "base/status.h"

namespace zenith {

struct MountFlag {
  const char* name;
  unsigned long value;
};
// The flags that a user may choose.
inline constexpr std::array<MountFlag, 2> kMountFlags = {
    {{"noexec", MS_NOEXEC}, {"nosymfollow", MS_NOSYMFOLLOW}}};

struct KernelMountOptions {
  std::string source = "zenith";   // What `df` and `mount` show.
  bool allow_other_users = false;  // Root's mounts always do.
  unsigned long flags = 0;         // Of kMountFlags.
  std::string selinux_context;
};

struct PreparedMountPoint {
  std::string canonical_path;
  FileDescriptor lock;  // See LockMountPoint. Close it after mounting, and before forking.
};

// `path` must be a directory with no working Zenith mount on it. A Zenith mount whose processes are
// all gone is unmounted.
StatusOr<PreparedMountPoint> PrepareMountPoint(const std::string& path);

// Call after mounting. If a command that does not share the lock has mounted too, unmounts the top
// mount and returns kAlreadyExists.
Status UnmountIfStacked(const std::string& mount_point);

// Mounts read-only, nosuid and nodev, and returns the /dev/fuse descriptor. Uses fusermount3 if the
// caller may not mount.
StatusOr<FileDescriptor> MountFileSystem(const std::string& mount_point,
                                         const KernelMountOptions& options);

// Mounts the file system that `device` already serves, unless it is about to end. Needs
// CAP_SYS_ADMIN and Linux 5.15.
Status ReattachFileSystem(const FileDescriptor& device, const std::string& mount_point,
                          const KernelMountOptions& options);

// Sets or clears `flags`, which are of kMountFlags. A change needs CAP_SYS_ADMIN. The mount must be
// answering requests.
Status ChangeMountFlags(const std::string& mount_point, unsigned long flags, bool is_set);

// Applies the difference from `old_flags` to `new_flags`, which are of kMountFlags, if device
// `device_number` is mounted at the canonical `mount_point`. With `is_trial`, only checks that the
// caller may do so. Sends no request.
Status UpdateMountFlags(const std::string& mount_point, dev_t device_number,
                        unsigned long old_flags, unsigned long new_flags, bool is_trial);

// Returns the st_dev of `path` without a request to its file system.
StatusOr<dev_t> GetDeviceNumber(const std::string& path);

// Sets the kernel's read-ahead window for the mount. Only root may; call before the INIT reply.
Status SetKernelReadAhead(dev_t device_number, uint64_t read_ahead_bytes);

// Makes the kernel drop the inodes of the mount that no process uses, with their cached pages.
// Needs CAP_SYS_ADMIN. Takes time in proportion to their number.
Status DropUnusedInodes(const std::string& mount_point, dev_t device_number);

// Detaches the mount at `mount_point` even if it is in use, provided it is device `device_number`.
Status UnmountFileSystem(const std::string& mount_point, dev_t device_number);

// Returns the root of a detached copy of the mount. It keeps the file system alive while it is
// open, but not `mount_point` busy. Sends no request. Needs CAP_SYS_ADMIN.
StatusOr<FileDescriptor> CloneMount(const std::string& mount_point, dev_t device_number);

}  // namespace zenith
