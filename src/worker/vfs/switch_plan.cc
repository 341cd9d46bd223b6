#include "worker/vfs/switch_plan.h"

#include <algorithm>

#include "base/thread_pool.h"
#include "catalog/listing_cursor.h"
#include "store/export_reader.h"
#include "worker/vfs/tuning.h"

namespace zenith {
namespace {

// A live directory that differs between the revisions. An entry is null where the path is no
// directory. `old_entry` is an error if its catalog is not in the local cache, and `new_entry` if
// its catalog is outside the export that is mounted.
struct ChangedDirectory {
  NodeId id;
  std::string path;
  StatusOr<EntryPtr> old_entry;
  StatusOr<EntryPtr> new_entry;
};

struct DirectoryChanges {
  SwitchPlan plan;
  std::vector<ChangedDirectory> subdirectories;
};

StatusOr<EntryPtr> KeepDirectory(StatusOr<EntryPtr> entry) {
  return !entry.ok() || IsDirectory(entry->get()) ? std::move(entry) : nullptr;
}

bool AreEqual(const StatusOr<EntryPtr>& left, const StatusOr<EntryPtr>& right) {
  if (!left.ok() || !right.ok()) return false;
  return *left == nullptr || *right == nullptr ? *left == *right : **left == **right;
}

StatusOr<EntryPtr> FindChild(const TreeView& tree, const std::string& directory_path,
                             const StatusOr<EntryPtr>& directory, std::string_view name) {
  return directory.ok() ? tree.FindChild(directory_path, *directory, name) : directory;
}

bool MatchesEntry(const KnownChild& child, const std::string& path, const EntryPtr& entry) {
  if (entry == nullptr) return child.kind == NodeKind::kNegative;
  if (entry->is_directory()) return child.kind == NodeKind::kDirectory;
  return child.key == ComputeFileKey(path, *entry);
}

bool AffectsWalks(const ChangedDirectory& directory) {
  if (!directory.old_entry.ok() || !directory.new_entry.ok()) return true;
  const EntryPtr& old = *directory.old_entry;
  const EntryPtr& next = *directory.new_entry;
  return old != nullptr && (next == nullptr || std::tie(old->mode, old->uid, old->gid) !=
                                                   std::tie(next->mode, next->uid, next->gid));
}

// Returns true if one shard covers `name` in both revisions of `directory`, so that the name has
// not changed. Loads only shards that differ and hold shards, and returns false if that fails.
bool IsInCommonShard(Client& client, const ChangedDirectory& directory, std::string_view name) {
  const EntryPtr old_entry = directory.old_entry.value_or(nullptr);
  const EntryPtr new_entry = directory.new_entry.value_or(nullptr);
  if (old_entry == nullptr || new_entry == nullptr ||
      (directory.path.empty() && name == kReservedDirectoryPath)) {
    return false;
  }
  ListingPtr old_listing = old_entry->listing;
  ListingPtr new_listing = new_entry->listing;
  while (old_listing != nullptr && new_listing != nullptr) {
    const Shard* old_shard = FindShard(*old_listing, name);
    const Shard* new_shard = FindShard(*new_listing, name);
    if (old_shard == nullptr || new_shard == nullptr) return false;
    if (*old_shard == *new_shard) return true;
    if (old_shard->level > new_shard->level) {
      old_listing = client.GetLocalReader().LoadShard(*old_shard).value_or(nullptr);
    } else if (new_shard->level > 0) {
      new_listing = client.GetBlockingReader().LoadShard(*new_shard).value_or(nullptr);
    } else {
      return false;
    }
  }
  return false;
}

StatusOr<DirectoryChanges> CompareChildren(const MountContext& context, const TreeView& old_tree,
                                           const TreeView& new_tree,
                                           const ChangedDirectory& directory) {
  DirectoryChanges changes;
  SwitchPlan& plan = changes.plan;
  plan.affects_walks = AffectsWalks(directory);
  const bool renews_listings =
      (context.table().GetSequence() + 1) % vfs_tuning::kListingRenewalSwitchCount == 0;
  // In this order, each shard is decoded once, however few of them fit in memory.
  std::vector<KnownChild> children = context.table().ListChildren(directory.id);
  std::ranges::sort(children, {}, &KnownChild::name);
  // A store has all of a listing or next to none, so its first absent shard stands for the rest.
  StatusOr<EntryPtr> new_directory = directory.new_entry;
  for (const KnownChild& child : children) {
    const bool ends_walks = child.is_regular_file || child.kind == NodeKind::kNegative;
    if (!child.is_cached && ends_walks) continue;
    const bool renews_listing = renews_listings && child.kind == NodeKind::kDirectory;
    if (!renews_listing && IsInCommonShard(context.client(), directory, child.name)) continue;
    const std::string path = JoinPath(directory.path, child.name);
    StatusOr<EntryPtr> new_entry = FindChild(new_tree, directory.path, new_directory, child.name);
    if (!new_entry.ok()) {
      // The kernel forgets a name that is outside the export, which then gives EIO.
      if (!IsOutsideExportError(new_entry.status())) return new_entry.status();
      new_directory = new_entry;
    }
    const bool is_replaced = !new_entry.ok() || !MatchesEntry(child, path, *new_entry);
    plan.affects_walks |= is_replaced && !ends_walks;
    const bool is_stale = child.is_cached && is_replaced;
    if (is_stale) plan.invalidated_ids.push_back(child.id);
    plan.invalidates_negatives |= is_stale && child.kind == NodeKind::kNegative;
    if (child.kind != NodeKind::kDirectory) continue;
    const StatusOr<EntryPtr> old_entry =
        KeepDirectory(FindChild(old_tree, directory.path, directory.old_entry, child.name));
    new_entry = KeepDirectory(std::move(new_entry));
    // A removed directory is visited too: it may still be a working directory.
    if (!AreEqual(old_entry, new_entry) || (renews_listing && !is_replaced))
      changes.subdirectories.push_back({child.id, path, old_entry, std::move(new_entry)});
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
                              CompareChildren(context, old_tree, new_tree, level[index]));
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
