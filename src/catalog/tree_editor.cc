#include "catalog/tree_editor.h"

#include <algorithm>
#include <future>

#include "catalog/listing_builder.h"
#include "catalog/listing_cursor.h"
#include "catalog/tree_diff.h"

namespace zenith {
namespace {

// Copies the items of `cursor` that sort before `change`, or all if it is null. Stored leaves are
// reused without loading them wherever chunking them again would give the same leaf.
Status CopyItemsBefore(const Entry* change, const Listing& old_listing, ListingCursor& cursor,
                       ListingBuilder& builder) {
  while (!cursor.IsAtEnd()) {
    if (change != nullptr && cursor.GetName() > change->name) break;
    const Shard* shard = cursor.GetShard();
    if (shard == nullptr) {
      if (change != nullptr && cursor.GetName() == change->name) break;
      ZENITH_RETURN_IF_ERROR(builder.AddEntry(*cursor.GetEntry()));
      cursor.Advance();
      continue;
    }
    // Rebuild the last leaf if entries follow it, since it may not end at a boundary, or if it is
    // the only leaf, since it may then be small enough to inline.
    const bool is_last = shard->last_name == old_listing.shards().back().last_name;
    const bool is_unchanged = change == nullptr ? !(is_last && builder.IsEmpty())
                                                : !is_last && shard->last_name < change->name;
    if (shard->level == 0 && builder.IsAtBoundary() && is_unchanged) {
      builder.AddLeaf(*shard);
      cursor.Advance();
    } else {
      ZENITH_RETURN_IF_ERROR(cursor.EnterShard());
    }
  }
  return OkStatus();
}

Status MakeNotDirectoryError(std::span<const std::string> path, const Entry& entry) {
  return FailedPreconditionError("{} is a {}, not a directory", Quote(FormatTreePath(path)),
                                 GetTypeName(entry));
}

Status MakeRemovedEntryError(const TreePath& path) {
  return FailedPreconditionError(
      "the transaction writes to {}, which the same revision removes; nothing was changed; omit "
      "--remove, and let the command remove what should go",
      Quote(FormatTreePath(path)));
}

std::optional<Entry> ReplaceChild(const Entry*, const Entry& change) { return change; }

// The last digits of an mtime tell whether the editor assigned it. A source's mtime that has them
// by chance merely keeps a later source from lowering it.
constexpr uint32_t kMtimeTickNanoseconds = 100'000;
constexpr uint32_t kAssignedMtimeSuffix = 54'321;

bool IsAssignedMtime(const Timestamp& mtime) {
  return mtime.nanoseconds % kMtimeTickNanoseconds == kAssignedMtimeSuffix;
}

// Calls `edit` for the children of `directory`, which is at level `depth`. Each level uses about
// 2 KiB of stack, so the recursion continues on a new thread at intervals.
template <typename Edit>
auto DescendInto(const Entry& directory, size_t depth, Edit edit) -> decltype(edit()) {
  constexpr size_t kLevelsPerStack = 256;
  if (depth > kMaxPathDepth) {
    return InvalidArgumentError("cannot merge directory {}: it is deeper than {} levels",
                                Quote(directory.name), kMaxPathDepth);
  }
  if ((depth + 1) % kLevelsPerStack != 0) return edit();
  return std::async(std::launch::async, edit).get();
}

}  // namespace

bool EditBatch::CanAdd(const TreePath& path) const {
  constexpr size_t kMaxBatchedPathDepth = 256;  // EditDirectory recurses once per level.
  if (path.empty() || path.size() > kMaxBatchedPathDepth) return false;
  const auto next = edits_.lower_bound(path);
  return (next == edits_.end() || !HasPathPrefix(next->first, path)) &&
         (next == edits_.begin() || !HasPathPrefix(path, std::prev(next)->first));
}

void EditBatch::AddEdit(const TreePath& path, std::optional<Entry> entry) {
  ZENITH_CHECK(CanAdd(path));
  edits_.emplace(path, std::move(entry));
}

StatusOr<Entry> TreeEditor::Put(const Entry& root, std::span<const std::string> path,
                                const Entry& entry) {
  return UpdatePath(root, path, [&](const Entry*) -> StatusOr<Entry> { return entry; });
}

StatusOr<Entry> TreeEditor::Overlay(const Entry& root, std::span<const std::string> path,
                                    const Entry& entry) {
  return UpdatePath(root, path, [&](const Entry* old_entry) {
    return OverlayEntry(old_entry, entry, path.size());
  });
}

StatusOr<Entry> TreeEditor::Merge(const Entry& root, std::span<const std::string> path,
                                  const Entry* base, const Entry& entry) {
  return UpdatePath(root, path, [&](const Entry* old_entry) {
    TreePath merged_path(path.begin(), path.end());
    return MergeEntry(old_entry, base, entry, merged_path);
  });
}

StatusOr<Entry> TreeEditor::Remove(const Entry& root, std::span<const std::string> path) {
  if (path.empty()) {
    Entry emptied = root;
    if (root.listing->name_count() > 0) UpdateMtime(emptied);
    emptied.listing = Listing::FromEntries({});
    return emptied;
  }
  ZENITH_RETURN_IF_ERROR(CheckPathExists(root, path));
  return RemoveChildren(root, path.first(path.size() - 1), {path.back()});
}

Status TreeEditor::CheckPathExists(const Entry& root, std::span<const std::string> path) const {
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr entry,
                          reader_.LookUpPath(std::make_shared<Entry>(root), path));
  if (entry != nullptr) return OkStatus();
  return FailedPreconditionError("{} does not exist", Quote(FormatTreePath(path)));
}

