#include "worker/vfs/link_invalidation.h"

#include <set>

namespace zenith {
namespace {

// The trees share the inodes of symlinks, and the table records only one parent of each. So the
// directories that have the same path are visited together.
Status InvalidateTrees(MountContext& context, const std::vector<NodeId>& root_ids) {
  InvalidationBatch batch;
  for (std::vector<std::vector<NodeId>> pending = {root_ids}; !pending.empty();) {
    const std::vector<NodeId> directory_ids = std::move(pending.back());
    pending.pop_back();
    std::map<std::string, std::vector<NodeId>> subdirectory_ids;
    std::set<std::string> link_names;
    for (const NodeId directory_id : directory_ids) {
      for (const KnownChild& child : context.table().ListChildren(directory_id)) {
        if (child.kind == NodeKind::kDirectory) subdirectory_ids[child.name].push_back(child.id);
        if (child.kind == NodeKind::kFile && !child.is_regular_file) link_names.insert(child.name);
      }
    }
    for (auto& [name, ids] : subdirectory_ids) pending.push_back(std::move(ids));
    if (link_names.empty()) continue;
    for (const NodeId directory_id : directory_ids) {
      for (const std::string& name : link_names) batch.AddEntry(directory_id, name);
      batch.AddInode(directory_id);  // Its cached listing has the old inode numbers.
      ZENITH_RETURN_IF_ERROR(context.channel().FlushIfFull(batch));
    }
  }
  return context.channel().ApplyInvalidations(batch);
}

}  // namespace

Status InvalidateSymlinks(MountContext& context) {
  std::vector<NodeId> root_ids = {kRootNodeId};
  for (const Revision& revision : context.table().ListRevisions()) {
    if (const NodeId id = context.table().AddRevisionLookup(revision)) root_ids.push_back(id);
  }
  Status status = InvalidateTrees(context, root_ids);
  for (const NodeId id : std::span(root_ids).subspan(1)) context.table().ForgetLookups(id, 1);
  return status;
}

bool IsOutdatedSymlink(const MountContext& context, const Node& node, const RequestContext& call) {
  if (node.kind != NodeKind::kFile) return false;
  const EntryPtr entry = context.GetTreeView(node, call).FindEntry(node.path).value_or(nullptr);
  return entry != nullptr && entry->is_symlink() && ComputeFileKey(node.path, *entry) != node.key;
}

}  // namespace zenith
