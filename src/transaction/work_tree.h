#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <string>

#include "transaction/base_directory.h"
#include "transaction/work_directory.h"

namespace zenith {

struct AttributeChanges {
  std::optional<uint32_t> permissions;
  std::optional<uint32_t> uid;
  std::optional<uint32_t> gid;
  bool sets_owner = false;  // Also if `uid` is absent because the view hides owners.
  std::optional<uint64_t> size;
  std::optional<Timestamp> mtime;
  std::optional<Timestamp> atime;
};

Timestamp GetCurrentTimestamp();

// Any thread may read these counters of a WorkTree.
struct WriteActivity {
  std::atomic<uint64_t> writer_count = 0;  // The handles that are open for writing.
  std::atomic<uint64_t> change_count = 0;  // Includes opening such a handle, but not its writes.
  std::atomic<uint64_t> write_count = 0;
};

// The file system operations on a base revision of which some directories are writable. A file's
// content is copied at its first write; renames and attribute changes copy nothing.
//
// The caller, as the kernel does for FUSE, checks permissions, file types, and that a name to
// create is absent. Errors are for GetErrorNumber. Not thread-safe.
class WorkTree {
 public:
  // Makes base.writable_paths writable, and creates those that are absent. `log` and `published`
  // must outlive the tree.
  static StatusOr<std::unique_ptr<WorkTree>> Open(FileDescriptor base_root, WorkLog& log,
                                                  PublishedEntries& published,
                                                  const TransactionBase& base);

  WorkLog& log() { return log_; }
  BaseDirectory& base() { return base_; }
  const WriteActivity& activity() const { return activity_; }
  // The directory to mount the tree on: the deepest one above the target that the base has, or the
  // root. The target is no mount point, so that an installer can remove it and create it again.
  // With variant symlinks it is the root, so that no command can copy an expanded target.
  WorkNode& mount_node() { return *mount_node_; }

  // `initial` has the mode, the owner and, for a symlink, the target. If its writer_count is 1, the
  // new file is open for writing. An empty name creates a file without a link, as for O_TMPFILE.
  StatusOr<WorkNode*> CreateNode(const ChildName& name, WorkNode initial);
  Status LinkNode(WorkNode& node, const ChildName& name);
  Status RemoveChild(const ChildName& name);
  Status RenameChild(const ChildName& from, const ChildName& to, bool is_exchange);
  Status SetAttributes(WorkNode& node, const AttributeChanges& changes);
  // Takes the `flags` of setxattr(2). A `value` of nullopt removes the attribute.
  Status SetExtendedAttribute(WorkNode& node, const std::string& name,
                              std::optional<std::string> value, int flags);
  // Drops `count` from node.lookup_count.
  void ForgetNode(WorkNode& node, uint64_t count);
  // Completes directory.children.
  Status OpenDirectory(WorkNode& directory);

  // The methods for content need a file that is open.
  Status OpenFile(WorkNode& node, bool is_for_writing);
  Status CloseFile(WorkNode& node, bool is_for_writing);
  StatusOr<size_t> ReadContent(WorkNode& node, uint64_t offset, std::span<char> buffer);
  // Writes all of `bytes`, or marks `node` as incomplete. `is_writeback` means that a process has
  // stored them in a shared mapping earlier.
  Status WriteContent(WorkNode& node, uint64_t offset, std::string_view bytes, bool is_writeback);
  // Takes the arguments of fallocate(2).
  Status AllocateContent(WorkNode& node, int mode, off_t offset, off_t length);

 private:
  WorkTree(FileDescriptor base_root, WorkLog& log, PublishedEntries& published)
      : log_(log), base_(std::move(base_root), log, published) {}

  // The mount node lies less than `mount_depth` levels below the root, unless it is the root.
  Status PrepareTarget(const TreePath& target_path, size_t mount_depth);
  Status CheckWritable(const ChildName& name) const;
  // Returns the current child, or null, if `name` may be removed or replaced.
  StatusOr<WorkNode*> FindReplaceableChild(const ChildName& name);
  Status SetLinks(std::initializer_list<WorkLog::Link> links);
  // Remembers the group of `node` if it is private to it and the view hides it.
  Status RecordHiddenGroup(const WorkNode& node);
  // Unless ShowsRealOwners, every entry appears to have the user's group `gid` already.
  Status SetHiddenGroup(WorkNode& node, uint32_t gid, bool sets_owner);
  Status OpenContent(WorkNode& node);
  // Gives the open `node` its own content, which starts with `kept_bytes` of the base entry's, and
  // opens that.
  Status CopyContent(WorkNode& node, uint64_t kept_bytes);
  Status TruncateContent(WorkNode& node, uint64_t size);
  void RemoveUnusedContent(const WorkNode* node) const;

  WorkLog& log_;
  BaseDirectory base_;
  WorkNode* mount_node_ = nullptr;
  std::set<std::pair<const WorkNode*, std::string>> target_names_;  // Each with its directory.
  std::set<uint32_t> hidden_groups_;  // Of the opened entries that are private to their group.
  WriteActivity activity_;
};

}  // namespace zenith
