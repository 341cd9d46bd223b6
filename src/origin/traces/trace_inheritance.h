// Passes traces from each release to its successors.
#pragma once

#include <deque>
#include <set>

#include "base/clock.h"
#include "origin/traces/predicted_file_store.h"
#include "origin/traces/release_table.h"
#include "trace/package_renaming.h"
#include "trace/predecessor_finder.h"
#include "trace/trace_mapping.h"

namespace zenith {

// Not thread-safe. The references must outlive it.
class TraceInheritance {
 public:
  TraceInheritance(TraceStore& store, const TracedTree& tree, LearnerState& state,
                   ReleaseTable& table, PredecessorFinder& finder, BlockLoader load_block);

  // Call after the tree has changed. `old_root` is the root in `old_catalog`, or null if that is
  // unknown. Returns the releases that have changed in place.
  StatusOr<std::vector<std::string>> ApplyCommit(const ObjectRef& old_catalog,
                                                 const EntryPtr& old_root);

  // Applies to `set` the package upgrades that have overtaken its report, whose job ran on the
  // root catalog `root`. Otherwise that report would undo them.
  Status UpgradeReport(const ObjectRef& root, const std::string& release, TraceSet& set) const;

  // Call after reports have changed the traces of `changed_releases`, and the table has been
  // flushed. `new_releases` are those among them that had none before.
  Status PropagateReports(const std::set<std::string>& changed_releases,
                          const std::set<std::string>& new_releases);

 private:
  struct Commit {
    ObjectRef old_root;
    MonotonicTime time;
    std::map<std::string, PackageUpgrades> upgrades_by_tree;
  };

  void RecordNewDirectories(const std::vector<std::string>& paths);
  // Returns the revision that created `path`, or 0 if that was long ago.
  uint64_t GetCreationRevision(std::string_view path) const;
  StatusOr<std::vector<Succession>> FindLateSuccessors(const ReleaseMap& predecessors);
  // `old_root` is the tree that the predecessors' bundles follow, or null if it is unknown.
  void ApplySuccessions(const std::vector<Succession>& successions, const EntryPtr& old_root);
  Status ApplySuccession(const Succession& succession, const EntryPtr& old_root);
  // If `release` is a package tree, moves its traces to the packages' successors.
  Status UpgradePackages(const std::string& release, std::span<const Succession> successions);
  StatusOr<TraceSet> MapToUpgrades(const std::string& release, TraceSet traces,
                                   const PackageUpgrades& upgrades) const;

  TraceStore& store_;
  const TracedTree& tree_;
  LearnerState& state_;
  ReleaseTable& table_;
  PredecessorFinder& finder_;
  FileAligner aligner_;
  PredictedFileStore predicted_files_;
  std::deque<Commit> recent_commits_;  // The newest is last.
};

}  // namespace zenith
