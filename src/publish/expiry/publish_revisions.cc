#include "publish/expiry/publish_revisions.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <map>
#include <set>

#include "catalog/directory_history.h"
#include "catalog/tree_diff.h"

namespace zenith {
namespace {

bool HaveSameContent(const Entry* left, const Entry* right, bool compares_mtimes) {
  return left != nullptr && right != nullptr && left->type == right->type &&
         left->content_hash == right->content_hash &&
         left->symlink_target == right->symlink_target &&
         (!compares_mtimes || left->mtime == right->mtime);
}

bool IsRollback(const RecordedOperation& operation) {
  return operation.type == Operation::Type::kCopy && operation.source_path == operation.path &&
         operation.number;
}

enum class Renewal : uint8_t { kNo, kPossible, kCertain };

// An entry is new if all its files are, and old if none is. A mixture may be a hotfix as well as a
// new build. Modes, owners, attributes and hard links do not count.
StatusOr<Renewal> CompareFiles(const TreeReader& reader, const Entry& before, const Entry& after,
                               bool compares_mtimes) {
  bool has_new_file = false;
  bool has_old_file = false;
  uint64_t unvisited_count = GetSubtreeCounts(after).entry_count;
  const auto visit = [&](const TreePath& /*path*/, const Entry* left, const Entry* right) {
    if (IsDirectory(left) && IsDirectory(right)) {
      --unvisited_count;
      return !has_new_file || !has_old_file;
    }
    if (right != nullptr) unvisited_count -= GetSubtreeCounts(*right).entry_count;
    (HaveSameContent(left, right, compares_mtimes) ? has_old_file : has_new_file) = true;
    return false;
  };
  ZENITH_RETURN_IF_ERROR(DiffTrees(reader, &before, &after, visit));
  if (!has_new_file) return Renewal::kNo;
  return has_old_file || unvisited_count > 0 ? Renewal::kPossible : Renewal::kCertain;
}

// Like CompareFiles, for an entry whose paths have all been written. A hotfix, a rename or a change
// of modes may write them too, but leaves files with their earlier content and mtime.
StatusOr<Renewal> CompareRewrittenFiles(const TreeReader& reader, const Entry& before,
                                        const Entry& after) {
  ZENITH_ASSIGN_OR_RETURN(const Renewal by_paths,
                          CompareFiles(reader, before, after, /*compares_mtimes=*/true));
  if (by_paths != Renewal::kCertain) return by_paths;
  const auto visit_files = [&](const Entry& top, absl::FunctionRef<void(const Entry&)> visit_file) {
    const auto visit = [&](const TreePath& /*path*/, const Entry* /*before*/, const Entry* entry) {
      if (entry->is_file() && entry->size > 0) visit_file(*entry);
      return entry->is_directory();
    };
    return DiffTrees(reader, nullptr, &top, visit, CatalogLoading::kParallel);
  };
  std::set<std::pair<uint64_t, Timestamp>> old_files;
  absl::flat_hash_set<uint64_t> old_contents;
  ZENITH_RETURN_IF_ERROR(visit_files(before, [&](const Entry& file) {
    old_files.emplace(file.content_hash.GetPrefix(), file.mtime);
    old_contents.insert(file.content_hash.GetPrefix());
  }));
  bool has_old_file = false;
  bool has_new_file = false;
  bool has_new_content = false;
  ZENITH_RETURN_IF_ERROR(visit_files(after, [&](const Entry& file) {
    const uint64_t content = file.content_hash.GetPrefix();
    (old_files.contains({content, file.mtime}) ? has_old_file : has_new_file) = true;
    has_new_content |= !old_contents.contains(content);
  }));
  if (!has_new_file) return Renewal::kNo;
  return has_old_file || !has_new_content ? Renewal::kPossible : Renewal::kCertain;
}

// Detects that changes inside an entry, such as an overlay or one publish for each platform, have
// together written all of its files. It receives the revisions newest first.
class RebuildDetector {
 public:
  // `entry`, which must outlive this, is at `path` in the head.
  RebuildDetector(TreePath path, const Entry& entry) : path_(std::move(path)), entry_(&entry) {}

