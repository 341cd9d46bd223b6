#include "base/confined_file_system.h"

#include <dirent.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>

#include <cerrno>
#include <climits>
#include <filesystem>

#include "base/mutex.h"
#include "base/text.h"

namespace zenith {
namespace {

constexpr int kMaxLinkCount = 40;

using SharedDescriptor = std::shared_ptr<const FileDescriptor>;

Status MakeLinkError(const std::string& name, const std::string& path) {
  return PermissionDeniedError(
      "cannot open {}: {} is a symbolic link that another user may control", Quote(path),
      Quote(name));
}

bool IsTrustedLink(const struct stat& link) {
  // In a user namespace, the host's root has the user ID that owns "/".
  struct stat root {};
  if (stat("/", &root) != 0) return false;
  // With a second hard link, another user may have placed a trusted user's link here.
  return link.st_nlink == 1 &&
         (link.st_uid == 0 || link.st_uid == root.st_uid || link.st_uid == geteuid());
}

// Opens directories with O_PATH one component at a time, so that each link can be examined.
struct DirectoryWalk {
  StatusOr<FileDescriptor> OpenPath(int start_descriptor, const std::filesystem::path& path) {
    FileDescriptor current(
        openat(start_descriptor, path.is_absolute() ? "/" : ".", O_PATH | O_CLOEXEC));
    if (!current.is_valid()) return PathError("open", described_path);
    for (const std::filesystem::path& name : path.relative_path()) {
      if (name.empty()) continue;
      ZENITH_ASSIGN_OR_RETURN(current, OpenChild(current.get(), name));
    }
    return current;
  }

  StatusOr<FileDescriptor> OpenChild(int parent_descriptor, const std::string& name) {
    constexpr int kFlags = O_PATH | O_NOFOLLOW | O_CLOEXEC;
    // Only with O_DIRECTORY does the kernel trigger an automount.
    FileDescriptor child(openat(parent_descriptor, name.c_str(), kFlags | O_DIRECTORY));
    if (child.is_valid()) return child;
    if (errno == ENOENT && should_create && mkdirat(parent_descriptor, name.c_str(), 0755) != 0 &&
        errno != EEXIST) {
      return PathError("create directory", described_path);
    }
    child.Reset(openat(parent_descriptor, name.c_str(), kFlags));
    struct stat info {};
    if (!child.is_valid() || fstat(child.get(), &info) != 0) {
      return PathError("open", described_path);
    }
    if (S_ISDIR(info.st_mode)) return child;
    if (!S_ISLNK(info.st_mode)) return PathError("open", described_path, ENOTDIR);
    if (!IsTrustedLink(info) || remaining_link_count-- <= 0)
      return MakeLinkError(name, described_path);
    std::string target(PATH_MAX, '\0');
    const ssize_t size = readlinkat(child.get(), "", target.data(), target.size());
    if (size < 0) return PathError("open", described_path);
    return OpenPath(parent_descriptor, target.substr(0, size));
  }

  const std::string& described_path;  // For error messages.
  bool should_create = false;
  int remaining_link_count = 0;
};

class ConfinedFileSystem final : public FileSystem {
 public:
  explicit ConfinedFileSystem(std::string directory) : directory_(std::move(directory)) {}

  StatusOr<FileDescriptor> OpenDescriptor(const std::string& path, int flags,
                                          mode_t permissions) override {
    ZENITH_ASSIGN_OR_RETURN(const Location location, LocateEntry(path));
    // A FIFO must not block the call, and O_TRUNC has to wait for the checks.
    FileDescriptor file(openat(location.parent.get(), location.name.c_str(),
                               (flags & ~O_TRUNC) | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC,
                               permissions));
    if (!file.is_valid()) {
      return errno == ELOOP ? MakeLinkError(location.name, path) : PathError("open", path);
    }
    struct stat opened {};
    if (fstat(file.get(), &opened) != 0) return PathError("stat", path);
    if (S_ISFIFO(opened.st_mode)) return PermissionDeniedError("{} is a FIFO", Quote(path));
    if ((flags & O_ACCMODE) == O_RDONLY) return file;
    // The descriptor's link count would also be 1 if a hard link was removed after the open.
    ZENITH_ASSIGN_OR_RETURN(const struct stat named, GetAttributes(location, path));
    if (named.st_nlink != 1 || named.st_ino != opened.st_ino || named.st_dev != opened.st_dev) {
      return PermissionDeniedError("cannot write {}: it has another hard link; remove it",
                                   Quote(path));
    }
    if ((flags & O_TRUNC) != 0 && ftruncate(file.get(), 0) != 0) return PathError("truncate", path);
    return file;
  }

  StatusOr<FileInfo> GetFileInfo(const std::string& path) override {
    ZENITH_ASSIGN_OR_RETURN(const Location location, LocateEntry(path));
    ZENITH_ASSIGN_OR_RETURN(const struct stat info, GetAttributes(location, path));
    return MakeFileInfo(info);
  }

