#include "transaction/rebase.h"

#include <sys/stat.h>

#include <algorithm>

#include "base/logging.h"
#include "catalog/tree_conflicts.h"
#include "catalog/tree_diff.h"
#include "publish/modes.h"
#include "publish/path_sample.h"
#include "worker/vfs/attributes.h"

namespace zenith {
namespace {

// True if `node`, which has a base entry, was linked, and has another name than that of the entry.
bool HasHardLink(const WorkNode& node) {
  if (!node.was_hard_linked || node.base_parent == nullptr) return false;
  const auto original = node.base_parent->children.find(node.base_name);
  return node.link_count > 1 || original == node.base_parent->children.end() ||
         original->second != &node;
}

class LogRebaser {
 public:
  LogRebaser(WorkLog& log, const TreeReader& reader) : log_(log), reader_(reader) {}

  Status Rebase(const EntryPtr& new_root, const RebaseOptions& options) {
    entries_[&log_.root()] = new_root;
    for (const auto& [id, node] : log_.nodes()) {
      if (node.base_parent == nullptr) continue;
      ZENITH_ASSIGN_OR_RETURN(EntryPtr entry, LookUpChild(*node.base_parent, node.base_name));
      if (entry != nullptr && GetFileType(*entry) == (node.mode & S_IFMT)) entries_[&node] = entry;
    }
    for (auto& [id, node] : log_.nodes()) {
      if (node.link_count == 0 || !entries_.contains(&node)) continue;
      ZENITH_RETURN_IF_ERROR(node.has_own_content ? RestrictPermissions(node, options.old_root)
                                                  : CompareBaseEntries(node, options.old_root));
    }
    directories_ = {{&log_.root(), nullptr, ""}};
    for (size_t index = 0; index < directories_.size(); ++index) {
      ZENITH_RETURN_IF_ERROR(RebaseChildren(*directories_[index].node));
    }
    // Children come first, so that a directory loses its empty subdirectories before its own turn.
    std::ranges::reverse(directories_);
    for (const Directory& directory : directories_) {
      if (directory.parent != nullptr) ZENITH_RETURN_IF_ERROR(RebaseDirectoryName(directory));
    }
    ZENITH_RETURN_IF_ERROR(FindUnseenChildren());
    for (auto& [id, node] : log_.nodes()) {
      if (!entries_.contains(&node)) node.base_parent = nullptr;
    }
    for (const TreePath& path : options.replaced_paths) {
      ZENITH_RETURN_IF_ERROR(FindUnseenEntries(options.old_root, new_root, path));
    }
    // The message names every violated rule.
    Status refusal;
    for (const Status& other :
         {CheckLostPaths(options), CheckUnseenPaths(options), CheckLinkSources(options),
          CheckOwners(options), CheckSpecialBits(options)}) {
      if (!other.ok())
        refusal = refusal.ok() ? other : FailedPreconditionError("{}; {}", refusal, other);
    }
    return refusal;
  }

 private:
  struct Directory {
    WorkNode* node;
    WorkNode* parent;
    std::string name;
  };

  // Returns the child `name` that `directory` has in the new base, or null.
  StatusOr<EntryPtr> LookUpChild(const WorkNode& directory, const std::string& name) const {
    const auto found = entries_.find(&directory);
    return found == entries_.end() ? nullptr : reader_.LookUpPath(found->second, {&name, 1});
  }

  bool HasLostBaseEntry(const WorkNode& node) const {
    return node.base_parent != nullptr && !entries_.contains(&node);
  }

