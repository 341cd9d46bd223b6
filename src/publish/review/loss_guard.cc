#include "publish/review/loss_guard.h"

#include <algorithm>

#include "catalog/tree_diff.h"
#include "catalog/tree_shape.h"
#include "publish/review/rollback_scope.h"
#include "publish/tuning.h"

namespace zenith {
namespace {

using Type = Operation::Type;

StatusOr<bool> IsEmptied(const TreeReader& reader, const Entry* before, const Entry* after) {
  constexpr uint64_t kLimit = publish_tuning::kMaxReplacedEmptyDirectoryCount;
  ZENITH_ASSIGN_OR_RETURN(const bool keeps_files, HasFiles(reader, after, kLimit));
  return keeps_files ? false : HasFiles(reader, before, kLimit);
}

// Counts the direct subdirectories that are removed, replaced by another type, or emptied, apart
// from the `renamed_names` of a transaction.
StatusOr<uint64_t> CountLostSubdirectories(
    const TreeChange& change,
    const std::optional<std::set<std::string>>& renamed_names = std::nullopt) {
  uint64_t lost_count = 0;
  const auto visit = [&](const TreePath& path, const Entry* before,
                         const Entry* after) -> StatusOr<bool> {
    if (path.empty() || !IsDirectory(before)) return path.empty();
    // The metadata of a Python package gets a new name in each upgrade.
    const std::string& name = path.front();
    if (renamed_names && (renamed_names->contains(name) || name.ends_with(".dist-info") ||
                          name.ends_with(".egg-info"))) {
      return false;
    }
    ZENITH_ASSIGN_OR_RETURN(const bool is_emptied, IsEmptied(change.reader, before, after));
    if (is_emptied || !IsDirectory(after)) ++lost_count;
    return false;
  };
  ZENITH_RETURN_IF_ERROR(DiffTrees(change.reader, change.before.get(), change.after.get(), visit));
  return lost_count;
}

bool IsMajorLoss(uint64_t lost_count, uint64_t total_count, bool is_root) {
  return lost_count >= (is_root ? 1 : 2) && 2 * lost_count > total_count;
}

StatusOr<bool> LosesMostSubdirectories(TreeChange change, bool is_root) {
  while (true) {
    ZENITH_ASSIGN_OR_RETURN(const uint64_t lost_count, CountLostSubdirectories(change));
    if (lost_count == 0) return false;
    ZENITH_ASSIGN_OR_RETURN(const auto before, CountSubdirectories(change.reader, change.before));
    if (is_root || before.count > 1) return IsMajorLoss(lost_count, before.count, is_root);
    // Compare one level deeper: the only subdirectory may hold every release, as "x86_64" does, or
    // be a renamed release, as "app-1.0" is in the next archive.
    ZENITH_ASSIGN_OR_RETURN(const auto after, CountSubdirectories(change.reader, change.after));
    change.before = before.first;
    change.after = after.count == 1 ? after.first : nullptr;
  }
}

// In a transaction, a subdirectory whose name is gone may have been renamed, which keeps the
// numbers of subdirectories and entries. So can a new release, which `renamed_paths` tells apart.
StatusOr<bool> LosesMostSubdirectoriesDespiteRenames(const TreeChange& change,
                                                     const TreePath& top_path,
                                                     const std::set<TreePath>& renamed_paths) {
  const bool is_root = top_path.empty();
  ZENITH_ASSIGN_OR_RETURN(const auto before, CountSubdirectories(change.reader, change.before));
  ZENITH_ASSIGN_OR_RETURN(const auto after, CountSubdirectories(change.reader, change.after));
  if (IsMajorLoss(before.count - std::min(before.count, after.count), before.count, is_root)) {
    return true;
  }
  if (before.IsOneInstallation()) return false;
  std::set<std::string> renamed_names;
  for (const TreePath& path : renamed_paths) {
    if (path.size() == top_path.size() + 1 && HasPathPrefix(path, top_path)) {
      renamed_names.insert(path.back());
    }
  }
  ZENITH_ASSIGN_OR_RETURN(const uint64_t lost_count,
                          CountLostSubdirectories(change, renamed_names));
  if (IsMajorLoss(lost_count, before.count, is_root)) return true;
  const uint64_t entry_count = change.after ? GetSubtreeCounts(*change.after).entry_count : 0;
  if (2 * entry_count >= GetSubtreeCounts(*change.before).entry_count) return false;
  return LosesMostSubdirectories(change, is_root);
}

StatusOr<bool> RemovesAnyEntry(const TreeChange& change) {
  ChangeSummary summary;
  ZENITH_RETURN_IF_ERROR(SummarizeChange(change, {TreePath()}, summary));
  return summary.removed_count > 0;
}

// Returns the rest of a sentence whose subject is the target, or "" if the change is ordinary.
StatusOr<std::string> DescribeLoss(const TreeChange& target, const Manifest& head,
                                   const Operation& operation, const LossGuardOptions& options) {
  const bool is_root = operation.path.empty();
  if (operation.type == Type::kRemove && is_root) return "is the whole tree";
  if (target.before == nullptr) return "";
  ZENITH_ASSIGN_OR_RETURN(
      const bool is_major,
      operation.type == Type::kMerge
          ? LosesMostSubdirectoriesDespiteRenames(target, operation.path, options.renamed_paths)
          : LosesMostSubdirectories(target, is_root));
  if (operation.type == Type::kRemove) {
    ZENITH_ASSIGN_OR_RETURN(const auto before, CountSubdirectories(target.reader, target.before));
    // Any subdirectory without a standard name may be a package.
    if (before.has_software_part && before.installation_part_count == before.count) return "";
    // Each release may be one file, such as a container image.
    if (!is_major && before.other_entry_count <= 1) return "";
    return fmt::format(
        "has several {}, and its trailing or doubled slash may come from an unset variable",
        is_major ? "subdirectories" : "files");
  }
  ZENITH_ASSIGN_OR_RETURN(const bool is_emptied,
                          IsEmptied(target.reader, target.before.get(), target.after.get()));
  if (is_emptied) return "would be left without any file";
  if (target.after != nullptr && target.after->type != target.before->type) {
    return fmt::format("is a {}, and would become a {}", GetTypeName(*target.before),
                       GetTypeName(*target.after));
  }
  if (operation.type == Type::kCopy && options.MayBeIncomplete(operation.path)) {
    ZENITH_ASSIGN_OR_RETURN(const bool is_too_wide, UndoesUnrelatedWork(target, head, operation,
                                                                        options.rolls_back_to_tag));
    if (is_too_wide) {
      return "would lose all later work, whereas --path can restore a single release";
    }
  }
  if (is_major) return "would lose most of its subdirectories";
  if (std::ranges::count(options.piped_paths, operation.path) == 0) return "";
  ZENITH_ASSIGN_OR_RETURN(const bool removes_entry, RemovesAnyEntry(target));
  return removes_entry
             ? "would lose entries, and the program that wrote to the pipe may have failed"
             : "";
}

// False if `operation` is acceptable whatever the trees hold.
bool NeedsCheck(const Operation& operation, const LossGuardOptions& options) {
  if (options.force) return false;
  if (operation.type == Type::kRemove) return options.MayBeIncomplete(operation.path);
  if (operation.type == Type::kCopy) {
    return operation.overwrite && (operation.revision || operation.source_path != operation.path);
  }
  return operation.type == Type::kPut || operation.type == Type::kMerge;
}

}  // namespace

StatusOr<TreePath> LossGuardOptions::ParseTargetPath(std::string_view text) {
  if (text.empty()) return InvalidArgumentError("the path is empty; write / for the root");
  ZENITH_ASSIGN_OR_RETURN(TreePath path, ParseTreePath(text));
  if (text.starts_with('/')) absolute_paths.push_back(path);
  if (text.ends_with('/') || text.ends_with("/.") || text.find("//") != std::string_view::npos) {
    incomplete_paths.push_back(path);
  }
  return path;
}

bool LossGuardOptions::MayBeIncomplete(const TreePath& path) const {
  return path.empty() || std::ranges::count(incomplete_paths, path) != 0;
}

Status CheckForLoss(const TreeChange& change, const Manifest& head, const Operation& operation,
                    const LossGuardOptions& options) {
  if (!NeedsCheck(operation, options)) return OkStatus();
  ZENITH_ASSIGN_OR_RETURN(const TreeChange target, change.SelectSubtree(operation.path));
  ZENITH_ASSIGN_OR_RETURN(const std::string loss, DescribeLoss(target, head, operation, options));
  if (loss.empty()) return OkStatus();
  ChangeSummary summary;
  ZENITH_RETURN_IF_ERROR(SummarizeChange(change, {operation.path}, summary));
  const PathSample& paths =
      summary.removed_paths.GetCount() > 0 ? summary.removed_paths : summary.modified_paths;
  return FailedPreconditionError(
      "{} {}: {} entries would be removed and {} modified, in {}; nothing was changed; if that is "
      "intended, use --force",
      Quote(FormatTreePath(operation.path)), loss, summary.removed_count, summary.modified_count,
      paths.FormatPaths());
}

}  // namespace zenith
