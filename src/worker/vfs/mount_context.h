#pragma once

#include "worker/client.h"
#include "worker/fuse/channel.h"
#include "worker/fuse/preloader.h"
#include "worker/vfs/attributes.h"
#include "worker/vfs/inode_table.h"
#include "worker/vfs/tree_view.h"

namespace zenith {

// The thread-safe objects that all parts of a served mount share.
struct MountContext {
  TreeView GetTreeView(const Revision& revision, bool is_live, FetchMode mode) const {
    return {client.GetTreeReader(mode), revision, is_live};
  }
  TreeView GetTreeView(const Node& node, FetchMode mode) const {
    return GetTreeView(node.revision, node.is_live(), mode);
  }

  // Counts a lookup of `entry`, a child of `parent`, and returns the reply. Its node ID is 0 if the
  // inode table is full.
  fuse_entry_out AddEntryLookup(const Node& parent, const Entry& entry, const NodeKey& key) {
    const NodeKind kind = entry.is_directory() ? NodeKind::kDirectory : NodeKind::kFile;
    return attributes.EncodeEntry(entry, key, table.AddLookup(parent, entry.name, kind, key));
  }

  Client& client;
  Channel channel;
  InodeTable table;
  AttributeEncoder attributes;
  Preloader preloader;
};

inline NodeKey ComputeChildKey(const Node& parent, const Entry& entry) {
  const std::string path = JoinPath(parent.path, entry.name);
  return entry.is_directory() ? ComputeDirectoryKey(path, parent.revision, parent.is_live())
                              : ComputeFileKey(path, entry);
}

}  // namespace zenith
