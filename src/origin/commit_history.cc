#include "origin/commit_history.h"

#include <algorithm>

namespace zenith {
namespace {

std::vector<TreePath> ListWrittenPaths(const ChangeSet& change_set) {
  std::vector<TreePath> paths;
  for (const Operation& operation : change_set.operations) {
    if (operation.EditsTree()) paths.push_back(operation.path);
  }
  return paths;
}

}  // namespace

Status CommitHistory::Synchronize(const Manifest& manifest) {
  if (!recent_commits_.empty() && recent_commits_.back().revision == manifest.revision) {
    return OkStatus();
  }
  ZENITH_ASSIGN_OR_RETURN(const RevisionIndex index,
                          RevisionIndex::Open(reader_, manifest.revision_index));
  ZENITH_ASSIGN_OR_RETURN(const std::vector<RevisionRecord> records,
                          index.ListRevisions(kMaxPublishCount));
  // Recovery may have replaced the revisions that were loaded before.
  publishes_ = std::make_unique<PublishCache>(kMaxPublishCount);
  ObjectRef previous_root;
  for (const RevisionRecord& record : records) {
    publishes_->Insert({record.publisher, record.publish_id},
                       {record.revision, record.description, record.root != previous_root}, 1);
    previous_root = record.root;
  }
  recent_commits_ = {{manifest.revision, {}}};
  recent_path_count_ = 0;
  return OkStatus();
}

void CommitHistory::AddCommit(const RevisionRecord& record, const ChangeSet& change_set,
                              bool tree_changed) {
  publishes_->Insert({record.publisher, record.publish_id},
                     {record.revision, record.description, tree_changed}, 1);
  recent_commits_.push_back({record.revision, ListWrittenPaths(change_set)});
  recent_path_count_ += recent_commits_.back().paths.size();
  while (recent_path_count_ + recent_commits_.size() > kMaxRecentPathCount) {
    recent_path_count_ -= recent_commits_.front().paths.size();
    recent_commits_.pop_front();
  }
}

std::optional<AppliedPublish> CommitHistory::FindPublish(const std::string& publisher,
                                                         const std::string& publish_id) {
  return publishes_->Find({publisher, publish_id});
}

Status CommitHistory::CheckForOverlap(const ChangeSet& change_set, const Manifest& manifest) const {
  const std::vector<TreePath> paths = ListWrittenPaths(change_set);
  if (paths.empty()) return OkStatus();
  auto commit = std::ranges::lower_bound(recent_commits_, change_set.base_revision, {},
                                         &RecentCommit::revision);
  if (commit != recent_commits_.end() && commit->revision == change_set.base_revision) {
    ++commit;
  } else {
    ZENITH_RETURN_IF_ERROR(CompareWithBaseTree(change_set, manifest));
  }
  for (; commit != recent_commits_.end(); ++commit) {
    for (const TreePath& committed_path : commit->paths) {
      for (const TreePath& written_path : paths) {
        if (!HasPathPrefix(committed_path, written_path) &&
            !HasPathPrefix(written_path, committed_path))
          continue;
        return AbortedError(
            "conflict: {} overlaps {}, which revision {} changed after this change began at "
            "revision {}; nothing was committed",
            Quote(FormatTreePath(written_path)), Quote(FormatTreePath(committed_path)),
            commit->revision, change_set.base_revision);
      }
    }
  }
  return OkStatus();
}

Status CommitHistory::CompareWithBaseTree(const ChangeSet& change_set,
                                          const Manifest& manifest) const {
  ZENITH_ASSIGN_OR_RETURN(const RevisionIndex index,
                          RevisionIndex::Open(reader_, manifest.revision_index));
  ZENITH_ASSIGN_OR_RETURN(const std::optional<RevisionRecord> base,
                          index.FindRevision(change_set.base_revision));
  if (!base) {
    return AbortedError(
        "conflict: this change began at revision {}, which the origin no longer has; nothing was "
        "committed",
        change_set.base_revision);
  }
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr base_root, reader_.LoadRoot(base->root));
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr current_root, reader_.LoadRoot(manifest.root));
  for (const TreePath& path : ListWrittenPaths(change_set)) {
    ZENITH_ASSIGN_OR_RETURN(const EntryPtr before, reader_.LookUpPath(base_root, path));
    ZENITH_ASSIGN_OR_RETURN(const EntryPtr after, reader_.LookUpPath(current_root, path));
    if (before && after ? *before == *after : before == after) continue;
    return AbortedError(
        "conflict: {} has changed since this change began at revision {}; nothing was committed",
        Quote(FormatTreePath(path)), change_set.base_revision);
  }
  return OkStatus();
}

}  // namespace zenith
