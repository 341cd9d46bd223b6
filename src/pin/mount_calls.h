// System calls on mounts and namespaces. Mounts are named by descriptors, so that a path which a
// user replaces meanwhile cannot redirect a call. A failure sets errno.
#pragma once

#include <optional>
#include <string>

#include "base/file_descriptor.h"
#include "pin/mount_info.h"

namespace zenith {

// Returns "`operation`: " and the text of errno.
std::string DescribeErrno(const std::string& operation);

// Opens with O_PATH and follows no symbolic link. `path` must stay below `directory`, unless that
// is AT_FDCWD.
FileDescriptor OpenPath(int directory, const std::string& path);
// Returns no descriptor if `mount` is covered, or the user cannot reach it.
FileDescriptor OpenMount(const MountTable& table, const MountInfo& mount);
std::string GetDescriptorPath(const FileDescriptor& file);
bool IsDirectory(const FileDescriptor& file);

// Changes the flags or the propagation of the mount whose root is `target`.
bool CallMount(const FileDescriptor& target, unsigned long flags);
// Returns an unattached copy of the tree at `source`, with its flags (ro, nosuid, nodev).
FileDescriptor CloneMount(const FileDescriptor& source);
// `clone` goes on top of any mounts that cover `target`.
bool AttachMount(const FileDescriptor& clone, const FileDescriptor& target);

// For a file that accepts one write, and no pwrite. `path` is relative to /proc.
[[nodiscard]] bool WriteProcessFile(const std::string& path, const std::string& content);

// Moves the process to new user and mount namespaces, in which it keeps its user and group IDs.
// Returns an error message, or nullopt.
[[nodiscard]] std::optional<std::string> EnterUserNamespace();

}  // namespace zenith
