#pragma once

#include "worker/client.h"
#include "worker/fuse/channel.h"
#include "worker/fuse/preloader.h"
#include "worker/vfs/attributes.h"
#include "worker/vfs/inode_table.h"
#include "worker/vfs/link_gate.h"
#include "worker/vfs/negative_cache.h"
#include "worker/vfs/tree_view.h"
#include "worker/vfs/walk_tracker.h"

namespace zenith {

// The thread-safe objects that all parts of a served mount share.
struct MountContext {
  TreeView GetTreeView(const Revision& revision, bool is_live, FetchMode mode) const {
    return {client.GetTreeReader(mode), revision, is_live};
  }
  TreeView GetTreeView(const Node& node, FetchMode mode) const {
    return GetTreeView(node.revision, node.is_live(), mode);
  }

  Client& client;
  Channel channel;
  InodeTable table;
  LinkGate gate;
  AttributeEncoder attributes;
  Preloader preloader;
  WalkTracker walks{&table};
  NegativeCache negatives{&table, &channel};
};

inline NodeKey ComputeChildKey(const Node& parent, const Entry& entry) {
  const std::string path = JoinPath(parent.path, entry.name);
  return entry.is_directory() ? ComputeDirectoryKey(path, parent.revision, parent.is_live())
                              : ComputeFileKey(path, entry);
}

}  // namespace zenith