  // Returns whether `revision`, which changed `before` into `after`, has begun the entry's build.
  StatusOr<Renewal> AddRevision(const TreeReader& reader, uint64_t revision,
                                const OperationLog& log, const Entry& before, const Entry& after) {
    const size_t old_write_count = write_count_;
    bool is_edited = false;
    // A fresh copy of the parent gives every file a new mtime, so only such an overlay shows one.
    bool has_own_overlay = false;
    for (const RecordedOperation& operation : log.operations) {
      if (!HasPathPrefix(operation.path, path_)) {
        is_edited |= operation.EditsBelowPath() && HasPathPrefix(path_, operation.path);
      } else if (IsRollback(operation)) {
        restored_revisions_.emplace(operation.path, operation.number.value_or(0));
      } else if (operation.ReplacesPath()) {
        AddWrittenPath(operation.path, revision);
      } else if (operation.EditsBelowPath()) {
        is_edited = true;
        has_own_overlay |= operation.type == Operation::Type::kOverlay;
      }
    }
    const auto add_change = [&](const TreePath& suffix, const Entry* left, const Entry* right) {
      if (IsDirectory(left) && IsDirectory(right)) return true;
      if (right != nullptr && !HaveSameContent(left, right, has_own_overlay))
        AddWrittenPath(JoinTreePaths(path_, suffix), revision);
      return false;
    };
    if (is_edited) ZENITH_RETURN_IF_ERROR(DiffTrees(reader, &before, &after, add_change));
    if (write_count_ == old_write_count) return Renewal::kNo;
    ZENITH_ASSIGN_OR_RETURN(const bool is_rewritten, AreAllFilesWritten(reader));
    return is_rewritten ? CompareRewrittenFiles(reader, before, *entry_) : Renewal::kNo;
  }

 private:
  void AddWrittenPath(TreePath path, uint64_t revision) {
    const bool is_undone = std::ranges::any_of(restored_revisions_, [&](const auto& restored) {
      return revision > restored.second && HasPathPrefix(path, restored.first);
    });
    if (is_undone) return;
    written_paths_.insert(std::move(path));
    ++write_count_;
  }

  StatusOr<bool> AreAllFilesWritten(const TreeReader& reader) const {
    bool has_written_part = false;
    const auto visit = [&](const TreePath& suffix, const Entry* /*before*/,
                           const Entry* visited) -> StatusOr<bool> {
      if (written_paths_.contains(JoinTreePaths(path_, suffix))) {
        has_written_part |= GetSubtreeCounts(*visited).byte_count > 0;
        return false;
      }
      // A symlink such as `lib64 -> lib` may outlast every build.
      if (visited->is_file()) return CancelledError("a file is older");
      return visited->is_directory();
    };
    const Status status = DiffTrees(reader, nullptr, entry_, visit);
    if (absl::IsCancelled(status)) return false;
    ZENITH_RETURN_IF_ERROR(status);
    return has_written_part;
  }

