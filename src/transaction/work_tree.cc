#include "transaction/work_tree.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <cerrno>

namespace zenith {
namespace {

constexpr uint64_t kCopyBufferBytes = kMiB;

void SetMtime(WorkNode& node, Timestamp mtime = GetCurrentTimestamp()) {
  node.mtime = mtime;
  node.has_own_mtime = true;
}

// Leaves holes for runs of zeros.
Status CopyBytes(const FileDescriptor& source, File& destination, uint64_t size) {
  std::string buffer(std::min(size, kCopyBufferBytes), '\0');
  for (uint64_t offset = 0; offset < size;) {
    const ssize_t count = pread(source.get(), buffer.data(), std::min(buffer.size(), size - offset),
                                static_cast<off_t>(offset));
    if (count <= 0) return MakeFileSystemError(count < 0 ? errno : EIO);
    const std::string_view bytes(buffer.data(), count);
    if (bytes.find_first_not_of('\0') != std::string_view::npos) {
      ZENITH_RETURN_IF_ERROR(destination.WriteAt(offset, bytes));
    }
    offset += count;
  }
  if (size == 0 || ftruncate(destination.descriptor(), static_cast<off_t>(size)) == 0) {
    return OkStatus();
  }
  return MakeFileSystemError(errno);
}

}  // namespace

Timestamp GetCurrentTimestamp() {
  // Local file systems use this clock, so `make` can compare their mtimes with those of the view.
  timespec now{};
  clock_gettime(CLOCK_REALTIME_COARSE, &now);
  return {now.tv_sec, static_cast<uint32_t>(now.tv_nsec)};
}

bool ShowsRealOwners() {
  static const bool kMapsOtherUsers = [] {
    const auto map = ReadFile(GetRealFileSystem(), "/proc/self/uid_map", kMiB);
    return !map.ok() || std::ranges::count(*map, '\n') > 1 || !map->ends_with(" 1\n");
  }();
  return kMapsOtherUsers;
}

StatusOr<std::unique_ptr<WorkTree>> WorkTree::Open(FileDescriptor base_root, WorkLog& log,
                                                   PublishedLinks& links,
                                                   const TreePath& target_path) {
  std::unique_ptr<WorkTree> tree(new WorkTree(std::move(base_root), log, links));
  ZENITH_RETURN_IF_ERROR(tree->base_.RefreshNodes());
  ZENITH_RETURN_IF_ERROR(tree->PrepareTarget(target_path));
  if (links.variants().is_enabled) tree->mount_node_ = &log.root();
  return tree;
}

Status WorkTree::PrepareTarget(const TreePath& target_path) {
  WorkNode* node = mount_node_ = &log_.root();
  for (const std::string& name : target_path) {
    if (log_.HasBaseEntry(*node)) mount_node_ = node;
    target_parent_ = node;
    target_name_ = name;
    ZENITH_ASSIGN_OR_RETURN(node, base_.FindChild(*target_parent_, name));
    if (node == nullptr) {
      WorkNode directory{.mode = S_IFDIR | 0755, .uid = geteuid(), .gid = getegid()};
      ZENITH_ASSIGN_OR_RETURN(node, CreateNode({*target_parent_, name}, std::move(directory)));
      node->is_writable = false;  // Only the target is published, and not its new ancestors.
    }
    if (!S_ISDIR(node->mode)) {
      return FailedPreconditionError("{} in {} is not a directory", Quote(name),
                                     Quote(FormatTreePath(target_path)));
    }
  }
  for (std::vector<WorkNode*> pending_nodes = {node}; !pending_nodes.empty();) {
    node = pending_nodes.back();
    pending_nodes.pop_back();
    if (node == nullptr || std::exchange(node->is_writable, true)) continue;
    for (const auto& [name, child] : node->children) pending_nodes.push_back(child);
  }
  return OkStatus();
}

Status WorkTree::CheckWritable(const ChildName& name) const {
  const bool is_target = &name.directory == target_parent_ && name.name == target_name_;
  const bool is_reserved = &name.directory == &log_.root() && name.name == kReservedRootName;
  if ((name.directory.is_writable || is_target) && !is_reserved) return OkStatus();
  return MakeFileSystemError(EROFS);
}

Status WorkTree::SetLinks(std::initializer_list<WorkLog::Link> links) {
  for (const auto& [name, child] : links) {
    if (name.directory.is_writable) SetMtime(name.directory);
  }
  return log_.SetLinks(links);
}

StatusOr<WorkNode*> WorkTree::CreateNode(const ChildName& name, WorkNode initial) {
  ZENITH_RETURN_IF_ERROR(CheckWritable(name));
  WorkNode& node = log_.AddNode();
  initial.id = node.id;
  node = std::move(initial);
  node.size = node.symlink_target.size();
  node.is_writable = node.has_own_mode = node.has_own_owner = true;
  SetMtime(node);
  if ((name.directory.mode & S_ISGID) != 0) {
    if (ShowsRealOwners()) node.gid = name.directory.gid;
    if (S_ISDIR(node.mode)) node.mode |= S_ISGID;
  }
  if (S_ISREG(node.mode)) ZENITH_RETURN_IF_ERROR(CopyContent(node, 0));
  ZENITH_RETURN_IF_ERROR(SetLinks({{name, &node}}));
  return &node;
}

Status WorkTree::LinkNode(WorkNode& node, const ChildName& name) {
  ZENITH_RETURN_IF_ERROR(CheckWritable(name));
  return node.is_writable ? SetLinks({{name, &node}}) : MakeFileSystemError(EXDEV);
}

StatusOr<WorkNode*> WorkTree::FindReplaceableChild(const ChildName& name) {
  ZENITH_RETURN_IF_ERROR(CheckWritable(name));
  ZENITH_ASSIGN_OR_RETURN(WorkNode * child, base_.FindChild(name.directory, name.name));
  if (child == nullptr || !S_ISDIR(child->mode)) return child;
  ZENITH_RETURN_IF_ERROR(base_.LoadChildren(*child));
  const auto exists = [](const auto& entry) { return entry.second != nullptr; };
  if (std::ranges::any_of(child->children, exists)) return MakeFileSystemError(ENOTEMPTY);
  return child;
}

Status WorkTree::RemoveChild(const ChildName& name) {
  ZENITH_ASSIGN_OR_RETURN(const WorkNode* child, FindReplaceableChild(name));
  ZENITH_RETURN_IF_ERROR(SetLinks({{name, nullptr}}));
  RemoveUnusedContent(child);
  return OkStatus();
}

Status WorkTree::RenameChild(const ChildName& from, const ChildName& to, bool is_exchange) {
  ZENITH_RETURN_IF_ERROR(CheckWritable(from));
  ZENITH_RETURN_IF_ERROR(CheckWritable(to));
  ZENITH_ASSIGN_OR_RETURN(WorkNode * moved, base_.FindChild(from.directory, from.name));
  if (moved == nullptr) return MakeFileSystemError(ENOENT);
  ZENITH_ASSIGN_OR_RETURN(WorkNode * replaced, is_exchange ? base_.FindChild(to.directory, to.name)
                                                           : FindReplaceableChild(to));
  ZENITH_RETURN_IF_ERROR(SetLinks({{to, moved}, {from, is_exchange ? replaced : nullptr}}));
  RemoveUnusedContent(replaced);
  return OkStatus();
}

Status WorkTree::SetAttributes(WorkNode& node, const AttributeChanges& changes) {
  if (!node.is_writable) return MakeFileSystemError(EROFS);
  if (changes.size) ZENITH_RETURN_IF_ERROR(TruncateContent(node, *changes.size));
  if (changes.permissions) {
    node.mode = (node.mode & S_IFMT) | (*changes.permissions & ALLPERMS);
    node.has_own_mode = true;
  }
  if (changes.uid || changes.gid) {
    node.uid = changes.uid.value_or(node.uid);
    node.gid = changes.gid.value_or(node.gid);
    node.has_own_owner = true;
  }
  if (changes.mtime) SetMtime(node, *changes.mtime);
  return log_.SaveNode(node);
}

Status WorkTree::OpenFile(WorkNode& node, bool is_for_writing) {
  if (is_for_writing && !node.is_writable) return MakeFileSystemError(EROFS);
  ++node.open_count;
  return OkStatus();
}

void WorkTree::CloseFile(WorkNode& node) {
  if (--node.open_count == 0) node.content.Reset();
  RemoveUnusedContent(&node);
}

void WorkTree::RemoveUnusedContent(const WorkNode* node) const {
  if (node != nullptr && node->has_own_content && node->link_count == 0 && node->open_count == 0) {
    unlink(log_.GetContentPath(*node).c_str());
  }
}

Status WorkTree::OpenContent(WorkNode& node) {
  if (node.content.is_valid()) return OkStatus();
  if (!node.has_own_content) {
    ZENITH_ASSIGN_OR_RETURN(node.content, base_.OpenEntry(node));
    return OkStatus();
  }
  node.content.Reset(open(log_.GetContentPath(node).c_str(), O_RDWR | O_CLOEXEC));
  return node.content.is_valid() ? OkStatus() : MakeFileSystemError(errno);
}

Status WorkTree::CopyContent(WorkNode& node, uint64_t kept_bytes) {
  if (node.has_own_content) return OkStatus();
  ZENITH_ASSIGN_OR_RETURN(const auto copy, GetRealFileSystem().OpenFile(log_.GetContentPath(node),
                                                                        OpenMode::kTruncate));
  if (kept_bytes > 0) {
    ZENITH_RETURN_IF_ERROR(OpenContent(node));
    ZENITH_RETURN_IF_ERROR(CopyBytes(node.content, *copy, kept_bytes));
  }
  node.content.Reset();
  node.has_own_content = true;
  SetMtime(node);
  Status status = log_.SaveNode(node);
  node.has_own_content = status.ok();  // A write must not succeed in a copy that the log omits.
  return status;
}

Status WorkTree::TruncateContent(WorkNode& node, uint64_t size) {
  ZENITH_RETURN_IF_ERROR(OpenFile(node, /*is_for_writing=*/true));
  const absl::Cleanup close_file = [&] { CloseFile(node); };
  ZENITH_RETURN_IF_ERROR(CopyContent(node, std::min(size, node.size)));
  ZENITH_RETURN_IF_ERROR(OpenContent(node));
  if (ftruncate(node.content.get(), static_cast<off_t>(size)) != 0) {
    return MakeFileSystemError(errno);
  }
  node.size = size;
  SetMtime(node);
  return OkStatus();
}

StatusOr<size_t> WorkTree::ReadContent(WorkNode& node, uint64_t offset, std::span<char> buffer) {
  ZENITH_RETURN_IF_ERROR(OpenContent(node));
  // The kernel takes a short reply for the end of the file.
  size_t size = 0;
  while (size < buffer.size()) {
    const ssize_t count = pread(node.content.get(), &buffer[size], buffer.size() - size,
                                static_cast<off_t>(offset + size));
    if (count < 0) return MakeFileSystemError(errno);
    if (count == 0) break;
    size += count;
  }
  return size;
}

StatusOr<size_t> WorkTree::WriteContent(WorkNode& node, uint64_t offset, std::string_view bytes) {
  ZENITH_RETURN_IF_ERROR(CopyContent(node, node.size));
  ZENITH_RETURN_IF_ERROR(OpenContent(node));
  const ssize_t count =
      pwrite(node.content.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset));
  if (count < 0) return MakeFileSystemError(errno);
  node.size = std::max(node.size, offset + count);
  SetMtime(node);
  return count;
}

Status WorkTree::SaveMtimes() {
  for (auto& [id, node] : log_.nodes()) {
    if (node.has_own_mtime && node.link_count > 0) ZENITH_RETURN_IF_ERROR(log_.SaveNode(node));
  }
  return OkStatus();
}

}  // namespace zenith