StatusOr<Entry> TreeEditor::RemoveChildren(const Entry& root, std::span<const std::string> path,
                                           std::vector<std::string> names) {
  std::ranges::sort(names);
  std::vector<Entry> changes;
  for (std::string& name : names) changes.push_back({.name = std::move(name)});
  return UpdatePath(root, path, [&](const Entry* old_entry) -> StatusOr<Entry> {
    if (old_entry == nullptr || !old_entry->is_directory()) {
      return FailedPreconditionError("{} is not a directory", Quote(FormatTreePath(path)));
    }
    return EditChildren(*old_entry, Listing::FromEntries(std::move(changes)),
                        [](const Entry*, const Entry&) { return std::optional<Entry>(); });
  });
}

StatusOr<Entry> TreeEditor::ApplyBatch(const Entry& root, const EditBatch& batch) {
  if (batch.edits().empty()) return root;
  return EditDirectory(&root, batch.edits().begin(), batch.edits().end(), /*depth=*/0);
}

StatusOr<Entry> TreeEditor::EditDirectory(const Entry* old_entry, EditIterator begin,
                                          EditIterator end, size_t depth) {
  Entry directory = old_entry != nullptr ? *old_entry : MakeNewDirectory();
  if (!directory.is_directory()) {
    return MakeNotDirectoryError(std::span(begin->first).first(depth), directory);
  }
  std::vector<Entry> changes;
  for (auto edit = begin; edit != end; ++edit) {
    const std::string& name = edit->first[depth];
    if (changes.empty() || changes.back().name != name) changes.push_back({.name = name});
  }
  const auto edit_child = [&](const Entry* old_child,
                              const Entry& change) -> StatusOr<std::optional<Entry>> {
    const auto first = begin;
    while (begin != end && begin->first[depth] == change.name) ++begin;
    std::optional<Entry> child = first->second;
    if (first->first.size() > depth + 1) {
      ZENITH_ASSIGN_OR_RETURN(child, EditDirectory(old_child, first, begin, depth + 1));
    }
    if (child) child->name = change.name;
    return child;
  };
  return EditChildren(std::move(directory), Listing::FromEntries(std::move(changes)), edit_child);
}

