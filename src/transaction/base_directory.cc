#include "transaction/base_directory.h"

#include <absl/strings/cord.h>
#include <dirent.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/xattr.h>

#include <algorithm>
#include <array>
#include <cerrno>

#include "base/clock.h"
#include "base/user_namespace.h"

namespace zenith {
namespace {

constexpr char kErrorNumberPayload[] = "errno";

std::string GetRelativeBasePath(const WorkNode& node) {
  return "." + FormatTreePath(GetBasePath(node));
}

// True unless /proc shows that the thread is blocked in a system call other than readlink.
bool MayBeReadingLink(pid_t thread_id) {
  std::string text;
  const auto is_blocked = [&] {
    const std::string path = fmt::format("/proc/{}/syscall", thread_id);
    text = ReadFile(GetRealFileSystem(), path, kKiB).value_or("");
    return !text.starts_with("running");
  };
  PollUntil(is_blocked, std::chrono::seconds(5), std::chrono::microseconds(50));
  const std::optional<uint64_t> number = ParseUint64(SplitText(text, ' ')[0]);
#ifdef __x86_64__
  // The last two are readlink and readlinkat of i386.
  if (std::ranges::count(std::array<uint64_t, 3>{SYS_readlink, 85, 305}, number) > 0) return true;
#endif
  return !number || number == SYS_readlinkat;
}

}  // namespace

bool ShowsRealOwners() {
  static const bool kMapsOtherUsers = !IsSingleUserNamespace();
  return kMapsOtherUsers;
}

Status MakeFileSystemError(int error_number) {
  Status status = ErrnoError(error_number, "the view of the transaction");
  status.SetPayload(kErrorNumberPayload, absl::Cord(std::to_string(error_number)));
  return status;
}

int GetErrorNumber(const Status& status) {
  if (status.ok()) return 0;
  if (const auto payload = status.GetPayload(kErrorNumberPayload)) {
    return static_cast<int>(ParseUint64(std::string(*payload)).value_or(EIO));
  }
  return absl::IsResourceExhausted(status) ? ENOSPC : EIO;
}

StatusOr<bool> BaseDirectory::LoadAttributes(const std::string& path, WorkNode& node) const {
  struct stat attributes {};
  if (fstatat(root_.get(), path.c_str(), &attributes, AT_SYMLINK_NOFOLLOW) != 0) {
    if (errno == ENOENT) return false;
    return MakeFileSystemError(errno);
  }
  if (node.mode != 0 && (node.mode & S_IFMT) != (attributes.st_mode & S_IFMT)) return false;
  if (!node.has_own_mode) node.mode = attributes.st_mode;
  if (!node.has_own_uid) node.uid = ShowsRealOwners() ? attributes.st_uid : geteuid();
  if (!node.has_own_gid) node.gid = ShowsRealOwners() ? attributes.st_gid : getegid();
  const Timestamp mtime{attributes.st_mtim.tv_sec,
                        static_cast<uint32_t>(attributes.st_mtim.tv_nsec)};
  if (!node.has_own_mtime) node.mtime = mtime;
  if (node.ctime == Timestamp()) node.ctime = node.atime = mtime;
  if (!node.has_own_content) node.size = attributes.st_size;
  if (!S_ISLNK(node.mode)) return true;
  if (published_.variants().is_enabled && GetBasePath(node).front() != kReservedRootName) {
    ZENITH_ASSIGN_OR_RETURN(const EntryPtr link, published_.LoadEntry(GetBasePath(node)));
    node.symlink_target = link->symlink_target;
    node.size = node.symlink_target.size();
    return true;
  }
  std::array<char, kMaxSymlinkTargetBytes> target;
  const ssize_t size = readlinkat(root_.get(), path.c_str(), target.data(), target.size());
  if (size < 0) return MakeFileSystemError(errno);
  node.symlink_target.assign(target.data(), size);
  return true;
}

Status BaseDirectory::RefreshNodes() {
  for (auto& [id, node] : log_.nodes()) {
    if (node.link_count == 0) continue;
    node.size = node.symlink_target.size();
    if (node.has_own_content) {
      ZENITH_ASSIGN_OR_RETURN(const FileInfo info,
                              GetRealFileSystem().GetFileInfo(log_.GetContentPath(node)));
      node.size = info.size;
    }
    if (!log_.HasBaseEntry(node)) continue;
    ZENITH_ASSIGN_OR_RETURN(const bool exists, LoadAttributes(GetRelativeBasePath(node), node));
    if (!exists) {
      return DataLossError("the base revision has no entry {} of the logged type",
                           Quote(FormatTreePath(GetBasePath(node))));
    }
  }
  return OkStatus();
}

StatusOr<WorkNode*> BaseDirectory::FindChild(WorkNode& directory, const std::string& name) {
  if (name.size() > kMaxNameBytes) return MakeFileSystemError(ENAMETOOLONG);
  if (const auto found = directory.children.find(name); found != directory.children.end()) {
    return found->second;
  }
  if (directory.is_listed || !log_.HasBaseEntry(directory)) return nullptr;
  WorkNode loaded{.base_parent = &directory, .base_name = name, .link_count = 1};
  ZENITH_ASSIGN_OR_RETURN(const bool exists, LoadAttributes(GetRelativeBasePath(loaded), loaded));
  if (!exists) return nullptr;
  WorkNode& child = log_.AddNode();
  loaded.id = child.id;
  loaded.is_writable =
      directory.is_writable && (&directory != &log_.root() || name != kReservedRootName);
  child = std::move(loaded);
  return directory.children[name] = &child;
}

StatusOr<WorkNode*> BaseDirectory::LookUpName(WorkNode& directory, const std::string& name) {
  ZENITH_ASSIGN_OR_RETURN(WorkNode * child, FindChild(directory, name));
  if (child != nullptr) return child;
  std::string target = published_.variants().ExpandTarget(name);
  if (target == name) return nullptr;
  WorkNode*& link = expansions_[name];
  if (link == nullptr) {
    link = &log_.AddNode();
    link->mode = S_IFLNK | ACCESSPERMS;
    link->size = target.size();
    link->symlink_target = std::move(target);
    link->link_count = 1;
  }
  return link;
}

Status BaseDirectory::LoadChildren(WorkNode& directory) {
  if (directory.is_listed || !log_.HasBaseEntry(directory)) return OkStatus();
  ZENITH_ASSIGN_OR_RETURN(FileDescriptor descriptor, OpenEntry(directory));
  const std::unique_ptr<DIR, int (*)(DIR*)> stream(fdopendir(descriptor.get()), closedir);
  if (stream == nullptr) return MakeFileSystemError(errno);
  descriptor.Release();
  while (true) {
    errno = 0;
    const dirent* entry = readdir(stream.get());
    if (entry == nullptr) break;
    if (IsValidName(entry->d_name)) {
      ZENITH_RETURN_IF_ERROR(FindChild(directory, entry->d_name).status());
    }
  }
  if (errno != 0) return MakeFileSystemError(errno);
  directory.is_listed = true;
  return OkStatus();
}

std::string BaseDirectory::GetLinkTarget(const WorkNode& link, pid_t thread_id) const {
  std::string expansion = published_.variants().ExpandTarget(link.symlink_target);
  if (expansion == link.symlink_target || MayBeReadingLink(thread_id)) return link.symlink_target;
  return expansion;
}

StatusOr<uint32_t> BaseDirectory::LoadGroup(const WorkNode& node) {
  if (ShowsRealOwners() || node.has_own_gid || !log_.HasBaseEntry(node)) return node.gid;
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr entry, published_.LoadEntry(GetBasePath(node)));
  return entry->gid;
}

StatusOr<ExtendedAttributes> BaseDirectory::LoadExtendedAttributes(const WorkNode& node) {
  if (!log_.HasBaseEntry(node)) return ApplyAttributeChanges(node, {});
  // The mount tells without the network that an entry has none. It may be unable to show values.
  const std::string path =
      fmt::format("/proc/self/fd/{}/{}", root_.get(), GetRelativeBasePath(node));
  const ssize_t size = llistxattr(path.c_str(), nullptr, 0);
  if (size < 0) return MakeFileSystemError(errno);
  if (size == 0) return ApplyAttributeChanges(node, {});
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr entry, published_.LoadEntry(GetBasePath(node)));
  return ApplyAttributeChanges(node, entry->GetMetadata().attributes);
}

StatusOr<FileDescriptor> BaseDirectory::OpenEntry(const WorkNode& node) const {
  const std::string path = GetRelativeBasePath(node);
  FileDescriptor file(openat(root_.get(), path.c_str(), O_RDONLY | O_NOFOLLOW | O_CLOEXEC));
  if (!file.is_valid()) return MakeFileSystemError(errno);
  return file;
}

}  // namespace zenith