  // For a `node` whose content comes from its base entry: unsets each attribute that the
  // transaction has set to its old value, as `chmod -R` does. That is no change, and no conflict
  // has named it.
  // Also records whether its hard links, which are published as copies, may get other content.
  Status CompareBaseEntries(WorkNode& node, const EntryPtr& old_root) {
    const TreePath path = GetBasePath(node);
    const Entry& entry = *entries_.at(&node);
    ZENITH_ASSIGN_OR_RETURN(const EntryPtr old_entry, reader_.LookUpPath(old_root, path));
    if (HasHardLink(node)) {
      Entry compared = entry;  // Others may have linked to it too.
      if (old_entry != nullptr) compared.SetHardLink(old_entry->GetMetadata().hard_link);
      ZENITH_ASSIGN_OR_RETURN(const auto difference,
                              FindContentDifference(reader_, old_entry.get(), &compared));
      if (difference) changed_link_sources_.AddPath(FormatTreePath(path));
    }
    const uint32_t permissions = node.mode & ALLPERMS;
    if (old_entry != nullptr) {
      node.has_own_mode &= permissions != old_entry->mode;
      node.has_own_uid &= node.uid != old_entry->uid;
      node.has_own_gid &= node.gid != old_entry->gid;
      node.has_own_mtime &= entry.is_directory() || node.mtime != old_entry->mtime;
    } else if ((node.has_own_mode && permissions != entry.mode) ||
               (node.has_own_uid && node.uid != entry.uid) ||
               (node.has_own_gid && node.gid != entry.gid)) {
      unseen_paths_.AddPath(FormatTreePath(path));
    }
    return OkStatus();
  }

  // For a file that was written in place: nobody can read or run its content who cannot in either
  // base, and a private one keeps its owner and group. Those who can read it get the new base's
  // permissions.
  Status RestrictPermissions(WorkNode& node, const EntryPtr& old_root) {
    const Entry& entry = *entries_.at(&node);
    const TreePath path = GetBasePath(node);
    ZENITH_ASSIGN_OR_RETURN(const EntryPtr old_entry, reader_.LookUpPath(old_root, path));
    // The log holds the owner that the view showed, which need not be the published one.
    if (old_entry == nullptr && (node.mode & S_IROTH) == 0 &&
        ((!node.has_own_uid && node.uid != entry.uid) ||
         (!node.has_own_gid && node.gid != entry.gid))) {
      unknown_owner_paths_.AddPath(FormatTreePath(path));
    }
    if (!node.has_own_mode) {
      const uint32_t common_bits = (old_entry ? old_entry->mode : node.mode) & entry.mode;
      const uint32_t read_bits = common_bits & (S_IRUSR | S_IRGRP | S_IROTH);
      const uint32_t permissions = common_bits | (entry.mode & (read_bits >> 1 | read_bits >> 2));
      if ((entry.mode & ~permissions & (S_ISUID | S_ISGID | S_ISVTX)) != 0)
        special_bit_paths_.AddPath(FormatTreePath(path));
      node.mode = S_IFREG | permissions;
      node.has_own_mode = permissions != entry.mode;
    }
    if (old_entry == nullptr || IsWorldReadable(*old_entry)) return OkStatus();
    if (!std::exchange(node.has_own_uid, true)) node.uid = old_entry->uid;
    if (!std::exchange(node.has_own_gid, true)) node.gid = old_entry->gid;
    return OkStatus();
  }

  WorkNode& AddBaseNode(WorkNode& directory, const EntryPtr& entry) {
    WorkNode& node = log_.AddNode();
    node.base_parent = &directory;
    node.base_name = entry->name;
    node.mode = GetFileType(*entry) | entry->mode;
    entries_[&node] = entry;
    directory.displaced_children[entry->name] = &node;
    return node;
  }

  Status RebaseChildren(WorkNode& directory) {
    for (const auto& [name, child] : std::map(directory.children)) {
      ZENITH_ASSIGN_OR_RETURN(const EntryPtr entry, LookUpChild(directory, name));
      const WorkNode* base_child = directory.FindBaseChild(name);
      const bool is_gone = child != nullptr && HasLostBaseEntry(*child) && !child->has_own_content;
      if (is_gone && child != base_child) lost_paths_.AddPath(FormatTreePath(GetBasePath(*child)));
      if (child != nullptr && S_ISDIR(child->mode)) {
        const bool is_new_on_both_sides = child->base_parent == nullptr &&
                                          IsDirectory(entry.get()) &&
                                          !entries_.contains(base_child);
        if (is_new_on_both_sides)
          directory.children[name] = &MergeDirectory(directory, *child, entry);
        directories_.push_back({directory.children[name], &directory, name});
      } else if (is_gone || (child == nullptr && (base_child == nullptr || entry == nullptr))) {
        directory.children.erase(name);  // The transaction has no content for this name.
      } else if (entry != nullptr && !entries_.contains(base_child)) {
        AddBaseNode(directory, entry);
      }
    }
    return OkStatus();
  }

