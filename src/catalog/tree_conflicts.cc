#include "catalog/tree_conflicts.h"

#include <sys/stat.h>

#include "catalog/listing_cursor.h"
#include "catalog/tree_diff.h"
#include "catalog/tree_shape.h"

namespace zenith {
namespace {

using Conflict = std::optional<TreePath>;

bool HaveSameOwner(const Entry& left, const Entry& right) {
  return left.uid == right.uid && left.gid == right.gid;
}

// Returns the first path at which `head_top` has changed since `base_top`. Either may be null.
StatusOr<Conflict> FindChange(const TreeReader& reader, const Entry* base_top,
                              const Entry* head_top, bool includes_mtimes) {
  Conflict change;
  const auto visit = [&](const TreePath& path, const Entry* base, const Entry* head) {
    if (change) return false;
    if (base != nullptr && head != nullptr) {
      Entry compared = *head;
      if (!includes_mtimes || head->is_directory()) compared.mtime = base->mtime;
      if (HaveSameAttributesAndContent(*base, compared)) return true;
    }
    change = path;
    return false;
  };
  ZENITH_RETURN_IF_ERROR(DiffTrees(reader, base_top, head_top, visit));
  return change;
}

// True if merging the directories `head` and `edited` would undo an attribute of one of them.
bool HaveConflictingAttributes(const Entry* base, const Entry& head, const Entry& edited) {
  if (!IsDirectory(base)) {
    return head.mode != edited.mode || head.GetMetadata() != edited.GetMetadata() ||
           HaveConflictingOwners(head, edited.uid, edited.gid);
  }
  const auto differs = [&](uint32_t Entry::*member) {
    return edited.*member != base->*member && head.*member != base->*member;
  };
  return differs(&Entry::mode) || differs(&Entry::uid) || differs(&Entry::gid) ||
         (edited.GetMetadata() != base->GetMetadata() && head.GetMetadata() != base->GetMetadata());
}

// True if `after`, which may be null, is the file or symlink `before` with the same mtime.
bool IsKeptFile(const Entry& before, const Entry* after) {
  return after != nullptr && !before.is_directory() && after->type == before.type &&
         after->mtime == before.mtime && after->content_hash == before.content_hash;
}

// For a release without standard directory names: true if every file of `base` was removed or has
// changed, and one of the latter is a program. Hidden names at its top may stay. A directory with
// only one child, or with an installation below it, holds releases instead of being one. The
// comparison ends at the first file that is kept.
StatusOr<bool> WasRebuilt(const TreeReader& reader, const Entry& base, const Entry& head) {
  bool has_changed_program = false;
  std::vector<std::pair<Entry, Entry>> pending = {{base, head}};
  for (bool is_top = true; !pending.empty(); is_top = false) {
    const auto [old_directory, new_directory] = std::move(pending.back());
    pending.pop_back();
    uint64_t child_count = 0;
    for (ListingCursor cursor(reader, old_directory.listing);; cursor.Advance()) {
      ZENITH_ASSIGN_OR_RETURN(const Entry* before, cursor.LoadEntry());
      if (before == nullptr) break;
      if (GetSubtreeCounts(*before).byte_count == 0 || (is_top && before->name.starts_with('.'))) {
        continue;
      }
      ++child_count;
      ZENITH_ASSIGN_OR_RETURN(const EntryPtr after, reader.LookUp(new_directory, before->name));
      if (AreEntriesEqual(before, after.get()) || IsKeptFile(*before, after.get())) return false;
      ZENITH_ASSIGN_OR_RETURN(
          const bool is_installation,
          IsDirectory(after.get())
              ? IsInstallation(reader, *before)
              : StartsWithInstallation(reader, std::make_shared<Entry>(*before)));
      if (is_installation) return false;
      if (after == nullptr || after->type != before->type) continue;
      if (before->is_directory()) pending.emplace_back(*before, *after);
      has_changed_program |=
          IsProgramOrLibrary(*before) && after->content_hash != before->content_hash;
    }
    if (is_top && child_count <= 1) return false;
  }
  return has_changed_program;
}

// True if `base` is one installation, and all its content has been removed or written again, as by
// `rm -r PREFIX/*` or `make uninstall` and a new build. An edit of its only file does not count.
// Files and hidden directories at its top may stay: `*` misses a hidden name, and a file that was
// written again with the same mtime, such as a licence, looks unchanged.
StatusOr<bool> WasReinstalled(const TreeReader& reader, const DirectoryHistory& history,
                              const TreePath& top_path, const Entry& base, const Entry& head) {
  uint64_t lost_bytes = 0;
  uint64_t lost_entry_count = 0;
  uint64_t ignored_bytes = 0;
  const auto visit = [&](const TreePath& path, const Entry* before,
                         const Entry* after) -> StatusOr<bool> {
    if (path.empty() || before == nullptr) return path.empty();
    if (before->is_directory() && IsDirectory(after)) {
      ZENITH_ASSIGN_OR_RETURN(
          const bool is_replaced,
          history.WasReplaced(JoinTreePaths(top_path, path), /*exists_in_base=*/true));
      if (!is_replaced) return true;
    } else if (IsKeptFile(*before, after)) {
      return false;
    }
    lost_bytes += GetSubtreeCounts(*before).byte_count;
    lost_entry_count += GetSubtreeCounts(*before).entry_count;
    return false;
  };
  ZENITH_RETURN_IF_ERROR(DiffTrees(reader, &base, &head, visit));
  // The difference omits a subdirectory that was reinstalled identically.
  for (ListingCursor cursor(reader, base.listing);; cursor.Advance()) {
    ZENITH_ASSIGN_OR_RETURN(const Entry* before, cursor.LoadEntry());
    if (before == nullptr) break;
    ZENITH_ASSIGN_OR_RETURN(const EntryPtr after, reader.LookUp(head, before->name));
    if (!AreEntriesEqual(before, after.get())) {
      if (IsKeptFile(*before, after.get())) ignored_bytes += GetSubtreeCounts(*before).byte_count;
    } else if (!before->is_directory() || before->name.starts_with('.')) {
      ignored_bytes += GetSubtreeCounts(*before).byte_count;
    } else {
      ZENITH_RETURN_IF_ERROR(visit({before->name}, before, before).status());
    }
  }
  return lost_entry_count > 1 && lost_bytes > 0 &&
         lost_bytes + ignored_bytes == GetSubtreeCounts(base).byte_count;
}

// True if the directory `head` at `path` is not the successor of `base`, which may be null.
StatusOr<bool> IsOtherDirectory(const TreeReader& reader, const DirectoryHistory& history,
                                const TreePath& path, const Entry* base, const Entry& head) {
  ZENITH_ASSIGN_OR_RETURN(const bool is_replaced, history.WasReplaced(path, IsDirectory(base)));
  if (is_replaced || base == nullptr) return is_replaced;
  ZENITH_ASSIGN_OR_RETURN(const bool is_installation, IsInstallation(reader, *base));
  if (is_installation) return WasReinstalled(reader, history, path, *base, head);
  return path.empty() ? false : WasRebuilt(reader, *base, head);
}

// An overlay does not depend on what it replaces, so writing the same content twice is no conflict.
StatusOr<Conflict> FindOverlayConflict(const TreeReader& reader, const EntryPtr& base_top,
                                       const EntryPtr& head_top, const EntryPtr& overlay_top) {
  Conflict conflict;
  const auto visit = [&](const TreePath& path, const Entry* base,
                         const Entry* head) -> StatusOr<bool> {
    if (conflict) return false;
    ZENITH_ASSIGN_OR_RETURN(const EntryPtr written, reader.LookUpPath(overlay_top, path));
    if (written == nullptr) return false;
    if (written->is_directory() && IsDirectory(head)) return true;
    ZENITH_ASSIGN_OR_RETURN(const auto change, FindContentDifference(reader, base, head));
    ZENITH_ASSIGN_OR_RETURN(const auto loss, FindContentDifference(reader, head, written.get()));
    const bool undoes_owner = base != nullptr && head != nullptr && !change &&
                              !HaveSameOwner(*base, *head) && !HaveSameOwner(*head, *written);
    if ((change && loss) || undoes_owner) conflict = path;
    return false;
  };
  ZENITH_RETURN_IF_ERROR(DiffTrees(reader, base_top.get(), head_top.get(), visit));
  return conflict;
}

StatusOr<Conflict> FindMergeConflict(const TreeReader& reader, const EntryPtr& base_top,
                                     const EntryPtr& head_top, const EntryPtr& edited_top,
                                     const TreePath& top_path, const DirectoryHistory& history) {
  // Even a merge that changes nothing needs its directory.
  if (IsDirectory(base_top.get()) && !IsDirectory(head_top.get())) return TreePath();
  Conflict conflict;
  const auto visit = [&](const TreePath& path, const Entry* base,
                         const Entry* edited) -> StatusOr<bool> {
    if (conflict) return false;
    ZENITH_ASSIGN_OR_RETURN(const EntryPtr head, reader.LookUpPath(head_top, path));
    if (AreEntriesEqual(base, head.get())) return false;
    if (IsDirectory(edited) && IsDirectory(head.get())) {
      ZENITH_ASSIGN_OR_RETURN(
          const bool is_replaced,
          IsOtherDirectory(reader, history, JoinTreePaths(top_path, path), base, *head));
      if (is_replaced || HaveConflictingAttributes(base, *head, *edited)) conflict = path;
      return true;
    }
    // The edited or renamed entry carries the attributes of `base`, and would restore them.
    ZENITH_ASSIGN_OR_RETURN(const Conflict change,
                            FindChange(reader, base, head.get(), /*includes_mtimes=*/true));
    if (change) conflict = JoinTreePaths(path, *change);
    return false;
  };
  Entry renamed_top = *edited_top;
  if (base_top != nullptr) renamed_top.name = base_top->name;
  ZENITH_RETURN_IF_ERROR(DiffTrees(reader, base_top.get(), &renamed_top, visit));
  return conflict;
}

StatusOr<bool> WasRenewed(const TreeReader& reader, const EntryPtr& base_root,
                          const EntryPtr& head_root, const TreePath& path,
                          const DirectoryHistory& history) {
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr base, reader.LookUpPath(base_root, path));
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr head, reader.LookUpPath(head_root, path));
  if (base == nullptr || head == nullptr) return false;
  if (base->mtime != head->mtime) return true;
  return history.WasReplaced(path, base->is_directory());
}

}  // namespace