StatusOr<Entry> TreeEditor::UpdatePath(const Entry& root, std::span<const std::string> path,
                                       Update update) {
  // old_entries[i] is the entry at the first i names, or null.
  std::vector<EntryPtr> old_entries = {std::make_shared<Entry>(root)};
  for (size_t i = 0; i < path.size(); ++i) {
    if (old_entries[i] == nullptr) {
      old_entries[i] = std::make_shared<Entry>(MakeNewDirectory());
    } else if (!old_entries[i]->is_directory()) {
      return MakeNotDirectoryError(path.first(i), *old_entries[i]);
    }
    ZENITH_ASSIGN_OR_RETURN(EntryPtr child, reader_.LookUp(*old_entries[i], path[i]));
    old_entries.push_back(std::move(child));
  }
  ZENITH_ASSIGN_OR_RETURN(Entry entry, update(old_entries.back().get()));
  for (size_t i = path.size(); i-- > 0;) {
    entry.name = path[i];
    const ListingPtr changes = Listing::FromEntries({entry});
    ZENITH_ASSIGN_OR_RETURN(entry, EditChildren(*old_entries[i], changes, ReplaceChild));
  }
  if (!entry.is_directory()) return FailedPreconditionError("the root must be a directory");
  entry.name = root.name;
  return entry;
}

StatusOr<Entry> TreeEditor::OverlayEntry(const Entry* old_entry, const Entry& entry, size_t depth) {
  if (!IsDirectory(old_entry) || !entry.is_directory()) return entry;
  if (*old_entry->listing == *entry.listing) return *old_entry;
  const auto combine = [&](const Entry* old_child,
                           const Entry& child) -> StatusOr<std::optional<Entry>> {
    return OverlayEntry(old_child, child, depth + 1);
  };
  return DescendInto(entry, depth,
                     [&] { return EditChildren(*old_entry, entry.listing, combine); });
}

StatusOr<Entry> TreeEditor::MergeEntry(const Entry* old_entry, const Entry* base,
                                       const Entry& entry, TreePath& path) {
  if (base != nullptr && base->type == entry.type &&
      (old_entry == nullptr || (base->is_directory() && !old_entry->is_directory()))) {
    return MakeRemovedEntryError(path);
  }
  // A file that has only moved to other blocks must not undo a new mtime or owner.
  if (entry.is_file() && base != nullptr && old_entry != nullptr &&
      HaveSameAttributesAndContent(*base, entry) &&
      !HaveSameAttributesAndContent(*base, *old_entry)) {
    return *old_entry;
  }
  if (!IsDirectory(old_entry) || !entry.is_directory() || AreEntriesEqual(old_entry, base)) {
    return entry;
  }
  std::vector<Entry> changes;
  ZENITH_RETURN_IF_ERROR(
      DiffTrees(reader_, base, &entry, [&](const TreePath& suffix, const Entry*, const Entry*) {
        if (!suffix.empty()) changes.push_back({.name = suffix.front()});
        return suffix.empty();
      }));
  const auto combine = [&](const Entry* old_child,
                           const Entry& change) -> StatusOr<std::optional<Entry>> {
    ZENITH_ASSIGN_OR_RETURN(const EntryPtr child, reader_.LookUp(entry, change.name));
    if (child == nullptr) return std::nullopt;
    EntryPtr base_child;
    if (base != nullptr) {
      ZENITH_ASSIGN_OR_RETURN(base_child, reader_.LookUp(*base, change.name));
    }
    path.push_back(change.name);
    StatusOr<Entry> merged_child = MergeEntry(old_child, base_child.get(), *child, path);
    path.pop_back();
    return merged_child;
  };
  const auto merge_children = [&] {
    return EditChildren(*old_entry, Listing::FromEntries(std::move(changes)), combine);
  };
  ZENITH_ASSIGN_OR_RETURN(Entry merged, DescendInto(entry, path.size(), merge_children));
  const auto merge_attributes = [&](auto... members) {
    ((merged.*members = entry.*members == base->*members ? merged.*members : entry.*members), ...);
  };
  if (!IsDirectory(base)) return merged;
  merge_attributes(&Entry::mode, &Entry::uid, &Entry::gid);
  if (entry.GetMetadata() != base->GetMetadata()) merged.metadata = entry.metadata;
  // Take entry.mtime only if no commit has changed the mtime since `base`. Otherwise the mtime
  // could go backwards, or stay equal although the names differ.
  if (old_entry->mtime == base->mtime) merge_attributes(&Entry::mtime);
  return merged;
}

