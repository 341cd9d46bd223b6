#include "worker/job/private_directory.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/mount.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <filesystem>

#include "base/file_system.h"
#include "base/text.h"
#include "pin/mount_calls.h"

namespace zenith {
namespace {

namespace fs = std::filesystem;

// Returns the root of a new tmpfs on `target`.
StatusOr<FileDescriptor> MountTmpfs(const FileDescriptor& target, const std::string& path) {
  const FileDescriptor context(fsopen("tmpfs", FSOPEN_CLOEXEC));
  FileDescriptor root;
  if (context.is_valid() && fsconfig(context.get(), FSCONFIG_SET_STRING, "mode", "755", 0) == 0 &&
      fsconfig(context.get(), FSCONFIG_CMD_CREATE, nullptr, nullptr, 0) == 0) {
    root.Reset(fsmount(context.get(), FSMOUNT_CLOEXEC, 0));
  }
  if (!AttachMount(root, target)) return PathError("mount a tmpfs on", path);
  return root;
}

// Sets errno on failure. Sends no request to a file system that is mounted on the entry.
bool CopyEntry(const FileDescriptor& original, const FileDescriptor& copy, const char* name) {
  std::array<char, PATH_MAX> target = {};
  if (readlinkat(original.get(), name, target.data(), target.size() - 1) >= 0)
    return symlinkat(target.data(), copy.get(), name) == 0;
  const FileDescriptor source = OpenPath(original.get(), name);
  if (!source.is_valid()) return errno == ENOENT;
  const int result = IsDirectory(source) ? mkdirat(copy.get(), name, 0755)
                                         : mknodat(copy.get(), name, S_IFREG | 0644, 0);
  return result == 0 && AttachMount(CloneMount(source), OpenPath(copy.get(), name));
}

// Covers `ancestor` with a read-only copy of its entries, in which `path` is an empty directory.
Status ReplaceAncestor(const fs::path& ancestor, const fs::path& path) {
  std::error_code error;
  const fs::path working_directory = fs::current_path(error);
  ZENITH_ASSIGN_OR_RETURN(const std::vector<std::string> names,
                          GetRealFileSystem().ListDirectory(ancestor));
  const FileDescriptor original = OpenPath(AT_FDCWD, ancestor);
  ZENITH_ASSIGN_OR_RETURN(const FileDescriptor copy, MountTmpfs(original, ancestor));
  for (const std::string& name : names) {
    if (ancestor / name == path) continue;
    if (!CopyEntry(original, copy, name.c_str())) return PathError("bind", ancestor / name);
  }
  // The new root covers the old one, so the kernel does not take the job for a chrooted process,
  // which may create no user namespace. Unlike pivot_root, this also works on an initramfs.
  if (ancestor == "/" && chroot(GetDescriptorPath(copy).c_str()) != 0)
    return ErrnoError(errno, "change the root directory");
  const mode_t previous_mask = umask(022);
  const Status status = GetRealFileSystem().CreateDirectories(path);
  umask(previous_mask);
  ZENITH_RETURN_IF_ERROR(status);
  if (!CallMount(copy, MS_REMOUNT | MS_BIND | MS_RDONLY)) return PathError("remount", ancestor);
  // After ENOENT, the directory is in a replaced mount, and MountRevisions enters it.
  if (GetRelativePath(working_directory.native(), ancestor.native()) &&
      chdir(working_directory.c_str()) != 0 && errno != ENOENT) {
    return PathError("enter the working directory", working_directory);
  }
  return OkStatus();
}

// Returns the canonical form of `path`. Sends no request to a file system that is mounted there,
// which may be dead, hung or another user's.
StatusOr<fs::path> FindOrCreateDirectory(const std::string& path) {
  std::error_code error;
  const FileDescriptor existing(open(path.c_str(), O_PATH | O_CLOEXEC));
  const fs::path directory = existing.is_valid()
                                 ? fs::read_symlink(GetDescriptorPath(existing), error)
                                 : (fs::weakly_canonical(path, error) / "").parent_path();
  if (error) return ErrnoError(error.value(), Quote(path));
  if (existing.is_valid() && IsDirectory(existing)) return directory;
  fs::path ancestor = directory;
  while (!fs::exists(fs::symlink_status(ancestor, error))) ancestor = ancestor.parent_path();
  if (!fs::is_directory(ancestor, error))
    return InvalidArgumentError("{} is not a directory", Quote(ancestor.native()));
  if (ancestor == directory) return directory;
  const bool is_writable = ancestor != "/" && access(ancestor.c_str(), W_OK) == 0;
  // An automounter's directory refuses mkdir although it is writable.
  if (!is_writable || !GetRealFileSystem().CreateDirectories(directory).ok())
    ZENITH_RETURN_IF_ERROR(ReplaceAncestor(ancestor, directory));
  return directory;
}

}  // namespace

StatusOr<std::string> MakePrivateDirectory(const std::string& path) {
  if (mount(nullptr, "/", nullptr, MS_SLAVE | MS_REC, nullptr) != 0)
    return ErrnoError(errno, "change the propagation of mounts");
  ZENITH_ASSIGN_OR_RETURN(const fs::path directory, FindOrCreateDirectory(path));
  if (directory == "/") return InvalidArgumentError("{} is the root directory", Quote(path));
  // The host may have a Zenith mount here.
  ZENITH_RETURN_IF_ERROR(MountTmpfs(OpenPath(AT_FDCWD, directory), directory).status());
  return directory.native();
}

Status HideMount(const std::string& path) {
  const fs::path parent = fs::path(path).parent_path();
  struct statfs file_system = {};
  if (statfs(parent.c_str(), &file_system) != 0) return PathError("inspect", parent);
  if (file_system.f_type == AUTOFS_SUPER_MAGIC || access(parent.c_str(), W_OK) == 0) {
    return FailedPreconditionError("its parent {} is writable or belongs to autofs",
                                   Quote(parent.native()));
  }
  return ReplaceAncestor(parent, path);
}

}  // namespace zenith
