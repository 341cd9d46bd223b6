// The traces of all releases at the origin, as it changes and stores them.
#pragma once

#include <memory>

#include "base/lru_cache.h"
#include "catalog/tree_reader.h"
#include "origin/traces/learner_state.h"
#include "origin/traces/provisional_index.h"

namespace zenith {

// The revision that the traces follow.
struct TracedTree {
  ObjectLoader loader;
  TreeReader reader{loader};
  uint64_t revision = 0;
  ObjectRef root_catalog;
  EntryPtr root;  // Null while the origin has no manifest.
};

// Keeps up to 64 MiB of traces in memory. Not thread-safe. The references must outlive it.
class ReleaseTable {
 public:
  using HistoryPtr = std::shared_ptr<ReleaseHistory>;

  ReleaseTable(TraceStore& store, ProvisionalIndex& served_index, const TracedTree& tree,
               LearnerState& state, int64_t lifetime_seconds);

  // Continues from the store's index. No history may have been opened.
  void LoadIndex();

  // As of the last Flush.
  const ReleaseMap& releases() const { return index_.releases; }
  bool HasChanges() const { return !changes_.empty() || is_index_changed_; }

  // Returns an empty history for a release without traces. Report each change of it with one of the
  // two methods below.
  HistoryPtr OpenHistory(const std::string& release);
  void RecordVotes(const std::string& release, const HistoryPtr& history);
  void RecordNewSteps(const std::string& release, const HistoryPtr& history,
                      const std::optional<std::string>& predecessor = std::nullopt);

  // Builds and stores the changed bundles, and then serves the new index.
  void Flush();

  // Drops expired traces, those of removed directories and those whose bundle is lost.
  void RemoveObsoleteTraces();

  // Applies ReleaseHistory::DeleteTraces to the releases at and below `directory`, and stores the
  // index. An affected release no longer inherits what its predecessor learns.
  StatusOr<size_t> DeleteTraces(const std::string& directory, std::string_view digest);

 private:
  struct Change {
    HistoryPtr history;
    std::optional<std::string> predecessor;
  };

  // Returns a reference of size 0 if the release has no trace left.
  StatusOr<ObjectRef> WriteBundle(const std::string& release, ReleaseHistory& history);
  void CacheHistory(const std::string& release, const HistoryPtr& history);
  void RemoveRelease(const std::string& release);
  void EnforceLimits();
  Status StoreIndex();

  TraceStore& store_;
  ProvisionalIndex& served_index_;
  const TracedTree& tree_;
  LearnerState& state_;
  const int64_t lifetime_seconds_;
  VersionedIndex index_;
  bool is_index_changed_ = false;
  std::map<std::string, Change> changes_;
  uint64_t changed_memory_bytes_ = 0;
  LruCache<std::string, HistoryPtr> histories_;
};

}  // namespace zenith
