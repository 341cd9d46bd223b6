// The changes of a transaction, as nodes that an append-only file makes persistent.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>

#include "base/byte_stream.h"
#include "base/file_system.h"
#include "format/entry.h"
#include "format/path.h"

namespace zenith {

// An inode of the writable view.
struct WorkNode {
  // Returns the node of the base entry's child `name`, wherever it is now. Returns null if there is
  // no such child, or if it is not loaded.
  WorkNode* FindBaseChild(const std::string& name) const;

  uint64_t id = 0;
  // The entry of the base revision that the node stems from, wherever it has moved since. Null for
  // a new node and for the root.
  WorkNode* base_parent = nullptr;
  std::string base_name;
  uint32_t mode = 0;  // With the file type, as in st_mode.
  uint32_t uid = 0;
  uint32_t gid = 0;
  Timestamp mtime;
  Timestamp ctime;  // Neither ctime nor atime is published.
  Timestamp atime;
  std::string symlink_target;
  // Whether the transaction has set each attribute. An attribute that is not set comes from the
  // base entry.
  bool has_own_mode = false;
  bool has_own_uid = false;
  bool has_own_gid = false;
  bool has_own_mtime = false;
  bool has_own_content = false;  // It is in the file WorkLog::GetContentPath.
  // A write to the file failed, or the view ended while it was open for writing. The log has this
  // flag whenever writer_count is positive, so it needs no record after a kill or on a full disk.
  bool is_incomplete = false;
  // The node was created after the command had read a file that is private to another group, which
  // the view hid. In a plain directory, `cp -a` or `sed -i` would have preserved that group.
  bool may_have_lost_group = false;
  bool was_hard_linked = false;  // It has had several names at once. Only a replay sets this.
  // These take precedence over the extended attributes of the base entry. Nullopt removes one.
  std::map<std::string, std::optional<std::string>> attribute_changes;
  // These take precedence over the children of the base entry. Null hides one of them.
  std::map<std::string, WorkNode*> children;

  // The remaining members are not persistent.
  // The children of the base entry that were removed, replaced or renamed, by their base_name.
  std::map<std::string, WorkNode*> displaced_children;
  // After a replay, the highest id at the time when this base entry left its name, so a new node
  // with a higher id was created afterwards. It is 0 for a removal before a rebase.
  uint64_t removal_id = 0;
  uint64_t size = 0;
  uint32_t link_count = 0;
  bool is_logged = false;
  bool is_writable = false;
  bool is_listed = false;           // `children` includes every child of the base entry.
  bool has_explicit_mtime = false;  // It was set since the file was last opened for writing.
  uint64_t lookup_count = 0;  // The kernel's references, with which it may still open the file.
  uint32_t open_count = 0;
  uint32_t writer_count = 0;  // The part of open_count that may write.
  FileDescriptor content;     // May be valid while open_count is positive.
};

// A name in a directory.
struct ChildName {
  WorkNode& directory;
  std::string name;
};

// The log holds only changed nodes and their ancestors, so its size follows the change. It survives
// a kill of the process at any point. Memory is about 500 bytes per node. Not thread-safe.
class WorkLog {
 public:
  struct Link {
    ChildName name;
    WorkNode* child = nullptr;  // Null removes the name.
  };

  // Creates or replays the log `file_name` in the existing `directory`.
  static StatusOr<std::unique_ptr<WorkLog>> Open(const std::string& directory,
                                                 const std::string& file_name = "log");

  const std::string& directory() const { return directory_; }
  WorkNode& root() { return nodes_.begin()->second; }  // That of the repository.
  // By id, which is above that of the node's base_parent, and never 0 or 1.
  std::map<uint64_t, WorkNode>& nodes() { return nodes_; }
  bool HasBaseEntry(const WorkNode& node) const;
  std::string GetContentPath(const WorkNode& node) const;

  // Returns a node that is neither linked nor logged.
  WorkNode& AddNode();
  // Records the current attributes of `node`.
  Status SaveNode(WorkNode& node);
  // Applies and records a change of node.attribute_changes.
  Status SetAttribute(WorkNode& node, const std::string& name, std::optional<std::string> value);
  // Applies and records all of `links`, or none. `time` becomes the mtime of their directories, and
  // the ctime of every node involved.
  Status SetLinks(std::initializer_list<Link> links, Timestamp time = {});
  // Writes the nodes as they are in memory to a new log `file_name` in the same directory.
  Status WriteSnapshot(const std::string& file_name) const;

 private:
  WorkLog(std::string directory, std::unique_ptr<File> file);

  Status AppendRecord(std::string_view record);
  // Returns false if the record is malformed.
  bool ReplayRecord(ByteReader record);
  // Reads an id, which is 0 for null.
  WorkNode* ReadNodeReference(ByteReader& record);

  const std::string directory_;
  const std::unique_ptr<File> file_;
  uint64_t file_bytes_ = 0;
  std::map<uint64_t, WorkNode> nodes_;
};

// Sets or, with a null `child`, removes a name in memory only. See WorkLog::SetLinks for `time`.
void LinkChild(WorkNode& directory, const std::string& name, WorkNode* child,
               std::optional<Timestamp> time = std::nullopt);

// Returns `attributes`, those of the base entry of `node`, with the changes of `node`.
ExtendedAttributes ApplyAttributeChanges(const WorkNode& node, ExtendedAttributes attributes);

// True if members of the group of `node` can read or execute it, and other users cannot.
bool IsPrivateToGroup(const WorkNode& node);

// Returns the path of the base entry of `node`, which must have one.
TreePath GetBasePath(const WorkNode& node);

}  // namespace zenith
