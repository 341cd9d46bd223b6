#include "transaction/work_tree.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/xattr.h>

#include <algorithm>
#include <cerrno>

namespace zenith {
namespace {

constexpr uint64_t kCopyBufferBytes = kMiB;

void RecordModification(WorkNode& node) {
  node.mtime = node.ctime = GetCurrentTimestamp();
  node.has_own_mtime = true;
}

Status WriteBytes(const FileDescriptor& file, uint64_t offset, std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t count =
        pwrite(file.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset));
    if (count <= 0) return MakeFileSystemError(count < 0 ? errno : EIO);
    bytes.remove_prefix(count);
    offset += count;
  }
  return OkStatus();
}

// Leaves holes for runs of zeros.
Status CopyBytes(const FileDescriptor& source, const FileDescriptor& destination, uint64_t size) {
  std::string buffer(std::min(size, kCopyBufferBytes), '\0');
  for (uint64_t offset = 0; offset < size;) {
    const ssize_t count = pread(source.get(), buffer.data(), std::min(buffer.size(), size - offset),
                                static_cast<off_t>(offset));
    if (count <= 0) return MakeFileSystemError(count < 0 ? errno : EIO);
    const std::string_view bytes(buffer.data(), count);
    if (bytes.find_first_not_of('\0') != std::string_view::npos) {
      ZENITH_RETURN_IF_ERROR(WriteBytes(destination, offset, bytes));
    }
    offset += count;
  }
  if (size == 0 || ftruncate(destination.get(), static_cast<off_t>(size)) == 0) {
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

StatusOr<std::unique_ptr<WorkTree>> WorkTree::Open(FileDescriptor base_root, WorkLog& log,
                                                   PublishedEntries& published,
                                                   const TransactionBase& base) {
  std::unique_ptr<WorkTree> tree(new WorkTree(std::move(base_root), log, published));
  ZENITH_RETURN_IF_ERROR(tree->base_.RefreshNodes());
  const size_t mount_depth = published.variants().is_enabled ? 0 : base.path.size();
  for (const TreePath& path : base.writable_paths) {
    ZENITH_RETURN_IF_ERROR(tree->PrepareTarget(path, mount_depth));
  }
  if (base.writable_paths.front().size() < base.path.size()) {
    ZENITH_RETURN_IF_ERROR(tree->PrepareTarget(base.path, mount_depth));
  }
  return tree;
}

Status WorkTree::PrepareTarget(const TreePath& target_path, size_t mount_depth) {
  WorkNode* node = mount_node_ = &log_.root();
  for (size_t depth = 0; depth < target_path.size(); ++depth) {
    const std::string& name = target_path[depth];
    WorkNode& parent = *node;
    if (depth < mount_depth && log_.HasBaseEntry(parent)) mount_node_ = &parent;
    target_names_.emplace(&parent, name);
    ZENITH_ASSIGN_OR_RETURN(node, base_.FindChild(parent, name));
    if (node == nullptr) {
      WorkNode directory{.mode = S_IFDIR | 0755, .uid = geteuid(), .gid = getegid()};
      ZENITH_ASSIGN_OR_RETURN(node, CreateNode({parent, name}, std::move(directory)));
      node->is_writable = false;  // Only the target is published, and not its new ancestors.
    }
    if (depth + 1 < target_path.size()) target_names_.erase({&parent, name});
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
  const bool is_target = target_names_.contains({&name.directory, name.name});
  const bool is_reserved = &name.directory == &log_.root() && name.name == kReservedRootName;
  if ((name.directory.is_writable || is_target) && !is_reserved) return OkStatus();
  return MakeFileSystemError(EROFS);
}

Status WorkTree::SetLinks(std::initializer_list<WorkLog::Link> links) {
  ++activity_.change_count;
  return log_.SetLinks(links, GetCurrentTimestamp());
}

StatusOr<WorkNode*> WorkTree::CreateNode(const ChildName& name, WorkNode initial) {
  ZENITH_RETURN_IF_ERROR(CheckWritable(name));
  if ((name.directory.mode & S_ISGID) != 0) {
    ZENITH_ASSIGN_OR_RETURN(initial.gid, base_.LoadGroup(name.directory));
    if (S_ISDIR(initial.mode)) initial.mode |= S_ISGID;
  }
  WorkNode& node = log_.AddNode();
  initial.id = node.id;
  node = std::move(initial);
  node.size = node.symlink_target.size();
  node.is_writable = node.has_own_mode = node.has_own_uid = node.has_own_gid = true;
  node.may_have_lost_group = !hidden_groups_.empty() && !hidden_groups_.contains(node.gid);
  // An inherited group is no more certain than that of the directory.
  node.may_have_lost_group |=
      (name.directory.mode & S_ISGID) != 0 && name.directory.may_have_lost_group;
  RecordModification(node);
  node.atime = node.mtime;
  node.open_count = node.writer_count;
  Status status = S_ISREG(node.mode) ? CopyContent(node, 0) : OkStatus();
  if (status.ok() && !name.name.empty()) status = SetLinks({{name, &node}});
  if (!status.ok() || node.open_count == 0) node.content.Reset();
  ZENITH_RETURN_IF_ERROR(status);
  activity_.writer_count += node.writer_count;
  return &node;
}

Status WorkTree::LinkNode(WorkNode& node, const ChildName& name) {
  ZENITH_RETURN_IF_ERROR(CheckWritable(name));
  // As in a plain directory, only an open temporary file can get its first link.
  if (node.link_count == 0 && node.open_count == 0) return MakeFileSystemError(ENOENT);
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
  ++activity_.change_count;
  if (changes.size) ZENITH_RETURN_IF_ERROR(TruncateContent(node, *changes.size));
  if (changes.permissions) {
    node.mode = (node.mode & S_IFMT) | (*changes.permissions & ALLPERMS);
    node.has_own_mode = true;
  }
  node.uid = changes.uid.value_or(node.uid);
  node.has_own_uid |= changes.uid.has_value();
  if (changes.gid && ShowsRealOwners()) {
    node.gid = *changes.gid;
    node.has_own_gid = true;
  } else if (changes.gid) {
    ZENITH_RETURN_IF_ERROR(SetHiddenGroup(node, *changes.gid, changes.sets_owner));
  }
  if (changes.mtime) {
    node.mtime = *changes.mtime;
    node.has_own_mtime = true;
    node.has_explicit_mtime = !changes.size;
  }
  node.atime = changes.atime.value_or(node.atime);
  node.ctime = GetCurrentTimestamp();
  return log_.SaveNode(node);
}

Status WorkTree::SetExtendedAttribute(WorkNode& node, const std::string& name,
                                      std::optional<std::string> value, int flags) {
  if (!IsUserAttribute(name)) return MakeFileSystemError(EOPNOTSUPP);
  if (!node.is_writable) return MakeFileSystemError(EROFS);
  ZENITH_ASSIGN_OR_RETURN(ExtendedAttributes attributes, base_.LoadExtendedAttributes(node));
  const bool exists = attributes.contains(name);
  if (exists && (flags & XATTR_CREATE) != 0) return MakeFileSystemError(EEXIST);
  if (!exists && (!value || (flags & XATTR_REPLACE) != 0)) return MakeFileSystemError(ENODATA);
  attributes[name] = value.value_or("");
  if (CountAttributeBytes(attributes) > kMaxAttributeBytes) return MakeFileSystemError(E2BIG);
  ++activity_.change_count;
  node.ctime = GetCurrentTimestamp();
  return log_.SetAttribute(node, name, std::move(value));
}

Status WorkTree::SetHiddenGroup(WorkNode& node, uint32_t gid, bool sets_owner) {
  ZENITH_ASSIGN_OR_RETURN(const uint32_t old_gid, base_.LoadGroup(node));
  if (!log_.HasBaseEntry(node)) {
    // The command may be preserving the apparent group of what it has read, as `cp -a` does, so an
    // inherited group stays. That is right if it is also the real group of that entry.
    node.may_have_lost_group |=
        !hidden_groups_.contains(old_gid) && (old_gid != gid || !hidden_groups_.empty());
  } else if (old_gid != gid && (sets_owner || IsPrivateToGroup(node))) {
    // `chown --reference` sends the same request to keep the group.
    node.may_have_lost_group = true;
  } else if (old_gid != gid) {
    node.gid = gid;
    node.has_own_gid = true;
    node.may_have_lost_group |= std::ranges::any_of(
        hidden_groups_, [&](uint32_t group) { return group != old_gid && group != gid; });
  }
  return OkStatus();
}

Status WorkTree::RecordHiddenGroup(const WorkNode& node) {
  if (ShowsRealOwners() || !IsPrivateToGroup(node) || node.has_own_gid) return OkStatus();
  ZENITH_ASSIGN_OR_RETURN(const uint32_t group, base_.LoadGroup(node));
  hidden_groups_.insert(group);
  return OkStatus();
}

void WorkTree::ForgetNode(WorkNode& node, uint64_t count) {
  node.lookup_count -= std::min(count, node.lookup_count);
  RemoveUnusedContent(&node);
}

Status WorkTree::OpenDirectory(WorkNode& directory) {
  ZENITH_RETURN_IF_ERROR(RecordHiddenGroup(directory));
  return base_.LoadChildren(directory);
}

Status WorkTree::OpenFile(WorkNode& node, bool is_for_writing) {
  ZENITH_RETURN_IF_ERROR(RecordHiddenGroup(node));
  if (is_for_writing) {
    if (!node.is_writable) return MakeFileSystemError(EROFS);
    if (Status status = ++node.writer_count == 1 ? log_.SaveNode(node) : OkStatus(); !status.ok()) {
      --node.writer_count;
      return status;
    }
    node.has_explicit_mtime = false;
    ++activity_.change_count;
    ++activity_.writer_count;
  }
  ++node.open_count;
  return OkStatus();
}

Status WorkTree::CloseFile(WorkNode& node, bool is_for_writing) {
  const bool is_last_writer = is_for_writing && --node.writer_count == 0;
  Status status;
  if (--node.open_count == 0 || is_last_writer) {
    // NFS reports a failed write only here.
    if (node.content.is_valid() && close(node.content.Release()) != 0 && is_last_writer) {
      status = MakeFileSystemError(errno);
      node.is_incomplete = true;
    }
  }
  if (is_last_writer) status.Update(log_.SaveNode(node));
  if (is_for_writing) --activity_.writer_count;
  RemoveUnusedContent(&node);
  return status;
}

void WorkTree::RemoveUnusedContent(const WorkNode* node) const {
  if (node != nullptr && node->has_own_content && node->link_count == 0 && node->open_count == 0 &&
      node->lookup_count == 0) {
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
  if (node.has_own_content) return OpenContent(node);
  const std::string path = log_.GetContentPath(node);
  FileDescriptor copy(open(path.c_str(), O_RDWR | O_CREAT | O_TRUNC | O_CLOEXEC, 0600));
  if (!copy.is_valid()) return MakeFileSystemError(errno);
  absl::Cleanup remove_copy = [&path] { unlink(path.c_str()); };
  if (kept_bytes > 0) {
    ZENITH_RETURN_IF_ERROR(OpenContent(node));
    ZENITH_RETURN_IF_ERROR(CopyBytes(node.content, copy, kept_bytes));
  }
  node.has_own_content = true;
  const Status status = log_.SaveNode(node);
  node.has_own_content = status.ok();  // Writes must not go to a copy that the log does not record.
  ZENITH_RETURN_IF_ERROR(status);
  std::move(remove_copy).Cancel();
  node.content = std::move(copy);
  return OkStatus();
}

Status WorkTree::TruncateContent(WorkNode& node, uint64_t size) {
  const absl::Cleanup close_content = [&node] {
    if (node.open_count == 0) node.content.Reset();
  };
  ZENITH_RETURN_IF_ERROR(CopyContent(node, std::min(size, node.size)));
  if (ftruncate(node.content.get(), static_cast<off_t>(size)) != 0) {
    return MakeFileSystemError(errno);
  }
  node.size = size;
  node.is_incomplete &= size > 0;
  RecordModification(node);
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

Status WorkTree::WriteContent(WorkNode& node, uint64_t offset, std::string_view bytes,
                              bool is_writeback) {
  ++activity_.write_count;
  Status status = CopyContent(node, node.size);
  if (status.ok()) status = WriteBytes(node.content, offset, bytes);
  node.is_incomplete |= !status.ok();
  ZENITH_RETURN_IF_ERROR(status);
  node.size = std::max(node.size, offset + bytes.size());
  // The writeback may arrive after the process has set the final mtime.
  if (!is_writeback || !node.has_explicit_mtime) RecordModification(node);
  return OkStatus();
}

Status WorkTree::AllocateContent(WorkNode& node, int mode, off_t offset, off_t length) {
  ZENITH_RETURN_IF_ERROR(CopyContent(node, node.size));
  Status status;
  if (fallocate(node.content.get(), mode, offset, length) != 0) status = MakeFileSystemError(errno);
  struct stat attributes {};  // Even a failed call may have extended the file.
  if (fstat(node.content.get(), &attributes) != 0) return MakeFileSystemError(errno);
  node.size = attributes.st_size;
  if (status.ok()) RecordModification(node);
  return status;
}

}  // namespace zenith
