#include "worker/vfs/switch_plan.h"

#include "base/thread_pool.h"
#include "worker/vfs/tuning.h"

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
  SwitchPlan plan;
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

bool AffectsWalks(const ChangedDirectory& directory) {
  if (!directory.old_entry.ok()) return true;
  const EntryPtr& old = *directory.old_entry;
  const EntryPtr& next = directory.new_entry;
  return old != nullptr && (next == nullptr || std::tie(old->mode, old->uid, old->gid) !=
                                                   std::tie(next->mode, next->uid, next->gid));
}

StatusOr<DirectoryChanges> CompareChildren(const InodeTable& table, const TreeView& old_tree,
                                           const TreeView& new_tree,
                                           const ChangedDirectory& directory) {
  DirectoryChanges changes;
  SwitchPlan& plan = changes.plan;
  plan.affects_walks = AffectsWalks(directory);
  const bool renews_listings =
      (table.GetSequence() + 1) % vfs_tuning::kListingRenewalSwitchCount == 0;
  for (const KnownChild& child : table.ListChildren(directory.id)) {
    const bool ends_walks = child.is_regular_file || child.kind == NodeKind::kNegative;
    if (!child.is_cached && ends_walks) continue;
    const std::string path = JoinPath(directory.path, child.name);
    ZENITH_ASSIGN_OR_RETURN(const EntryPtr new_entry,
                            new_tree.FindChild(directory.path, directory.new_entry, child.name));
    const bool is_replaced = !MatchesEntry(child, path, new_entry);
    plan.affects_walks |= is_replaced && !ends_walks;
    const bool is_stale = child.is_cached && is_replaced;
    if (is_stale) plan.invalidated_ids.push_back(child.id);
    plan.invalidates_negatives |= is_stale && child.kind == NodeKind::kNegative;
    if (child.kind != NodeKind::kDirectory) continue;
    StatusOr<EntryPtr> old_entry = directory.old_entry;
    if (old_entry.ok()) old_entry = old_tree.FindChild(directory.path, *old_entry, child.name);
    if (old_entry.ok()) old_entry = KeepDirectory(*old_entry);
    // A removed directory is visited too: it may still be a working directory.
    if (!old_entry.ok() || !AreEqual(*old_entry, KeepDirectory(new_entry)) ||
        (renews_listings && !is_replaced))
      changes.subdirectories.push_back({child.id, path, old_entry, KeepDirectory(new_entry)});
  }
  return changes;
}

void AddDirectory(NodeId id, SwitchPlan part, SwitchPlan& plan) {
  plan.changed_directory_ids.push_back(id);
  std::ranges::copy(part.invalidated_ids, std::back_inserter(plan.invalidated_ids));
  plan.invalidates_negatives |= part.invalidates_negatives;
  plan.affects_walks |= part.affects_walks;
}

}  // namespace

StatusOr<SwitchPlan> PlanSwitch(const MountContext& context, const Revision& next,
                                int max_threads) {
  const TreeView old_tree =
      context.GetTreeView(context.client().GetLocalReader(), context.table().GetLiveRevision(),
                          /*is_live=*/true);
  const TreeView new_tree =
      context.GetTreeView(context.client().GetBlockingReader(), next, /*is_live=*/true);
  ZENITH_ASSIGN_OR_RETURN(EntryPtr new_root, new_tree.FindEntry(""));
  SwitchPlan plan;
  std::vector<ChangedDirectory> level = {
      {kRootNodeId, "", old_tree.FindEntry(""), std::move(new_root)}};
  while (!level.empty()) {
    std::vector<DirectoryChanges> changes(level.size());
    ZENITH_RETURN_IF_ERROR(RunInParallel(level.size(), max_threads, [&](size_t index) -> Status {
      ZENITH_ASSIGN_OR_RETURN(changes[index],
                              CompareChildren(context.table(), old_tree, new_tree, level[index]));
      return OkStatus();
    }));
    std::vector<ChangedDirectory> next_level;
    for (size_t index = 0; index < level.size(); ++index) {
      AddDirectory(level[index].id, std::move(changes[index].plan), plan);
      std::ranges::move(changes[index].subdirectories, std::back_inserter(next_level));
    }
    level = std::move(next_level);
  }
  return plan;
}

Status ApplySwitchPlan(MountContext& context, const SwitchPlan& plan) {
  InvalidationBatch batch;
  // Parents come first. The barrier in the parent has let any lookup of a directory finish, so the
  // kernel has the inode that is invalidated.
  for (const NodeId id : plan.changed_directory_ids) {
    batch.AddBarrier(id);
    ZENITH_RETURN_IF_ERROR(context.channel().FlushIfFull(batch));
  }
  // Children come first, because the kernel locks a directory until it has dropped all that is
  // below the invalidated name.
  for (auto id = plan.invalidated_ids.rbegin(); id != plan.invalidated_ids.rend(); ++id) {
    const KnownChild child = context.table().GetKnownChild(*id);
    batch.AddEntry(child.parent_id, child.name);
    ZENITH_RETURN_IF_ERROR(context.channel().FlushIfFull(batch));
  }
  for (const NodeId id : plan.changed_directory_ids) {
    batch.AddInode(id);
    ZENITH_RETURN_IF_ERROR(context.channel().FlushIfFull(batch));
  }
  ZENITH_RETURN_IF_ERROR(context.channel().ApplyInvalidations(batch));
  if (plan.invalidates_negatives) context.negatives().WaitUntilExpired();
  return OkStatus();
}

}  // namespace zenith
