#include "catalog/tree_conflicts.h"

#include <sys/stat.h>

#include "catalog/tree_diff.h"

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
  // Both sides have created the directory. Different owners conflict only if it lacks S_IXOTH.
  if (!IsDirectory(base)) {
    return head.mode != edited.mode || ((head.mode & S_IXOTH) == 0 && !HaveSameOwner(head, edited));
  }
  const auto differs = [&](uint32_t Entry::*member) {
    return edited.*member != base->*member && head.*member != base->*member;
  };
  return differs(&Entry::mode) || differs(&Entry::uid) || differs(&Entry::gid);
}

// Catalogs do not identify directories, so only the revision log shows that a transaction has
// removed one and created it again.
class ReplacedDirectories {
 public:
  explicit ReplacedDirectories(std::span<const RevisionRecord> records) {
    for (const RevisionRecord& record : records) {
      if (!record.description.starts_with("transaction ")) continue;
      items_ += fmt::format("; {}; ", record.description);
      is_truncated_ |= record.description.ends_with("...");
    }
  }

  bool Contains(const TreePath& path) const {
    const Operation mark = Operation::MakeCopy(path, path, std::nullopt, /*overwrite=*/true);
    return items_.find(fmt::format("; {}; ", DescribeChangeSet({.operations = {mark}}))) !=
           std::string::npos;
  }

  // True if a description reached its size limit, so that Contains may miss a directory.
  bool is_truncated() const { return is_truncated_; }

 private:
  std::string items_;
  bool is_truncated_ = false;
};

// True if the directories `base` and `current` both have children, but no common name, as after a
// publish of another release at the same path.
StatusOr<bool> HaveDisjointChildren(const TreeReader& reader, const Entry& base,
                                    const Entry& current) {
  uint64_t lost_count = 0;
  const auto visit = [&](const TreePath& path, const Entry*, const Entry* child) {
    lost_count += child == nullptr ? 1 : 0;
    return path.empty();
  };
  ZENITH_RETURN_IF_ERROR(DiffTrees(reader, &base, &current, visit));
  return lost_count > 0 && lost_count == base.listing->name_count() &&
         current.listing->name_count() > 0;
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
                                     const TreePath& top_path,
                                     const ReplacedDirectories& replaced) {
  Conflict conflict;
  const auto visit = [&](const TreePath& path, const Entry* base,
                         const Entry* edited) -> StatusOr<bool> {
    if (conflict) return false;
    ZENITH_ASSIGN_OR_RETURN(const EntryPtr head, reader.LookUpPath(head_top, path));
    if (AreEntriesEqual(base, head.get())) return false;
    if (IsDirectory(edited) && IsDirectory(head.get())) {
      if (HaveConflictingAttributes(base, *head, *edited)) conflict = path;
      if (IsDirectory(base) && !(*base->listing == *edited->listing)) {
        ZENITH_ASSIGN_OR_RETURN(const bool is_disjoint, HaveDisjointChildren(reader, *base, *head));
        if (is_disjoint || replaced.Contains(JoinTreePaths(top_path, path)) ||
            (replaced.is_truncated() && base->mtime != head->mtime)) {
          conflict = path;
        }
      }
      return true;
    }
    // The edited or renamed entry carries the attributes of `base`, and would restore them.
    ZENITH_ASSIGN_OR_RETURN(const Conflict change,
                            FindChange(reader, base, head.get(), /*includes_mtimes=*/true));
    if (change) conflict = JoinTreePaths(path, *change);
    return false;
  };
  ZENITH_RETURN_IF_ERROR(DiffTrees(reader, base_top.get(), edited_top.get(), visit));
  return conflict;
}

}  // namespace

StatusOr<Conflict> FindConflict(const TreeReader& reader, const EntryPtr& base_root,
                                const EntryPtr& head_root, const Operation& operation,
                                const EntryPtr& content,
                                std::span<const RevisionRecord> concurrent_records) {
  const bool is_merge = operation.type == Operation::Type::kMerge;
  const ReplacedDirectories replaced(concurrent_records);
  EntryPtr base = base_root;
  EntryPtr head = head_root;
  TreePath path;
  for (const std::string& name : operation.path) {
    if (IsDirectory(base.get()) && !IsDirectory(head.get())) return path;
    if (is_merge && replaced.Contains(path)) return path;
    ZENITH_ASSIGN_OR_RETURN(base, reader.LookUpPath(base, {&name, 1}));
    ZENITH_ASSIGN_OR_RETURN(head, reader.LookUpPath(head, {&name, 1}));
    path.push_back(name);
  }
  const bool is_overlay = operation.type == Operation::Type::kOverlay;
  Conflict conflict;
  if (!is_overlay && !is_merge) {
    ZENITH_ASSIGN_OR_RETURN(conflict,
                            FindChange(reader, base.get(), head.get(), /*includes_mtimes=*/false));
  } else if (content != nullptr) {
    ZENITH_ASSIGN_OR_RETURN(
        conflict, is_overlay ? FindOverlayConflict(reader, base, head, content)
                             : FindMergeConflict(reader, base, head, content, path, replaced));
  }
  if (!conflict) return std::nullopt;
  return JoinTreePaths(path, *conflict);
}

bool IsConflict(const Status& status) {
  return absl::IsAborted(status) && GetMessage(status).starts_with("conflict: ");
}

}  // namespace zenith