  // Returns a node for `entry` that takes over the children of the new directory `created`.
  WorkNode& MergeDirectory(WorkNode& parent, WorkNode& created, const EntryPtr& entry) {
    WorkNode& merged = AddBaseNode(parent, entry);
    merged.children = std::exchange(created.children, {});
    merged.link_count = 1;
    merged.mtime = created.mtime;
    merged.has_own_mtime = true;
    merged.attribute_changes = created.attribute_changes;
    if (merged.mode != created.mode || HaveConflictingOwners(*entry, created.uid, created.gid)) {
      unseen_paths_.AddPath(FormatTreePath(GetBasePath(merged)));
      merged.mode = created.mode;
      merged.uid = created.uid;
      merged.gid = created.gid;
      merged.may_have_lost_group = created.may_have_lost_group;
      merged.has_own_mode = merged.has_own_uid = merged.has_own_gid = true;
    }
    return merged;
  }

  Status RebaseDirectoryName(const Directory& directory) {
    const auto& [node, parent, name] = directory;
    if (HasLostBaseEntry(*node) && node->children.empty()) {
      parent->children.erase(name);
      return OkStatus();
    }
    ZENITH_ASSIGN_OR_RETURN(const EntryPtr entry, LookUpChild(*parent, name));
    if (entry != nullptr && !entries_.contains(parent->FindBaseChild(name))) {
      unseen_paths_.AddPath(FormatTreePath(GetBasePath(AddBaseNode(*parent, entry))));
    }
    return OkStatus();
  }

  // Finds the children that others have added to a directory which the transaction has removed.
  // Every child that the transaction has seen is in displaced_children.
  Status FindUnseenChildren() {
    for (const auto& [node, entry] : entries_) {
      if (node->link_count > 0 || !entry->is_directory()) continue;
      ZENITH_RETURN_IF_ERROR(
          reader_.ListDirectory(*entry, 0, [this, directory = node](const Entry& child) {
            if (!entries_.contains(directory->FindBaseChild(child.name))) {
              unseen_paths_.AddPath(FormatTreePath(GetBasePath(*directory)) + '/' + child.name);
            }
            return true;
          }));
    }
    return OkStatus();
  }

  // Finds the entries that others have added below `path`.
  Status FindUnseenEntries(const EntryPtr& old_root, const EntryPtr& new_root,
                           const TreePath& path) {
    ZENITH_ASSIGN_OR_RETURN(const EntryPtr old_top, reader_.LookUpPath(old_root, path));
    ZENITH_ASSIGN_OR_RETURN(const EntryPtr new_top, reader_.LookUpPath(new_root, path));
    const auto visit = [&](const TreePath& suffix, const Entry* old_entry, const Entry* entry) {
      if (IsDirectory(old_entry) && IsDirectory(entry)) return true;
      if (IsDirectory(entry) || (entry != nullptr && old_entry == nullptr && !suffix.empty())) {
        unseen_paths_.AddPath(FormatTreePath(JoinTreePaths(path, suffix)));
      }
      return false;
    };
    return DiffTrees(reader_, old_top.get(), new_top.get(), visit);
  }

