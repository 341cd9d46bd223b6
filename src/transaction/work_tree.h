#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>

#include "transaction/base_directory.h"

namespace zenith {

struct AttributeChanges {
  std::optional<uint32_t> permissions;
  std::optional<uint32_t> uid;
  std::optional<uint32_t> gid;
  std::optional<uint64_t> size;
  std::optional<Timestamp> mtime;
};

Timestamp GetCurrentTimestamp();

// False in a user namespace that maps only the caller's ID, where other owners have no number.
// The result of the first call is cached.
bool ShowsRealOwners();

// The file system operations on a base revision of which one directory is writable. A file's
// content is copied at its first write; renames and attribute changes copy nothing.
//
// The caller, as the kernel does for FUSE, checks permissions, file types, and that a name to
// create is absent. Errors are for GetErrorNumber. Not thread-safe.
class WorkTree {
 public:
  // Makes `target_path` writable, and creates it if it is absent. `log` and `links` must outlive
  // the tree.
  static StatusOr<std::unique_ptr<WorkTree>> Open(FileDescriptor base_root, WorkLog& log,
                                                  PublishedLinks& links,
                                                  const TreePath& target_path);

  WorkLog& log() { return log_; }
  BaseDirectory& base() { return base_; }
  // The directory to mount the tree on: the deepest one above the target that the base has, or the
  // root. The target is no mount point, so that an installer can remove it and create it again.
  // With variant symlinks it is the root, so that no command can copy an expanded target.
  WorkNode& mount_node() { return *mount_node_; }

  // `initial` has the mode, the owner and, for a symlink, the target.
  StatusOr<WorkNode*> CreateNode(const ChildName& name, WorkNode initial);
  Status LinkNode(WorkNode& node, const ChildName& name);
  Status RemoveChild(const ChildName& name);
  Status RenameChild(const ChildName& from, const ChildName& to, bool is_exchange);
  Status SetAttributes(WorkNode& node, const AttributeChanges& changes);

  // ReadContent and WriteContent need a file that is open.
  static Status OpenFile(WorkNode& node, bool is_for_writing);
  void CloseFile(WorkNode& node);
  StatusOr<size_t> ReadContent(WorkNode& node, uint64_t offset, std::span<char> buffer);
  StatusOr<size_t> WriteContent(WorkNode& node, uint64_t offset, std::string_view bytes);

  // Logs the mtimes, which writes change only in memory.
  Status SaveMtimes();

 private:
  WorkTree(FileDescriptor base_root, WorkLog& log, PublishedLinks& links)
      : log_(log), base_(std::move(base_root), log, links) {}

  Status PrepareTarget(const TreePath& target_path);
  Status CheckWritable(const ChildName& name) const;
  // Returns the current child, or null, if `name` may be removed or replaced.
  StatusOr<WorkNode*> FindReplaceableChild(const ChildName& name);
  Status SetLinks(std::initializer_list<WorkLog::Link> links);
  Status OpenContent(WorkNode& node);
  // Gives the open `node` its own content, which starts with `kept_bytes` of the base entry's.
  Status CopyContent(WorkNode& node, uint64_t kept_bytes);
  Status TruncateContent(WorkNode& node, uint64_t size);
  void RemoveUnusedContent(const WorkNode* node) const;

  WorkLog& log_;
  BaseDirectory base_;
  WorkNode* mount_node_ = nullptr;
  WorkNode* target_parent_ = nullptr;  // Null if the target is the root.
  std::string target_name_;
};

}  // namespace zenith
