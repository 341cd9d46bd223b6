#include "transaction/base_directory.h"

#include <absl/strings/cord.h>
#include <dirent.h>
#include <fcntl.h>
#include <sys/stat.h>

#include <array>
#include <cerrno>
#include <set>

namespace zenith {
namespace {

constexpr char kErrorNumberPayload[] = "errno";

std::string GetRelativeBasePath(const WorkNode& node) {
  return "." + FormatTreePath(GetBasePath(node));
}

}  // namespace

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
  if (!node.has_own_owner) {
    node.uid = attributes.st_uid;
    node.gid = attributes.st_gid;
  }
  if (!node.has_own_mtime) {
    node.mtime = {attributes.st_mtim.tv_sec, static_cast<uint32_t>(attributes.st_mtim.tv_nsec)};
  }
  if (!node.has_own_content) node.size = attributes.st_size;
  if (!S_ISLNK(node.mode)) return true;
  if (links_.variants().is_enabled && GetBasePath(node).front() != kReservedRootName) {
    ZENITH_ASSIGN_OR_RETURN(node.symlink_target, links_.ReadTarget(GetBasePath(node)));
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
  std::set<const WorkNode*> lost_nodes;
  std::vector<WorkNode*> detached_nodes;
  for (auto& [id, node] : log_.nodes()) {
    node.size = node.symlink_target.size();
    if (node.has_own_content && node.link_count > 0) {
      ZENITH_ASSIGN_OR_RETURN(const FileInfo info,
                              GetRealFileSystem().GetFileInfo(log_.GetContentPath(node)));
      node.size = info.size;
    }
    if (!log_.HasBaseEntry(node)) continue;
    if (node.base_parent == nullptr || log_.HasBaseEntry(*node.base_parent)) {
      ZENITH_ASSIGN_OR_RETURN(const bool exists, LoadAttributes(GetRelativeBasePath(node), node));
      if (exists) continue;
    }
    node.base_parent = nullptr;
    detached_nodes.push_back(&node);
    if (!S_ISDIR(node.mode) && !node.has_own_content) lost_nodes.insert(&node);
  }
  for (auto& [id, node] : log_.nodes()) {
    for (const auto& [name, child] : node.children) {
      if (lost_nodes.contains(child))
        ZENITH_RETURN_IF_ERROR(log_.SetLinks({{{node, name}, nullptr}}));
    }
  }
  for (WorkNode* node : detached_nodes) ZENITH_RETURN_IF_ERROR(log_.SaveNode(*node));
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
  std::string target = links_.variants().ExpandTarget(name);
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

StatusOr<FileDescriptor> BaseDirectory::OpenEntry(const WorkNode& node) const {
  const std::string path = GetRelativeBasePath(node);
  FileDescriptor file(openat(root_.get(), path.c_str(), O_RDONLY | O_NOFOLLOW | O_CLOEXEC));
  if (!file.is_valid()) return MakeFileSystemError(errno);
  return file;
}

}  // namespace zenith
