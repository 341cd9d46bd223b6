#include "origin/traces/trace_inheritance.h"

#include "base/logging.h"
#include "base/metrics.h"
#include "origin/tuning.h"
#include "trace/name_matcher.h"
#include "trace/path_lookup.h"

namespace zenith {

using namespace origin_tuning;

TraceInheritance::TraceInheritance(TraceStore& store, const TracedTree& tree, LearnerState& state,
                                   ReleaseTable& table, PredecessorFinder& finder,
                                   BlockLoader load_block)
    : store_(store),
      tree_(tree),
      state_(state),
      table_(table),
      finder_(finder),
      aligner_(tree.reader, std::move(load_block)),
      predicted_files_(store.directory() + "/predicted-files") {}

StatusOr<std::vector<std::string>> TraceInheritance::ApplyCommit(const ObjectRef& old_catalog,
                                                                 const EntryPtr& old_root) {
  recent_commits_.push_back({old_catalog, GetMonotonicTime()});
  if (recent_commits_.size() > kMaxRecentCommits) recent_commits_.pop_front();
  TreeChanges changes;
  if (old_root != nullptr) {
    ZENITH_ASSIGN_OR_RETURN(changes,
                            FindTreeChanges(tree_.reader, old_root, tree_.root, table_.releases()));
  } else {
    for (const auto& [release, entry] : table_.releases()) {
      changes.changed_releases.push_back(release);
    }
  }
  RecordNewDirectories(changes.new_directories);
  ZENITH_ASSIGN_OR_RETURN(const auto successions,
                          finder_.FindSuccessors(tree_.root, changes, table_.releases()));
  predicted_files_.RemoveOtherReleases(table_.releases());
  ApplySuccessions(successions, old_root);
  for (const std::string& release : changes.changed_releases) {
    if (const Status status = UpgradePackages(release, successions); !status.ok()) {
      LogWarning("the new packages in {} inherit no job: {}", Quote("/" + release), status);
    }
  }
  return std::move(changes.changed_releases);
}

Status TraceInheritance::UpgradePackages(const std::string& release,
                                         std::span<const Succession> successions) {
  if (!IsPackageTree(table_.releases(), release)) return OkStatus();
  const PackageUpgrades upgrades =
      FindPackageUpgrades(release, successions, table_.releases(),
                          std::bind_front(&TraceInheritance::GetCreationRevision, this));
  if (upgrades.empty()) return OkStatus();
  const ReleaseTable::HistoryPtr history = table_.OpenHistory(release);
  ZENITH_ASSIGN_OR_RETURN(const TraceSet traces,
                          MapToUpgrades(release, history->ListTraces(), upgrades));
  history->UpgradeTraces(traces, GetUnixSeconds());
  table_.RecordNewSteps(release, history);
  recent_commits_.back().upgrades_by_tree[release] = upgrades;
  return OkStatus();
}

StatusOr<TraceSet> TraceInheritance::MapToUpgrades(const std::string& release, TraceSet traces,
                                                   const PackageUpgrades& upgrades) const {
  const TraceSet renamed = RenamePackages(upgrades, std::move(traces));
  ZENITH_ASSIGN_OR_RETURN(const MappedTraceSet mapped,
                          MapTraces({tree_.reader, {tree_.root, release}}, {&renamed, 1}));
  return BuildMappedSet(mapped, release);
}

Status TraceInheritance::UpgradeReport(const ObjectRef& root, const std::string& release,
                                       TraceSet& set) const {
  auto commit = std::ranges::find_if(recent_commits_, [&](const Commit& item) {
    return item.old_root == root && GetMonotonicTime() < item.time + kMaxReportDelay;
  });
  for (; commit != recent_commits_.end(); ++commit) {
    const auto found = commit->upgrades_by_tree.find(release);
    if (found == commit->upgrades_by_tree.end()) continue;
    ZENITH_ASSIGN_OR_RETURN(TraceSet upgraded, MapToUpgrades(release, set, found->second));
    if (upgraded.CountSteps() > 0) set = std::move(upgraded);
  }
  return OkStatus();
}

void TraceInheritance::RecordNewDirectories(const std::vector<std::string>& paths) {
  auto& directories = state_.new_directories;
  for (const std::string& path : paths) {
    directories[path] = tree_.revision;
    if (directories.size() <= kMaxNewDirectories) continue;
    directories.erase(
        std::ranges::min_element(directories, {}, [](const auto& item) { return item.second; }));
  }
}

uint64_t TraceInheritance::GetCreationRevision(std::string_view path) const {
  uint64_t revision = 0;
  for (; !path.empty(); path = GetDirectoryPath(path)) {
    const auto found = state_.new_directories.find(path);
    if (found != state_.new_directories.end()) revision = std::max(revision, found->second);
  }
  return revision;
}

StatusOr<std::vector<Succession>> TraceInheritance::FindLateSuccessors(
    const ReleaseMap& predecessors) {
  absl::flat_hash_map<std::string, std::pair<uint64_t, size_t>> descriptions;
  const auto describe = [&](const std::string& path) {
    const auto [found, is_new] = descriptions.try_emplace(path);
    if (is_new) found->second = {GetCreationRevision(path), absl::HashOf(MaskVersions(path))};
    return found->second;
  };
  uint64_t min_revision = UINT64_MAX;
  for (const auto& [release, entry] : predecessors) {
    min_revision = std::min(min_revision, describe(release).first);
  }
  std::vector<std::string> directories;
  for (const auto& [path, revision] : state_.new_directories) {
    if (revision >= min_revision) directories.push_back(path);
  }
  return finder_.SearchDirectories(
      tree_.root, directories, predecessors, [&](const Succession& succession) {
        const auto [revision, name_hash] = describe(succession.release);
        const auto [old_revision, old_name_hash] = describe(succession.predecessor);
        const bool is_later = revision == old_revision
                                  ? name_hash == old_name_hash &&
                                        IsLaterVersion(succession.release, succession.predecessor)
                                  : revision > old_revision;
        return is_later && !table_.releases().contains(succession.release);
      });
}

Status TraceInheritance::PropagateReports(const std::set<std::string>& changed_releases,
                                          const std::set<std::string>& new_releases) {
  ReleaseMap new_entries;
  std::vector<Succession> successions;
  for (const auto& [release, entry] : table_.releases()) {
    if (new_releases.contains(release)) new_entries.emplace(release, entry);
    if (entry.predecessor && entry.predecessor != release &&
        changed_releases.contains(*entry.predecessor)) {
      successions.push_back({release, *entry.predecessor});
    }
  }
  ZENITH_ASSIGN_OR_RETURN(const auto late_successions, FindLateSuccessors(new_entries));
  std::ranges::copy(late_successions, std::back_inserter(successions));
  std::ranges::sort(successions, IsLaterVersion, &Succession::release);
  std::ranges::stable_sort(successions, std::greater(), [&](const Succession& succession) {
    return GetCreationRevision(succession.release);
  });
  std::map<std::string, int> successor_counts;
  std::erase_if(successions, [&](const Succession& succession) {
    return ++successor_counts[succession.predecessor] > kMaxLateSuccessors;
  });

  // Each of `new_releases` also inherits the traces of an established predecessor, for the programs
  // that have not run on it yet.
  const std::vector<std::string> paths(new_releases.begin(), new_releases.end());
  const auto is_first_report = [&](const Succession& succession) {
    return new_releases.contains(succession.release) &&
           !new_releases.contains(succession.predecessor);
  };
  ZENITH_ASSIGN_OR_RETURN(
      const auto first_successions,
      finder_.SearchDirectories(tree_.root, paths, table_.releases(), is_first_report));
  ApplySuccessions(successions, tree_.root);
  ApplySuccessions(first_successions, tree_.root);
  return OkStatus();
}

void TraceInheritance::ApplySuccessions(const std::vector<Succession>& successions,
                                        const EntryPtr& old_root) {
  for (const Succession& succession : successions) {
    if (const Status status = ApplySuccession(succession, old_root); !status.ok()) {
      LogWarning("{} inherits no traces: {}", Quote("/" + succession.release), status);
    }
  }
}

Status TraceInheritance::ApplySuccession(const Succession& succession, const EntryPtr& old_root) {
  static Counter& inheritance_count = GetCounter(
      "zenith_trace_inheritances_total", "Times that traces were mapped to a release's content.");
  const auto& [release, predecessor] = succession;
  const ReleaseMap& releases = table_.releases();
  const auto source = releases.find(predecessor);
  if (source == releases.end()) return OkStatus();
  ZENITH_ASSIGN_OR_RETURN(const TraceBundle bundle, store_.LoadBundle(source->second.bundle));
  const PredictedFiles old_files = predicted_files_.LoadFiles(predecessor);
  MappingContext context{
      .reader = tree_.reader,
      .release = {tree_.root, release},
      .predecessor = {{old_root == nullptr ? tree_.root : old_root, predecessor}},
      .predicted_files = &old_files,
      .aligner = &aligner_,
      .thread_count = std::min(GetCoreCount(), kMaxMappingThreadCount),
      .keeps_predecessors = false};
  // Add no new files to the traces of a package tree: a package that is added beside the traced
  // ones is unrelated to their jobs.
  if (release == predecessor && IsPackageTree(releases, release)) context.predecessor.reset();
  ZENITH_ASSIGN_OR_RETURN(MappedTraceSet mapped, MapTraces(context, {&bundle.set, 1}));
  if (release != predecessor) mapped.predicted_files.merge(predicted_files_.LoadFiles(release));
  predicted_files_.StoreFiles(release, mapped.predicted_files);
  const TraceSet traces = BuildMappedSet(mapped, release);
  const ReleaseTable::HistoryPtr history = table_.OpenHistory(release);
  const auto target = releases.find(release);
  std::optional<std::string> recorded_predecessor = predecessor;
  if (release == predecessor) {
    history->ReplaceSteps(traces);
    // Keep the recorded predecessor after a change in place, so that sites that have run only that
    // predecessor still prefetch this release.
    if (target->second.predecessor) recorded_predecessor.reset();
  } else {
    history->AddInheritedTraces(traces);
  }
  table_.RecordNewSteps(release, history, recorded_predecessor);
  inheritance_count.Increment();
  LogDebug("{} inherits the traces of {}", Quote("/" + release), Quote("/" + predecessor));
  return OkStatus();
}

}  // namespace zenith