StatusOr<Conflict> FindConflict(const TreeReader& reader, const EntryPtr& base_root,
                                const EntryPtr& head_root, const Operation& operation,
                                const EntryPtr& content, const DirectoryHistory& history) {
  const bool is_merge = operation.type == Operation::Type::kMerge;
  if (operation.type == Operation::Type::kRemove) {
    ZENITH_ASSIGN_OR_RETURN(const bool is_renewed,
                            WasRenewed(reader, base_root, head_root, operation.path, history));
    if (is_renewed) return operation.path;
  }
  EntryPtr base = base_root;
  EntryPtr head = head_root;
  TreePath path;
  TreePath deepest_base_path;
  for (const std::string& name : operation.path) {
    if (AreEntriesEqual(base.get(), head.get())) return std::nullopt;
    if (IsDirectory(base.get()) && !IsDirectory(head.get())) return path;
    if (is_merge && IsDirectory(head.get())) {
      ZENITH_ASSIGN_OR_RETURN(const bool is_replaced,
                              IsOtherDirectory(reader, history, path, base.get(), *head));
      if (is_replaced) return path;
    }
    ZENITH_ASSIGN_OR_RETURN(base, reader.LookUpPath(base, {&name, 1}));
    ZENITH_ASSIGN_OR_RETURN(head, reader.LookUpPath(head, {&name, 1}));
    path.push_back(name);
    if (IsDirectory(base.get())) deepest_base_path = path;
  }
  if (is_merge) {
    ZENITH_ASSIGN_OR_RETURN(const bool may_be_replaced,
                            history.HasUnrecordedChange(deepest_base_path));
    if (may_be_replaced) return deepest_base_path;
  }
  const bool is_overlay = operation.type == Operation::Type::kOverlay;
  Conflict conflict;
  if (!is_overlay && !is_merge) {
    ZENITH_ASSIGN_OR_RETURN(conflict,
                            FindChange(reader, base.get(), head.get(), /*includes_mtimes=*/false));
  } else if (content != nullptr) {
    ZENITH_ASSIGN_OR_RETURN(
        conflict, is_overlay ? FindOverlayConflict(reader, base, head, content)
                             : FindMergeConflict(reader, base, head, content, path, history));
  }
  if (!conflict) return std::nullopt;
  return JoinTreePaths(path, *conflict);
}

bool HaveConflictingOwners(const Entry& directory, uint32_t uid, uint32_t gid) {
  constexpr uint32_t kPublicBits = S_IROTH | S_IXOTH;
  const bool is_private = (directory.mode & kPublicBits) != kPublicBits;
  return (is_private && directory.uid != uid) ||
         ((is_private || (directory.mode & S_ISGID) != 0) && directory.gid != gid);
}

bool IsConflict(const Status& status) {
  return absl::IsAborted(status) && GetMessage(status).starts_with("conflict: ");
}

}  // namespace zenith
