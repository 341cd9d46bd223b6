// What the origin remembers of earlier commits, to recognize retries and overlapping changes.
#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/lru_cache.h"
#include "catalog/revision_index.h"
#include "format/change_set.h"
#include "format/manifest.h"

namespace zenith {

struct AppliedPublish {
  uint64_t revision = 0;
  std::string description;
  bool tree_changed = false;
};

// The durable record is the revision index, which replicas hold too, so nothing here is lost with
// the origin's disk. Not thread-safe.
class CommitHistory {
 public:
  // `reader` must outlive the history.
  explicit CommitHistory(const TreeReader& reader) : reader_(reader) {}

  // Loads the revision index of `manifest`, unless that is the last commit added.
  Status Synchronize(const Manifest& manifest);

  void AddCommit(const RevisionRecord& record, const ChangeSet& change_set, bool tree_changed);

  std::optional<AppliedPublish> FindPublish(const std::string& publisher,
                                            const std::string& publish_id);

  // Returns kAborted if a revision after the base of `change_set`, up to that of `manifest`, wrote
  // a path at, above or below one that `change_set` writes.
  Status CheckForOverlap(const ChangeSet& change_set, const Manifest& manifest) const;

 private:
  static constexpr uint64_t kMaxPublishCount = 200'000;
  static constexpr size_t kMaxRecentPathCount = 100'000;

  // By publisher and publish id.
  using PublishCache = LruCache<std::pair<std::string, std::string>, AppliedPublish>;

  struct RecentCommit {
    uint64_t revision = 0;
    std::vector<TreePath> paths;
  };

  // For a base revision that precedes recent_commits_, whose paths are not known.
  Status CompareWithBaseTree(const ChangeSet& change_set, const Manifest& manifest) const;

  const TreeReader& reader_;
  std::unique_ptr<PublishCache> publishes_ = std::make_unique<PublishCache>(kMaxPublishCount);
  std::deque<RecentCommit> recent_commits_;  // Consecutive, up to the current revision.
  size_t recent_path_count_ = 0;
};

}  // namespace zenith
