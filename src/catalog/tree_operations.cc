#include "catalog/tree_operations.h"

#include <algorithm>

#include "catalog/outer_links.h"
#include "catalog/revision_index.h"
#include "catalog/tree_conflicts.h"
#include "catalog/tree_editor.h"

namespace zenith {
namespace {

using Type = Operation::Type;

class OperationApplier {
 public:
  explicit OperationApplier(const TreeOperationContext& context)
      : context_(context),
        reader_(context.reader),
        editor_(reader_, context.writer, context.edit_time),
        history_(reader_) {}

  StatusOr<Entry> ApplyOperations(std::span<const Operation> operations) && {
    ZENITH_ASSIGN_OR_RETURN(const EntryPtr head_root, reader_.LoadRoot(context_.head.root));
    ZENITH_ASSIGN_OR_RETURN(base_root_, reader_.LoadRoot(context_.base_root));
    ZENITH_RETURN_IF_ERROR(CheckForConflicts(operations, head_root));
    root_ = *head_root;
    for (size_t i = 0; i < operations.size(); ++i) {
      if (StartsWithReplacement(operations.subspan(i))) {
        ZENITH_RETURN_IF_ERROR(ReplaceEntry(operations[++i]));
      } else if (operations[i].EditsTree()) {
        ZENITH_RETURN_IF_ERROR(BatchOrEditTree(operations[i]));
      }
    }
    ZENITH_RETURN_IF_ERROR(FlushBatch());
    ZENITH_ASSIGN_OR_RETURN(const EntryPtr reserved, reader_.LookUp(root_, kReservedRootName));
    if (reserved != nullptr) {
      return InvalidArgumentError("the name {} is reserved at the root", kReservedRootName);
    }
    return std::move(root_);
  }

 private:
  Status CheckForConflicts(std::span<const Operation> operations, const EntryPtr& head_root) {
    if (!context_.detects_conflicts) return OkStatus();
    const auto has_type = [&](Type type) {
      return std::ranges::count(operations, type, &Operation::type) != 0;
    };
    const bool is_same_tree = context_.base_root == context_.head.root;
    if ((has_type(Type::kMerge) && !is_same_tree) ||
        (has_type(Type::kRemove) && context_.base_revision < context_.head.revision)) {
      ZENITH_ASSIGN_OR_RETURN(history_,
                              DirectoryHistory::Load(reader_, context_.head, context_.base_revision,
                                                     context_.base_root));
    }
    for (const Operation& operation : operations) {
      if (operation.EditsTree()) ZENITH_RETURN_IF_ERROR(CheckForConflict(operation, head_root));
    }
    return OkStatus();
  }

  Status CheckForConflict(const Operation& operation, const EntryPtr& head_root) const {
    EntryPtr content;
    if (operation.AddsContent() && context_.has_content) {
      ZENITH_ASSIGN_OR_RETURN(content, LoadContent(operation));
    }
    ZENITH_ASSIGN_OR_RETURN(
        const std::optional<TreePath> conflict,
        FindConflict(reader_, base_root_, head_root, operation, content, history_));
    if (!conflict) return OkStatus();
    return AbortedError(
        "conflict: {} changed between revision {}, at which this change began, and revision {}; "
        "nothing was committed",
        Quote(FormatTreePath(*conflict)), context_.base_revision, context_.head.revision);
  }

  // Collects puts and removals in `batch_`, so that their common ancestor catalogs are written
  // once.
  Status BatchOrEditTree(const Operation& operation) {
    const bool is_batchable = operation.type == Type::kPut || operation.type == Type::kRemove;
    if (!is_batchable || !batch_.CanAdd(operation.path)) {
      ZENITH_RETURN_IF_ERROR(FlushBatch());
      ZENITH_ASSIGN_OR_RETURN(root_, EditTree(operation));
    } else if (operation.type == Type::kRemove) {
      ZENITH_RETURN_IF_ERROR(editor_.CheckPathExists(root_, operation.path));
      batch_.AddEdit(operation.path, std::nullopt);
    } else {
      ZENITH_ASSIGN_OR_RETURN(const EntryPtr entry, LoadContent(operation));
      ZENITH_ASSIGN_OR_RETURN(Entry replacement, MakeReplacement(operation, *entry));
      batch_.AddEdit(operation.path, std::move(replacement));
    }
    return OkStatus();
  }

  // Whether `operations` start with the removal of a path below the root and a put of that path.
  static bool StartsWithReplacement(std::span<const Operation> operations) {
    return operations.size() >= 2 && operations[0].type == Type::kRemove &&
           operations[1].type == Type::kPut && operations[0].path == operations[1].path &&
           !operations[0].path.empty();
  }

