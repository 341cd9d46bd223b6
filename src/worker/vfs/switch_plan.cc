#include "worker/vfs/switch_plan.h"

#include "base/thread_pool.h"

namespace zenith {
namespace {

// A live directory that differs between the revisions. An entry is null where the path is no
// directory, and `old_entry` is an error if its catalog is not in the local cache.
struct ChangedDirectory {
  NodeId id;
  std::string path;
  StatusOr<EntryPtr> old_entry;
  EntryPtr new_entry;
};

struct DirectoryChanges {
  std::vector<KnownChild> stale_children;
  std::vector<ChangedLink> links;
  std::vector<ChangedDirectory> subdirectories;
};

EntryPtr KeepDirectory(EntryPtr entry) {
  return entry != nullptr && entry->is_directory() ? std::move(entry) : nullptr;
}

bool AreEqual(const EntryPtr& left, const EntryPtr& right) {
  return left == nullptr || right == nullptr ? left == right : *left == *right;
}

bool MatchesEntry(const KnownChild& child, const std::string& path, const EntryPtr& entry) {
  if (entry == nullptr) return child.kind == NodeKind::kNegative;
  if (entry->is_directory()) return child.kind == NodeKind::kDirectory;
  return child.key == ComputeFileKey(path, *entry);
}

StatusOr<DirectoryChanges> CompareChildren(const InodeTable& table, const TreeView& old_tree,
                                           const TreeView& new_tree,
                                           const ChangedDirectory& directory) {
  DirectoryChanges changes;
  for (KnownChild& child : table.ListChildren(directory.id)) {
    if (!child.is_cached && child.kind != NodeKind::kDirectory) continue;
    const std::string path = JoinPath(directory.path, child.name);
    ZENITH_ASSIGN_OR_RETURN(const EntryPtr new_entry,
                            new_tree.FindChild(directory.path, directory.new_entry, child.name));
    const bool is_stale = child.is_cached && !MatchesEntry(child, path, new_entry);
    if (!is_stale && child.kind != NodeKind::kDirectory) continue;
    StatusOr<EntryPtr> old_entry = directory.old_entry;
    if (old_entry.ok()) old_entry = old_tree.FindChild(directory.path, *old_entry, child.name);
    if (child.kind == NodeKind::kDirectory) {
      if (old_entry.ok()) old_entry = KeepDirectory(*old_entry);
      // A removed directory is visited too: it may still be a working directory.
      if (!old_entry.ok() || !AreEqual(*old_entry, KeepDirectory(new_entry))) {
        changes.subdirectories.push_back({child.id, path, old_entry, KeepDirectory(new_entry)});
      }
    } else if (old_entry.ok() && *old_entry != nullptr &&
               IsLinkRedirected(**old_entry, new_entry)) {
      changes.links.push_back({path, (*old_entry)->symlink_target});
    }
    if (is_stale) changes.stale_children.push_back(std::move(child));
  }
  return changes;
}

// Parents come first. The barrier in the parent has let any lookup of this directory finish, so the
// kernel has the inode that is invalidated last.
void AddDirectory(NodeId id, const DirectoryChanges& changes, SwitchPlan& plan) {
  plan.changed_directory_ids.push_back(id);
  plan.batch.AddBarrier(id);
  for (const KnownChild& child : changes.stale_children) {
    plan.batch.AddEntry(id, child.name);
    plan.invalidated_ids.push_back(child.id);
  }
  plan.batch.AddInode(id);
  plan.changed_links.insert(plan.changed_links.end(), changes.links.begin(), changes.links.end());
}

}  // namespace

StatusOr<SwitchPlan> PlanSwitch(const MountContext& context, const Revision& next,
                                int max_threads) {
  const TreeView old_tree = context.GetTreeView(context.table.GetLiveRevision(), /*is_live=*/true,
                                                FetchMode::kNonBlocking);
  const TreeView new_tree = context.GetTreeView(next, /*is_live=*/true, FetchMode::kBlocking);
  ZENITH_ASSIGN_OR_RETURN(EntryPtr new_root, new_tree.FindEntry(""));
  SwitchPlan plan;
  std::vector<ChangedDirectory> level = {
      {kRootNodeId, "", old_tree.FindEntry(""), std::move(new_root)}};
  while (!level.empty()) {
    std::vector<DirectoryChanges> changes(level.size());
    ZENITH_RETURN_IF_ERROR(RunInParallel(level.size(), max_threads, [&](size_t index) -> Status {
      ZENITH_ASSIGN_OR_RETURN(changes[index],
                              CompareChildren(context.table, old_tree, new_tree, level[index]));
      return OkStatus();
    }));
    std::vector<ChangedDirectory> next_level;
    for (size_t index = 0; index < level.size(); ++index) {
      AddDirectory(level[index].id, changes[index], plan);
      std::ranges::move(changes[index].subdirectories, std::back_inserter(next_level));
    }
    level = std::move(next_level);
  }
  // The kernel does not report the absent names that it drops, so their records are reclaimed here.
  for (const auto& [parent_id, child] : context.table.ListExcessNegatives()) {
    plan.batch.AddEntry(parent_id, child.name);
    plan.invalidated_ids.push_back(child.id);
  }
  return plan;
}

}  // namespace zenith