StatusOr<Entry> TreeEditor::ReconcileMtimes(const Entry* old_entry, Entry entry, size_t depth) {
  if (!IsDirectory(old_entry) || !entry.is_directory() || depth > kMaxPathDepth) return entry;
  std::vector<Entry> changes;
  bool has_same_names = true;
  const auto visit = [&](const TreePath& path, const Entry* before,
                         const Entry* after) -> StatusOr<bool> {
    has_same_names &= before != nullptr && after != nullptr && before->type == after->type;
    if (path.empty() || !IsDirectory(before) || !IsDirectory(after)) return path.empty();
    ZENITH_ASSIGN_OR_RETURN(Entry child, ReconcileMtimes(before, *after, depth + 1));
    if (child != *after) changes.push_back(std::move(child));
    return false;
  };
  ZENITH_RETURN_IF_ERROR(
      DescendInto(entry, depth, [&] { return DiffTrees(reader_, old_entry, &entry, visit); }));
  if (!changes.empty()) {
    ZENITH_ASSIGN_OR_RETURN(
        entry, EditChildren(entry, Listing::FromEntries(std::move(changes)), ReplaceChild));
  }
  const Timestamp old_mtime = old_entry->mtime;
  const bool may_repeat_mtime = entry.mtime == old_mtime || entry.mtime == Timestamp() ||
                                (entry.mtime < old_mtime && IsAssignedMtime(old_mtime));
  if (!may_repeat_mtime) return entry;
  entry.mtime = old_mtime;
  if (has_same_names) return entry;
  UpdateMtime(entry);
  // The mtime must increase even if `old_mtime` is in the future, as a build's fixed mtime can be.
  if (entry.mtime <= old_mtime && old_mtime.seconds < INT64_MAX) {
    entry.mtime.seconds = old_mtime.seconds + 1;
  }
  return entry;
}

void TreeEditor::UpdateMtime(Entry& directory) const {
  if (!edit_time_) return;
  const uint32_t ticks = edit_time_->nanoseconds / kMtimeTickNanoseconds;
  directory.mtime = {edit_time_->seconds, ticks * kMtimeTickNanoseconds + kAssignedMtimeSuffix};
}

StatusOr<Entry> TreeEditor::EditChildren(Entry directory, const ListingPtr& changes,
                                         Combine combine) {
  const ListingPtr old_listing = directory.listing;
  ListingBuilder builder(writer_);
  ListingCursor old_cursor(reader_, old_listing);
  for (ListingCursor change_cursor(reader_, changes);; change_cursor.Advance()) {
    ZENITH_ASSIGN_OR_RETURN(const Entry* change, change_cursor.LoadEntry());
    ZENITH_RETURN_IF_ERROR(CopyItemsBefore(change, *old_listing, old_cursor, builder));
    if (change == nullptr) break;
    const Entry* old_entry = old_cursor.GetEntry();
    if (old_entry != nullptr && old_entry->name != change->name) old_entry = nullptr;
    ZENITH_ASSIGN_OR_RETURN(std::optional<Entry> combined, combine(old_entry, *change));
    if (combined ? old_entry == nullptr || old_entry->type != combined->type
                 : old_entry != nullptr) {
      UpdateMtime(directory);
    }
    if (combined) ZENITH_RETURN_IF_ERROR(builder.AddEntry(*std::move(combined)));
    if (old_entry != nullptr) old_cursor.Advance();
  }
  ZENITH_ASSIGN_OR_RETURN(directory.listing, builder.Finish());
  return directory;
}

}  // namespace zenith