  // Applies a removal and `put` as one edit, so the parent keeps its mtime, as it does its names.
  Status ReplaceEntry(const Operation& put) {
    ZENITH_RETURN_IF_ERROR(FlushBatch());
    ZENITH_RETURN_IF_ERROR(editor_.CheckPathExists(root_, put.path));
    ZENITH_ASSIGN_OR_RETURN(const EntryPtr entry, LoadContent(put));
    ZENITH_ASSIGN_OR_RETURN(root_, editor_.Put(root_, put.path, *entry));
    return OkStatus();
  }

  Status FlushBatch() {
    ZENITH_ASSIGN_OR_RETURN(root_, editor_.ApplyBatch(root_, std::exchange(batch_, {})));
    return OkStatus();
  }

  StatusOr<Entry> EditTree(const Operation& operation) {
    if (operation.type == Type::kRemove) return editor_.Remove(root_, operation.path);
    if (operation.type == Type::kMerge && !context_.has_content) return root_;
    ZENITH_ASSIGN_OR_RETURN(const EntryPtr entry, operation.type == Type::kCopy
                                                      ? LoadCopySource(operation)
                                                      : LoadContent(operation));
    if (operation.path.empty() && !entry->is_directory()) {
      return InvalidArgumentError("the root of the repository must be a directory");
    }
    if (IsReplacementMark(operation)) return root_;
    if (operation.type == Type::kOverlay) return editor_.Overlay(root_, operation.path, *entry);
    if (operation.type != Type::kMerge) {
      ZENITH_ASSIGN_OR_RETURN(const Entry replacement, MakeReplacement(operation, *entry));
      return editor_.Put(root_, operation.path, replacement);
    }
    ZENITH_ASSIGN_OR_RETURN(const EntryPtr base, reader_.LookUpPath(base_root_, operation.path));
    return editor_.Merge(root_, operation.path, base.get(), *entry);
  }

  StatusOr<EntryPtr> LoadContent(const Operation& operation) const {
    if (context_.has_content) return reader_.LoadRoot(operation.root_catalog);
    return std::make_shared<const Entry>(MakeDirectoryEntry("empty"));
  }

  StatusOr<Entry> MakeReplacement(const Operation& operation, const Entry& entry) {
    // A rollback keeps the mtimes of `entry`, since it also restores the names that they describe.
    if (operation.type == Type::kCopy && operation.source_path == operation.path) return entry;
    ZENITH_ASSIGN_OR_RETURN(const EntryPtr old_entry,
                            reader_.LookUpPath(std::make_shared<Entry>(root_), operation.path));
    return editor_.ReconcileMtimes(old_entry.get(), entry);
  }

  StatusOr<EntryPtr> LoadCopySource(const Operation& operation) const {
    EntryPtr source_root = std::make_shared<const Entry>(root_);
    ZENITH_ASSIGN_OR_RETURN(const EntryPtr target, reader_.LookUpPath(source_root, operation.path));
    if (target != nullptr && !operation.overwrite) {
      return AlreadyExistsError(
          "{} already exists, with {} entries; name the path of the copy itself, or replace it "
          "entirely with --allow overwrite",
          Quote(FormatTreePath(operation.path)), GetSubtreeCounts(*target).entry_count);
    }
    if (operation.revision) {
      ZENITH_ASSIGN_OR_RETURN(const RevisionIndex index,
                              RevisionIndex::Open(reader_, context_.head.revision_index));
      ZENITH_ASSIGN_OR_RETURN(const RevisionRecord record, index.GetRevision(*operation.revision));
      ZENITH_ASSIGN_OR_RETURN(source_root, reader_.LoadRoot(record.root));
    }
    ZENITH_ASSIGN_OR_RETURN(EntryPtr source,
                            reader_.LookUpPath(source_root, operation.source_path));
    if (source != nullptr && context_.detaches_links && operation.source_path != operation.path &&
        context_.head.format_version >= kMetadataFormatVersion) {
      ZENITH_ASSIGN_OR_RETURN(Entry copy, DetachOuterLinks(reader_, context_.writer, *source));
      return std::make_shared<const Entry>(std::move(copy));
    }
    if (source != nullptr) return source;
    return FailedPreconditionError("{} does not exist in revision {}",
                                   Quote(FormatTreePath(operation.source_path)),
                                   operation.revision.value_or(context_.head.revision));
  }

  const TreeOperationContext& context_;
  const TreeReader& reader_;
  TreeEditor editor_;
  DirectoryHistory history_;  // Empty unless a merge or a removal needs it.
  EntryPtr base_root_;
  Entry root_;
  EditBatch batch_;  // Not yet applied to root_.
};

}  // namespace

StatusOr<Entry> ApplyTreeOperations(const TreeOperationContext& context,
                                    std::span<const Operation> operations) {
  return OperationApplier(context).ApplyOperations(operations);
}

}  // namespace zenith