  Status CheckLinkSources(const RebaseOptions& options) const {
    if (changed_link_sources_.GetCount() == 0) return OkStatus();
    const std::string paths = changed_link_sources_.FormatPaths();
    if (options.allowed_rules.Contains(GuardRule::kRebaseLinks) && !options.can_resume) {
      LogWarning("the hard links to {} get the current content", paths);
      return OkStatus();
    }
    return FailedPreconditionError(
        "--rebase would change the transaction's hard links to {}, which another publish {}", paths,
        options.can_resume
            ? "has replaced; the work is kept: resume it without --rebase, and remove the links or "
              "replace them with copies (cp -a)"
            : fmt::format(
                  "may have replaced; the work is kept: add {} to give them the current content",
                  FormatAllowOption(GuardRule::kRebaseLinks)));
  }

  Status CheckOwners(const RebaseOptions& options) const {
    if (unknown_owner_paths_.GetCount() == 0 ||
        options.allowed_rules.Contains(GuardRule::kRebaseOwner))
      return OkStatus();
    return FailedPreconditionError(
        "--rebase would give the private content of {} the current owner and group, which another "
        "publish may have changed; the work is kept: check them with `zenith ls -l`, and add "
        "{}, if necessary with a command that corrects them",
        unknown_owner_paths_.FormatPaths(), FormatAllowOption(GuardRule::kRebaseOwner));
  }

  // Keeping such a bit would give privileges to content that its author has never seen.
  Status CheckSpecialBits(const RebaseOptions& options) const {
    if (special_bit_paths_.GetCount() == 0 ||
        options.allowed_rules.Contains(GuardRule::kRebaseOverwrite))
      return OkStatus();
    return FailedPreconditionError(
        "--rebase would drop the set-ID or sticky bit that another publish has given to {}, which "
        "the transaction has written; the work is kept: add {}, if necessary with a command that "
        "sets the bit again",
        special_bit_paths_.FormatPaths(), FormatAllowOption(GuardRule::kRebaseOverwrite));
  }

  Status CheckLostPaths(const RebaseOptions& options) const {
    if (lost_paths_.GetCount() == 0) return OkStatus();
    if (options.can_resume) {
      return FailedPreconditionError(
          "--rebase would lose {}, which the transaction renamed or linked and another publish has "
          "removed; the work is kept: resume it without --rebase, and remove them or replace them "
          "with copies (cp -a)",
          lost_paths_.FormatPaths());
    }
    if (!options.allowed_rules.Contains(GuardRule::kRebaseLinks)) {
      return FailedPreconditionError(
          "--rebase would lose {}, which the transaction renamed or linked and a purge or another "
          "publish has removed; the work is kept: add {} to continue without them",
          lost_paths_.FormatPaths(), FormatAllowOption(GuardRule::kRebaseLinks));
    }
    LogWarning("the rebase drops the new names of {}", lost_paths_.FormatPaths());
    return OkStatus();
  }

  Status CheckUnseenPaths(const RebaseOptions& options) const {
    if (unseen_paths_.GetCount() == 0 ||
        options.allowed_rules.Contains(GuardRule::kRebaseOverwrite)) {
      return OkStatus();
    }
    return FailedPreconditionError(
        "--rebase would remove or replace {}, which another publish {}; the work is kept: {}add {} "
        "to overwrite them",
        unseen_paths_.FormatPaths(),
        options.can_resume ? "has created" : "may have created or changed",
        options.can_resume ? "resume it without --rebase and avoid these paths, or " : "",
        FormatAllowOption(GuardRule::kRebaseOverwrite));
  }

  WorkLog& log_;
  const TreeReader& reader_;
  // For each node whose base path has the same type in the new base, the entry there.
  std::map<const WorkNode*, EntryPtr> entries_;
  std::vector<Directory> directories_;  // Those of the view, parents first.
  PathSample lost_paths_;
  PathSample changed_link_sources_;
  PathSample unseen_paths_;
  PathSample unknown_owner_paths_;
  PathSample special_bit_paths_;
};

}  // namespace

Status RebaseLog(WorkLog& log, const TreeReader& reader, const EntryPtr& new_root,
                 const RebaseOptions& options) {
  return LogRebaser(log, reader).Rebase(new_root, options);
}

}  // namespace zenith
