#include "publish/expiry/entry_ages.h"

#include <algorithm>
#include <cstring>

#include "catalog/directory_history.h"
#include "catalog/tree_diff.h"

namespace zenith {
namespace {

struct DatedEntry {
  const Entry* entry;
  // The bounds of the retained revision that first has it. They differ if it has changed in
  // revisions whose operations are unknown, since that may have been a hotfix or a replacement.
  uint64_t min_revision = 0;
  uint64_t max_revision = 0;
  int64_t min_unix_seconds = 0;
  int64_t max_unix_seconds = 0;
  uint64_t restored_revision = UINT64_MAX;  // A rollback has undone the entry's changes after it.
};

enum class Renewal : uint8_t { kNo, kPossible, kCertain };

bool HasLowerName(const DatedEntry& left, const DatedEntry& right) {
  return strverscmp(left.entry->name.c_str(), right.entry->name.c_str()) < 0;
}

bool MayChangeDirectory(const OperationLog& log, const TreePath& directory_path) {
  return !log.is_complete ||
         std::ranges::any_of(log.operations, [&](const RecordedOperation& operation) {
           return (operation.ReplacesPath() || operation.EditsBelowPath()) &&
                  (HasPathPrefix(operation.path, directory_path) ||
                   HasPathPrefix(directory_path, operation.path));
         });
}

// Whether the revision with `log` has created the entry at `path` or replaced it by another.
StatusOr<Renewal> DetectRenewal(const TreeReader& reader, const OperationLog& log,
                                const TreePath& path, const Entry* before, const Entry* after) {
  if (before == nullptr || after == nullptr) return Renewal::kCertain;
  bool is_change_a_replacement = after->is_file();
  for (const RecordedOperation& operation : log.operations) {
    if (operation.ReplacesPath() && operation.path == path) return Renewal::kCertain;
    is_change_a_replacement |=
        log.is_complete && operation.ReplacesPath() && HasPathPrefix(path, operation.path);
  }
  if (!is_change_a_replacement && log.is_complete) return Renewal::kNo;
  ZENITH_ASSIGN_OR_RETURN(const auto difference, FindContentDifference(reader, before, after));
  if (difference && is_change_a_replacement) return Renewal::kCertain;
  return !log.is_complete && (difference || before->mtime != after->mtime) ? Renewal::kPossible
                                                                           : Renewal::kNo;
}

// Returns the revision from which a rollback in `log` has restored `path`, if there is one.
std::optional<uint64_t> FindRestoredRevision(const OperationLog& log, const TreePath& path) {
  for (const RecordedOperation& operation : log.operations) {
    if (operation.type == Operation::Type::kCopy && operation.source_path == operation.path &&
        operation.number && HasPathPrefix(path, operation.path)) {
      return operation.number;
    }
  }
  return std::nullopt;
}

StatusOr<EntryPtr> LoadEntry(const TreeReader& reader, const RevisionRecord& record,
                             const TreePath& path) {
  ZENITH_ASSIGN_OR_RETURN(EntryPtr root, reader.LoadRoot(record.root));
  return reader.LookUpPath(std::move(root), path);
}

// Goes back through the revisions, and reads only the trees of those that concern the directory.
Status LoadPublishTimes(const TreeReader& reader, const Manifest& head,
                        const TreePath& directory_path, std::vector<DatedEntry>& entries) {
  ZENITH_ASSIGN_OR_RETURN(const auto index, RevisionIndex::Open(reader, head.revision_index));
  ZENITH_ASSIGN_OR_RETURN(const std::vector<RevisionRecord> records, index.ListRevisions());
  std::vector<DatedEntry*> undated;
  for (DatedEntry& dated : entries) {
    dated = {dated.entry, records.front().revision, records.front().revision, INT64_MIN,
             records.front().publish_unix_seconds};
    undated.push_back(&dated);
  }
  for (size_t position = records.size() - 1; position > 0 && !undated.empty(); --position) {
    const RevisionRecord& previous = records[position - 1];
    const RevisionRecord& record = records[position];
    ZENITH_ASSIGN_OR_RETURN(OperationLog log, index.LoadOperations(record));
    ZENITH_ASSIGN_OR_RETURN(
        const bool has_gap,
        MayFollowExpiredRevisions(index, previous.revision, std::span(records).subspan(position)));
    log.is_complete &= !has_gap;
    if (!MayChangeDirectory(log, directory_path)) continue;
    ZENITH_ASSIGN_OR_RETURN(const EntryPtr before, LoadEntry(reader, previous, directory_path));
    ZENITH_ASSIGN_OR_RETURN(const EntryPtr after, LoadEntry(reader, record, directory_path));
    for (DatedEntry* dated : std::exchange(undated, {})) {
      const std::span name(&dated->entry->name, 1);
      const auto restored_revision = FindRestoredRevision(log, JoinTreePaths(directory_path, name));
      if (record.revision <= dated->restored_revision && restored_revision) {
        if (*restored_revision > records.front().revision &&
            !std::ranges::binary_search(records, *restored_revision, {},
                                        &RevisionRecord::revision)) {
          return FailedPreconditionError(
              "cannot tell when {} was published, because gc has expired revision {}, from which a "
              "rollback restored it; nothing was changed; give --sort-by name or --sort-by mtime",
              Quote(dated->entry->name), *restored_revision);
        }
        dated->restored_revision = *restored_revision;
      }
      if (record.revision > dated->restored_revision) {
        undated.push_back(dated);
        continue;
      }
      ZENITH_ASSIGN_OR_RETURN(const EntryPtr old_child, reader.LookUpPath(before, name));
      ZENITH_ASSIGN_OR_RETURN(const EntryPtr new_child, reader.LookUpPath(after, name));
      ZENITH_ASSIGN_OR_RETURN(const Renewal renewal,
                              DetectRenewal(reader, log, JoinTreePaths(directory_path, name),
                                            old_child.get(), new_child.get()));
      if (renewal != Renewal::kNo && record.revision > dated->max_revision) {
        dated->max_revision = record.revision;
        dated->max_unix_seconds = record.publish_unix_seconds;
      }
      if (renewal == Renewal::kCertain) {
        dated->min_revision = record.revision;
        dated->min_unix_seconds = (has_gap ? previous : record).publish_unix_seconds;
      } else {
        undated.push_back(dated);
      }
    }
  }
  return OkStatus();
}

// Fails unless the records show that `older` precedes `newer`. Within one revision, their names and
// mtimes must agree, and no expired revision may have published either: a hotfix changes an mtime.
Status CheckOrder(const DatedEntry& older, const DatedEntry& newer, AgeOrder order) {
  const bool share_revision =
      older.min_revision == newer.max_revision && older.max_revision == newer.min_revision;
  if (order == AgeOrder::kName || older.max_revision < newer.min_revision ||
      (share_revision && older.entry->mtime < newer.entry->mtime &&
       (order == AgeOrder::kMtime ||
        (older.min_unix_seconds == older.max_unix_seconds && HasLowerName(older, newer))))) {
    return OkStatus();
  }
  return FailedPreconditionError(
      "cannot tell whether {} is older than {}, because {}; nothing was changed; give --sort-by {}",
      Quote(older.entry->name), Quote(newer.entry->name),
      order == AgeOrder::kMtime ? "they have the same mtime"
      : share_revision          ? "the same retained revision first has both"
                                : "an expired revision has either replaced or edited one of them",
      order == AgeOrder::kMtime ? "name" : "name or --sort-by mtime");
}

}  // namespace

StatusOr<std::vector<std::string>> SelectOldEntries(const TreeReader& reader, const Manifest& head,
                                                    const TreePath& directory_path,
                                                    const std::vector<Entry>& entries,
                                                    const RetentionPolicy& policy) {
  std::vector<DatedEntry> sorted;
  sorted.reserve(entries.size());
  for (const Entry& entry : entries) {
    sorted.push_back({&entry, 0, 0, entry.mtime.seconds, entry.mtime.seconds});
  }
  if (policy.order == AgeOrder::kPublished) {
    ZENITH_RETURN_IF_ERROR(LoadPublishTimes(reader, head, directory_path, sorted));
  }
  std::ranges::sort(sorted, HasLowerName);
  if (policy.order != AgeOrder::kName) {
    std::ranges::stable_sort(sorted, {}, [](const DatedEntry& dated) {
      return std::pair(dated.max_revision, dated.entry->mtime);
    });
  }
  const auto kept = std::span(sorted).last(std::min(policy.kept_count.value_or(0), sorted.size()));
  const int64_t min_kept_seconds = policy.min_kept_unix_seconds.value_or(INT64_MAX);
  uint64_t min_kept_revision = UINT64_MAX;
  for (const DatedEntry& dated : kept) {
    min_kept_revision = std::min(min_kept_revision, dated.min_revision);
  }
  std::vector<std::string> names;
  for (const DatedEntry& dated : std::span(sorted).first(sorted.size() - kept.size())) {
    if (dated.min_unix_seconds > min_kept_seconds) continue;
    if (dated.max_unix_seconds > min_kept_seconds) {
      return FailedPreconditionError(
          "cannot tell when {} was published, because gc has expired the revisions before {}; "
          "nothing was changed; give --sort-by mtime, or a longer --keep to gc",
          Quote(dated.entry->name), dated.max_revision);
    }
    for (const DatedEntry& newer : kept) {
      ZENITH_RETURN_IF_ERROR(CheckOrder(dated, newer, policy.order));
      if (policy.order != AgeOrder::kPublished || dated.max_revision < min_kept_revision) break;
    }
    names.push_back(dated.entry->name);
  }
  return names;
}

}  // namespace zenith