  StatusOr<std::vector<std::string>> ListDirectory(const std::string& path) override {
    ZENITH_ASSIGN_OR_RETURN(FileDescriptor directory, OpenDescriptor(path + "/.", O_RDONLY, 0));
    const std::unique_ptr<DIR, int (*)(DIR*)> stream(fdopendir(directory.get()), closedir);
    if (stream == nullptr) return PathError("list", path);
    directory.Release();
    std::vector<std::string> names;
    while (true) {
      errno = 0;
      const dirent* entry = readdir(stream.get());
      if (entry == nullptr) break;
      const std::string_view name = entry->d_name;
      if (name != "." && name != "..") names.emplace_back(name);
    }
    if (errno != 0) return PathError("list", path);
    return names;
  }

  StatusOr<DiskSpace> GetDiskSpace(const std::string& path) override {
    ZENITH_ASSIGN_OR_RETURN(const FileDescriptor file, OpenDescriptor(path, O_RDONLY, 0));
    struct statvfs info {};
    if (fstatvfs(file.get(), &info) != 0) return PathError("measure free space of", path);
    return DiskSpace{info.f_blocks * info.f_frsize, info.f_bavail * info.f_frsize};
  }

  Status CreateDirectories(const std::string& path) override {
    return LocateEntry(path + "/.", /*should_create_parents=*/true).status();
  }

  Status RenameFile(const std::string& from, const std::string& to) override {
    ZENITH_ASSIGN_OR_RETURN(const Location source, LocateEntry(from));
    ZENITH_ASSIGN_OR_RETURN(const Location target, LocateEntry(to));
    const int result = renameat(source.parent.get(), source.name.c_str(), target.parent.get(),
                                target.name.c_str());
    return result == 0 ? OkStatus() : PathError("replace", to);
  }

  // Also removes an empty directory.
  Status RemoveFile(const std::string& path) override {
    ZENITH_ASSIGN_OR_RETURN(const Location location, LocateEntry(path));
    int result = unlinkat(location.parent.get(), location.name.c_str(), 0);
    if (result != 0 && errno == EISDIR)
      result = unlinkat(location.parent.get(), location.name.c_str(), AT_REMOVEDIR);
    return result == 0 ? OkStatus() : PathError("remove", path);
  }

 private:
  struct Location {
    FileDescriptor parent;
    std::string name;
  };

  static StatusOr<struct stat> GetAttributes(const Location& location, const std::string& path) {
    struct stat info {};
    if (fstatat(location.parent.get(), location.name.c_str(), &info, AT_SYMLINK_NOFOLLOW) != 0) {
      return PathError("stat", path);
    }
    return info;
  }

  // True if `root` was removed, or `directory_` is known to lead elsewhere.
  bool IsStale(const FileDescriptor& root) const {
    struct stat opened {};
    struct stat named {};
    if (fstat(root.get(), &opened) != 0 || opened.st_nlink == 0) return true;
    if (stat(directory_.c_str(), &named) != 0) return errno != EACCES;
    return named.st_ino != opened.st_ino || named.st_dev != opened.st_dev;
  }

  StatusOr<SharedDescriptor> OpenRoot(bool should_create) {
    const MutexLock lock(mutex_);
    if (root_ == nullptr || IsStale(*root_)) {
      root_ = nullptr;
      DirectoryWalk walk{directory_, should_create, kMaxLinkCount};
      ZENITH_ASSIGN_OR_RETURN(FileDescriptor root, walk.OpenPath(AT_FDCWD, directory_));
      root_ = std::make_shared<const FileDescriptor>(std::move(root));
    }
    return root_;
  }

  StatusOr<Location> LocateEntry(const std::string& path, bool should_create_parents = false) {
    const std::filesystem::path relative_path =
        std::filesystem::path(path).lexically_relative(directory_).lexically_normal();
    if (relative_path.empty() || *relative_path.begin() == "..") {
      return InvalidArgumentError("{} is outside {}", Quote(path), Quote(directory_));
    }
    ZENITH_ASSIGN_OR_RETURN(const SharedDescriptor root, OpenRoot(should_create_parents));
    DirectoryWalk walk{path, should_create_parents};
    ZENITH_ASSIGN_OR_RETURN(FileDescriptor parent,
                            walk.OpenPath(root->get(), relative_path.parent_path()));
    return Location{std::move(parent),
                    relative_path.has_filename() ? relative_path.filename() : "."};
  }

  const std::string directory_;
  Mutex mutex_;
  SharedDescriptor root_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace

std::unique_ptr<FileSystem> MakeConfinedFileSystem(std::string directory) {
  return std::make_unique<ConfinedFileSystem>(std::move(directory));
}

}  // namespace zenith
