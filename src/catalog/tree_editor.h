#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <optional>
#include <span>

#include "catalog/tree_reader.h"

namespace zenith {

// Replacements and removals of disjoint paths, whose order therefore does not matter.
class EditBatch {
 public:
  using Edits = std::map<TreePath, std::optional<Entry>>;

  // False for the root, for a very deep path, and for a path at, above or below one of this batch.
  bool CanAdd(const TreePath& path) const;
  // An `entry` of nullopt removes `path`, which must exist. CanAdd(path) must be true.
  void AddEdit(const TreePath& path, std::optional<Entry> entry);

  const Edits& edits() const { return edits_; }

 private:
  Edits edits_;
};

// Derives new trees from old ones, rewriting only the catalogs on the changed paths. Each method
// returns the new root entry; WriteRootCatalog (catalog/listing_builder.h) stores it. The result
// has the catalogs that TreeBuilder would give the same tree.
//
// An existing directory keeps its attributes, except that its mtime becomes `edit_time`, to 0.1 ms,
// if that is set, when a child is added, is removed or changes its type. Missing directories are
// created with mode 0755 and `edit_time`. A path through a file or symlink is kFailedPrecondition.
// `reader` must outlive the editor, and be able to load what `writer` has received.
class TreeEditor {
 public:
  TreeEditor(const TreeReader& reader, ObjectWriter writer, std::optional<Timestamp> edit_time)
      : reader_(reader), writer_(std::move(writer)), edit_time_(edit_time) {}

  // Replaces whatever is at `path` by `entry`, whose name is ignored. Also copies subtrees.
  StatusOr<Entry> Put(const Entry& root, std::span<const std::string> path, const Entry& entry);
  // Like Put, but where both sides have a directory, the old one stays, with the children that
  // only it has. A directory of `entry` that meets an old symlink or file replaces it.
  StatusOr<Entry> Overlay(const Entry& root, std::span<const std::string> path, const Entry& entry);
  // Applies to `path` the differences between `base`, which may be null, and `entry`. Where `root`
  // differs from `base` in the same entry, `entry` wins. But if `root` has lost an entry that the
  // differences only modify, the result is kFailedPrecondition, since they would restore it.
  StatusOr<Entry> Merge(const Entry& root, std::span<const std::string> path, const Entry* base,
                        const Entry& entry);
  // Returns kFailedPrecondition if `path` does not exist. Removing the root empties it.
  StatusOr<Entry> Remove(const Entry& root, std::span<const std::string> path);
  // Removes the children `names` of the directory at `path` in one pass. Ignores absent names.
  StatusOr<Entry> RemoveChildren(const Entry& root, std::span<const std::string> path,
                                 std::vector<std::string> names);
  // Has the result of one Put or Remove per edit, but writes each changed catalog only once.
  StatusOr<Entry> ApplyBatch(const Entry& root, const EditBatch& batch);
  // Returns `entry`, which is to replace `old_entry`. A directory's mtime in `entry` is ignored if
  // it is 0, is the old one as in a reproducible build, or precedes an old one that an editor
  // assigned. The directory then keeps its old mtime or, if its names change, gets a later one.
  StatusOr<Entry> ReconcileMtimes(const Entry* old_entry, Entry entry, size_t depth = 0);
  // Returns the error of Remove if `path` does not exist.
  Status CheckPathExists(const Entry& root, std::span<const std::string> path) const;

 private:
  using EditIterator = EditBatch::Edits::const_iterator;
  // Maps the old entry (null if absent) to the new one.
  using Update = absl::FunctionRef<StatusOr<Entry>(const Entry* old_entry)>;
  // Maps the old entry (null if absent) and a change of the same name to the new entry, if any.
  using Combine = absl::FunctionRef<StatusOr<std::optional<Entry>>(const Entry* old_entry,
                                                                   const Entry& change)>;

  StatusOr<Entry> UpdatePath(const Entry& root, std::span<const std::string> path, Update update);
  // Applies the edits [begin, end), whose first `depth` names lead to `old_entry` (null if absent).
  StatusOr<Entry> EditDirectory(const Entry* old_entry, EditIterator begin, EditIterator end,
                                size_t depth);
  StatusOr<Entry> OverlayEntry(const Entry* old_entry, const Entry& entry, size_t depth);
  // `path` is that of the entries. It is extended during the call.
  StatusOr<Entry> MergeEntry(const Entry* old_entry, const Entry* base, const Entry& entry,
                             TreePath& path);
  // Returns `directory` with the result of `combine` for each entry of `changes`.
  StatusOr<Entry> EditChildren(Entry directory, const ListingPtr& changes, Combine combine);
  Entry MakeNewDirectory() const {
    return MakeDirectoryEntry("", edit_time_.value_or(Timestamp()));
  }
  void UpdateMtime(Entry& directory) const;

  const TreeReader& reader_;
  const ObjectWriter writer_;
  const std::optional<Timestamp> edit_time_;
};

}  // namespace zenith