  TreePath path_;
  const Entry* entry_;
  std::set<TreePath> written_paths_;
  size_t write_count_ = 0;  // A path may be written in several revisions.
  std::multimap<TreePath, uint64_t> restored_revisions_;  // By the path of each rollback.
};

// An entry whose revision the search has not found yet.
struct UndatedEntry {
  TreePath path;
  RevisionRange* range;
  RebuildDetector rebuild_detector;
  uint64_t restored_revision = UINT64_MAX;  // A rollback has undone the entry's changes after it.
};

bool MayChangeDirectory(const OperationLog& log, const TreePath& directory_path) {
  return !log.is_complete ||
         std::ranges::any_of(log.operations, [&](const RecordedOperation& operation) {
           return (operation.ReplacesPath() || operation.EditsBelowPath()) &&
                  (HasPathPrefix(operation.path, directory_path) ||
                   HasPathPrefix(directory_path, operation.path));
         });
}

// A source that is a fresh copy gives every file a new mtime, which then shows nothing.
StatusOr<bool> KeepsMtimes(const TreeReader& reader, const EntryPtr& before, const EntryPtr& after,
                           std::span<const Entry> entries) {
  for (const Entry& entry : entries) {
    ZENITH_ASSIGN_OR_RETURN(const EntryPtr old_child, reader.LookUpPath(before, {&entry.name, 1}));
    ZENITH_ASSIGN_OR_RETURN(const EntryPtr new_child, reader.LookUpPath(after, {&entry.name, 1}));
    if (old_child == nullptr || new_child == nullptr ||
        GetSubtreeCounts(*new_child).byte_count == 0)
      continue;
    ZENITH_ASSIGN_OR_RETURN(const Renewal renewal,
                            CompareFiles(reader, *old_child, *new_child, /*compares_mtimes=*/true));
    if (renewal == Renewal::kNo) return true;
  }
  return false;
}

bool ReplacesExactPath(const OperationLog& log, const TreePath& path) {
  return std::ranges::any_of(log.operations, [&](const RecordedOperation& operation) {
    return operation.ReplacesPath() && operation.path == path;
  });
}

// Whether the revision with `log` has created the entry at `path` or replaced it by another.
StatusOr<Renewal> DetectRenewal(const TreeReader& reader, const OperationLog& log,
                                const TreePath& path, const Entry* before, const Entry* after,
                                bool keeps_mtimes) {
  if (before == nullptr || after == nullptr || before->type != after->type ||
      ReplacesExactPath(log, path))
    return Renewal::kCertain;
  const bool is_written =
      std::ranges::any_of(log.operations, [&](const RecordedOperation& operation) {
        const bool is_overlaid = operation.type == Operation::Type::kOverlay && after->is_file();
        return (operation.ReplacesPath() || is_overlaid) && HasPathPrefix(path, operation.path);
      });
  if (!is_written && !after->is_file()) return Renewal::kNo;
  ZENITH_ASSIGN_OR_RETURN(const Renewal renewal,
                          CompareFiles(reader, *before, *after, /*compares_mtimes=*/false));
  if (renewal != Renewal::kNo || (is_written && !keeps_mtimes)) return renewal;
  // New mtimes alone may come from an identical build, or from `touch` or a copy.
  ZENITH_ASSIGN_OR_RETURN(const Renewal by_mtimes,
                          CompareFiles(reader, *before, *after, /*compares_mtimes=*/true));
  return std::min(by_mtimes, Renewal::kPossible);
}

// Returns the revision from which a rollback in `log` has restored `path`, if there is one.
std::optional<uint64_t> FindRestoredRevision(const OperationLog& log, const TreePath& path) {
  for (const RecordedOperation& operation : log.operations) {
    if (IsRollback(operation) && HasPathPrefix(path, operation.path)) return operation.number;
  }
  return std::nullopt;
}

StatusOr<EntryPtr> LoadEntry(const TreeReader& reader, const RevisionRecord& record,
                             const TreePath& path) {
  ZENITH_ASSIGN_OR_RETURN(EntryPtr root, reader.LoadRoot(record.root));
  return reader.LookUpPath(std::move(root), path);
}

// gc spares an old revision only for a tag, so it has expired nothing after the first revision that
// has never had one. Later gaps are numbers that a recovery has skipped.
StatusOr<uint64_t> FindFirstUntaggedRevision(const RevisionIndex& index,
                                             std::span<const RevisionRecord> records) {
  ZENITH_ASSIGN_OR_RETURN(const auto tags, index.ListTags());
  std::set<uint64_t> tagged_revisions;
  for (const auto& [name, revision] : tags) tagged_revisions.insert(revision);
  for (const RevisionRecord& record : records) {
    if (record.untagged_by == 0 && !tagged_revisions.contains(record.revision))
      return record.revision;
  }
  return UINT64_MAX;
}

// Follows a rollback in `log`. Returns whether `record` is part of the history of `entry`.
StatusOr<bool> FollowRollback(std::span<const RevisionRecord> records, const RevisionRecord& record,
                              const OperationLog& log, UndatedEntry& entry) {
  if (record.revision > entry.restored_revision) return false;
  const std::optional<uint64_t> revision = FindRestoredRevision(log, entry.path);
  if (!revision) return true;
  if (*revision > records.front().revision &&
      !std::ranges::binary_search(records, *revision, {}, &RevisionRecord::revision)) {
    return FailedPreconditionError(
        "cannot tell when {} was published, because gc has expired revision {}, from which a "
        "rollback restored it; nothing was changed; give --sort-by name or --sort-by mtime",
        Quote(entry.path.back()), *revision);
  }
  entry.restored_revision = *revision;
  return false;
}

}  // namespace

// Goes back through the revisions, and reads only the trees of those that concern the directory.
StatusOr<std::vector<RevisionRange>> FindPublishRevisions(const TreeReader& reader,
                                                          const RevisionIndex& index,
                                                          std::span<const RevisionRecord> records,
                                                          const TreePath& directory_path,
                                                          std::span<const Entry> entries) {
  std::vector<RevisionRange> ranges(entries.size(), {0, records.front().revision});
  std::vector<UndatedEntry> undated;
  undated.reserve(entries.size());
  for (const Entry& entry : entries) {
    const TreePath path = JoinTreePaths(directory_path, {&entry.name, 1});
    undated.push_back({path, &ranges[undated.size()], RebuildDetector(path, entry)});
  }
  ZENITH_ASSIGN_OR_RETURN(const uint64_t first_untagged_revision,
                          FindFirstUntaggedRevision(index, records));
  for (size_t position = records.size() - 1; position > 0 && !undated.empty(); --position) {
    const RevisionRecord& previous = records[position - 1];
    const RevisionRecord& record = records[position];
    ZENITH_ASSIGN_OR_RETURN(const OperationLog log, index.LoadOperations(record));
    bool has_gap = false;
    if (previous.revision < first_untagged_revision) {
      ZENITH_ASSIGN_OR_RETURN(
          has_gap, MayFollowExpiredRevisions(index, previous.revision, records.subspan(position)));
    }
    if (!has_gap && !MayChangeDirectory(log, directory_path)) continue;
    ZENITH_ASSIGN_OR_RETURN(const EntryPtr before, LoadEntry(reader, previous, directory_path));
    ZENITH_ASSIGN_OR_RETURN(const EntryPtr after, LoadEntry(reader, record, directory_path));
    ZENITH_ASSIGN_OR_RETURN(const bool keeps_mtimes, KeepsMtimes(reader, before, after, entries));
    for (UndatedEntry& entry : std::exchange(undated, {})) {
      ZENITH_ASSIGN_OR_RETURN(const bool is_in_history,
                              FollowRollback(records, record, log, entry));
      if (!is_in_history) {
        undated.push_back(std::move(entry));
        continue;
      }
      // Equal trees do not show that nothing happened between them: an expired revision may have
      // published the same entry again, or restored one of any age.
      Renewal renewal = ReplacesExactPath(log, entry.path) ? Renewal::kCertain : Renewal::kPossible;
      if (!has_gap) {
        const std::span name(&entry.path.back(), 1);
        ZENITH_ASSIGN_OR_RETURN(const EntryPtr old_child, reader.LookUpPath(before, name));
        ZENITH_ASSIGN_OR_RETURN(const EntryPtr new_child, reader.LookUpPath(after, name));
        ZENITH_ASSIGN_OR_RETURN(renewal, DetectRenewal(reader, log, entry.path, old_child.get(),
                                                       new_child.get(), keeps_mtimes));
        if (renewal == Renewal::kNo && new_child->is_directory()) {
          ZENITH_ASSIGN_OR_RETURN(
              renewal, entry.rebuild_detector.AddRevision(reader, record.revision, log, *old_child,
                                                          *new_child));
        }
      }
      if (renewal != Renewal::kNo || !log.is_complete)
        entry.range->last = std::max(entry.range->last, record.revision);
      if (renewal == Renewal::kCertain) {
        entry.range->first = record.revision;
      } else if (!has_gap) {
        undated.push_back(std::move(entry));
      }
    }
  }
  return ranges;
}

}  // namespace zenith
