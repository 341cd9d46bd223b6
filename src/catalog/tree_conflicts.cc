#include "catalog/tree_conflicts.h"

#include "catalog/tree_diff.h"

namespace zenith {
namespace {

using Conflict = std::optional<TreePath>;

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
    if (change && loss) conflict = path;
    return false;
  };
  ZENITH_RETURN_IF_ERROR(DiffTrees(reader, base_top.get(), head_top.get(), visit));
  return conflict;
}

StatusOr<Conflict> FindMergeConflict(const TreeReader& reader, const EntryPtr& base_top,
                                     const EntryPtr& head_top, const EntryPtr& edited_top) {
  Conflict conflict;
  const auto visit = [&](const TreePath& path, const Entry* base,
                         const Entry* edited) -> StatusOr<bool> {
    if (conflict) return false;
    ZENITH_ASSIGN_OR_RETURN(const EntryPtr head, reader.LookUpPath(head_top, path));
    if (AreEntriesEqual(base, head.get())) return false;
    if (IsDirectory(edited) && IsDirectory(head.get())) {
      if (IsDirectory(base) && edited->mode != base->mode && head->mode != base->mode) {
        conflict = path;
      }
      return true;
    }
    ZENITH_ASSIGN_OR_RETURN(const auto change, FindContentDifference(reader, base, head.get()));
    if (change) conflict = JoinTreePaths(path, *change);
    // Merely relocating content, as a repack does, must not restore an earlier mtime or owner.
    if (base != nullptr && edited != nullptr && head != nullptr &&
        HaveSameAttributesAndContent(*base, *edited) &&
        !HaveSameAttributesAndContent(*base, *head)) {
      conflict = path;
    }
    return false;
  };
  ZENITH_RETURN_IF_ERROR(DiffTrees(reader, base_top.get(), edited_top.get(), visit));
  return conflict;
}

}  // namespace

StatusOr<Conflict> FindConflict(const TreeReader& reader, const EntryPtr& base_root,
                                const EntryPtr& head_root, const Operation& operation,
                                const EntryPtr& content) {
  EntryPtr base = base_root;
  EntryPtr head = head_root;
  TreePath path;
  for (const std::string& name : operation.path) {
    if (IsDirectory(base.get()) && !IsDirectory(head.get())) return path;
    ZENITH_ASSIGN_OR_RETURN(base, reader.LookUpPath(base, {&name, 1}));
    ZENITH_ASSIGN_OR_RETURN(head, reader.LookUpPath(head, {&name, 1}));
    path.push_back(name);
  }
  const bool is_overlay = operation.type == Operation::Type::kOverlay;
  Conflict conflict;
  if (!is_overlay && operation.type != Operation::Type::kMerge) {
    ZENITH_ASSIGN_OR_RETURN(conflict, FindContentDifference(reader, base.get(), head.get()));
  } else if (content != nullptr) {
    ZENITH_ASSIGN_OR_RETURN(conflict, is_overlay ? FindOverlayConflict(reader, base, head, content)
                                                 : FindMergeConflict(reader, base, head, content));
  }
  if (!conflict) return std::nullopt;
  return JoinTreePaths(path, *conflict);
}

bool IsConflict(const Status& status) {
  return absl::IsAborted(status) && GetMessage(status).starts_with("conflict: ");
}

}  // namespace zenith
