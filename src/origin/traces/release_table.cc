#include "origin/traces/release_table.h"

#include <bit>

#include "base/logging.h"
#include "origin/traces/index_eviction.h"
#include "origin/tuning.h"
#include "trace/bundle_builder.h"
#include "trace/path_lookup.h"

namespace zenith {
namespace {

using namespace origin_tuning;

constexpr uint64_t kMaxTotalPathBytes = kMaxTraceMessageBytes / 2;

int64_t GetLastReportTime(const TraceRecord& record) {
  return record.attributes.last_report_unix_seconds;
}

}  // namespace

ReleaseTable::ReleaseTable(TraceStore& store, ProvisionalIndex& served_index,
                           const TracedTree& tree, LearnerState& state, int64_t lifetime_seconds)
    : store_(store),
      served_index_(served_index),
      tree_(tree),
      state_(state),
      lifetime_seconds_(lifetime_seconds),
      histories_(kMaxHistoryBytes) {
  LoadIndex();
}

void ReleaseTable::LoadIndex() {
  index_ = *store_.GetIndex();
  std::erase_if(state_.releases, [&](const auto& item) {
    const auto found = index_.releases.find(item.first);
    return found == index_.releases.end() || found->second.bundle != item.second.bundle;
  });
}

ReleaseTable::HistoryPtr ReleaseTable::OpenHistory(const std::string& release) {
  if (const auto found = changes_.find(release); found != changes_.end()) {
    return found->second.history;
  }
  if (auto cached = histories_.Find(release)) return *std::move(cached);
  const auto found = index_.releases.find(release);
  if (found == index_.releases.end()) {
    return std::make_shared<ReleaseHistory>(lifetime_seconds_, TraceSet(),
                                            std::vector<TraceRecord>());
  }
  const StatusOr<TraceBundle> bundle = store_.LoadBundle(found->second.bundle);
  LearnerState::Release& state = state_.releases[release];
  auto history = std::make_shared<ReleaseHistory>(
      lifetime_seconds_, bundle.ok() ? bundle->set : TraceSet(), state.records);
  if (!bundle.ok()) return history;
  state.bundle = found->second.bundle;
  state.records = history->ListRecords();
  CacheHistory(release, history);
  return history;
}

void ReleaseTable::CacheHistory(const std::string& release, const HistoryPtr& history) {
  histories_.Insert(release, history, release.size() + history->EstimateMemoryBytes());
}

void ReleaseTable::RecordVotes(const std::string& release, const HistoryPtr& history) {
  CacheHistory(release, history);  // It may have candidates without having a trace.
  const auto found = state_.releases.find(release);
  if (found == state_.releases.end() || changes_.contains(release)) return;
  // Rebuild the bundle only if the rounded attributes change, since every site that runs the
  // release fetches each new bundle.
  const auto approximate = [&](const TraceRecord& record) {
    return std::pair(std::bit_width(record.attributes.report_count),
                     GetLastReportTime(record) * kRemovalPeriodsPerLifetime / lifetime_seconds_);
  };
  std::vector<TraceRecord> records = history->ListRecords();
  if (!std::ranges::equal(records, found->second.records, {}, approximate, approximate)) {
    RecordNewSteps(release, history);
  }
  found->second.records = std::move(records);
}

void ReleaseTable::RecordNewSteps(const std::string& release, const HistoryPtr& history,
                                  const std::optional<std::string>& predecessor) {
  Change& change = changes_[release];
  if (change.history == nullptr) changed_memory_bytes_ += history->EstimateMemoryBytes();
  change.history = history;
  if (predecessor) change.predecessor = predecessor;
  if (changed_memory_bytes_ > kMaxHistoryBytes) Flush();
}

StatusOr<ObjectRef> ReleaseTable::WriteBundle(const std::string& release, ReleaseHistory& history) {
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr directory,
                          PathLookup(tree_.reader, tree_.root).FindEntry(release));
  history.SortTraces();
  TraceSet set = history.ListTraces();
  if (set.traces.empty() || !IsDirectory(directory.get())) return ObjectRef();
  // Only an inherited, inexact trace can lack reads of its job, since a report includes its misses.
  const bool has_predicted_trace = std::ranges::any_of(
      history.ListRecords(),
      [](const TraceRecord& record) { return record.is_inherited && !record.attributes.is_exact; });
  ZENITH_ASSIGN_OR_RETURN(
      const TraceBundle bundle,
      BuildBundle(tree_.loader, directory, std::move(set),
                  has_predicted_trace && !IsPackageTree(index_.releases, release)));
  const std::string bytes = EncodeTraceBundle(bundle);
  ZENITH_RETURN_IF_ERROR(DecodeTraceBundle(bytes).status());  // Checks the format's limits.
  return store_.WriteBundle(bytes);
}

void ReleaseTable::Flush() {
  const std::vector<std::pair<std::string, Change>> changes(changes_.begin(), changes_.end());
  changes_.clear();
  changed_memory_bytes_ = 0;
  std::vector<StatusOr<ObjectRef>> bundles(changes.size());
  RunInParallel(changes.size(), kBundleThreadCount, [&](size_t index) {
    bundles[index] = WriteBundle(changes[index].first, *changes[index].second.history);
    return OkStatus();
  }).IgnoreError();

  for (size_t index = 0; index < changes.size(); ++index) {
    const auto& [release, change] = changes[index];
    const StatusOr<ObjectRef>& bundle = bundles[index];
    if (!bundle.ok()) {
      LogWarning("cannot update the traces of {}: {}", Quote("/" + release), bundle.status());
      histories_.Erase(release);
    } else if (bundle->size == 0) {
      RemoveRelease(release);
      if (change.history->ListRecords().empty()) CacheHistory(release, change.history);
    } else {
      TraceIndexEntry& entry = index_.releases[release];
      const TraceIndexEntry updated{release, *bundle,
                                    change.predecessor ? change.predecessor : entry.predecessor};
      is_index_changed_ |= std::exchange(entry, updated) != updated;
      state_.releases[release] = {*bundle, change.history->ListRecords()};
      CacheHistory(release, change.history);
    }
  }
  if (!is_index_changed_) return;
  if (const Status status = StoreIndex(); !status.ok()) {
    LogWarning("cannot store the trace index: {}", status);
  }
}

Status ReleaseTable::StoreIndex() {
  EnforceLimits();
  is_index_changed_ = false;
  index_.revision = tree_.revision;
  const Status status = served_index_.StoreLearnedIndex(index_);
  store_.RemoveSupersededBundles();
  return status;
}

StatusOr<size_t> ReleaseTable::DeleteTraces(const std::string& directory, std::string_view digest) {
  Flush();
  size_t trace_count = 0;
  ReleaseMap affected_releases;
  for (const auto& [release, entry] : ReleaseMap(index_.releases)) {
    if (!IsAtOrBelow(release, directory)) continue;
    const HistoryPtr history = OpenHistory(release);
    const size_t deleted_count = history->DeleteTraces(digest);
    if (deleted_count == 0) continue;
    trace_count += deleted_count;
    affected_releases.emplace(release, entry);
    RecordNewSteps(release, history);
  }
  Flush();
  for (const auto& [release, old_entry] : affected_releases) {
    const auto found = index_.releases.find(release);
    if (found == index_.releases.end()) continue;
    found->second.predecessor.reset();
    // If Flush could not write the new bundle, the old one still has the deleted trace.
    if (found->second.bundle == old_entry.bundle) RemoveRelease(release);
  }
  ZENITH_RETURN_IF_ERROR(StoreIndex());
  return trace_count;
}

void ReleaseTable::RemoveRelease(const std::string& release) {
  is_index_changed_ |= index_.releases.erase(release) > 0;
  state_.releases.erase(release);
  histories_.Erase(release);
}

void ReleaseTable::EnforceLimits() {
  // A single report may be false, so a release with more evidence counts as used later. A flood of
  // reports then evicts its own releases, and those that have been idle for that long.
  const auto get_use_time = [&](const TraceIndexEntry& entry) {
    int64_t last_time = 0;
    uint64_t report_count = 0;
    for (const TraceRecord& record : state_.releases[entry.release].records) {
      last_time = std::max(last_time, GetLastReportTime(record));
      report_count += record.attributes.report_count;
    }
    const bool is_established = report_count > 1 || entry.predecessor;
    return last_time + (is_established ? lifetime_seconds_ / kIdlePeriodsPerLifetime : 0);
  };
  for (const std::string& release : SelectEvictedReleases(
           index_.releases, {kMaxTracedReleases, kMaxTotalBundleBytes, kMaxTotalPathBytes},
           get_use_time)) {
    RemoveRelease(release);
  }
}

void ReleaseTable::RemoveObsoleteTraces() {
  const int64_t now = GetUnixSeconds();
  const auto is_expired = [&](const TraceRecord& record) {
    return GetLastReportTime(record) < now - lifetime_seconds_;
  };
  PathLookup lookup(tree_.reader, tree_.root);
  for (const auto& [release, entry] : ReleaseMap(index_.releases)) {
    const StatusOr<EntryPtr> directory = lookup.FindEntry(release);
    if (!directory.ok() || changes_.contains(release) || !index_.releases.contains(release))
      continue;
    LearnerState::Release& state = state_.releases[release];
    if (!IsDirectory(directory->get())) {
      if (state.removal_unix_seconds == 0) state.removal_unix_seconds = now;
      if (now - state.removal_unix_seconds >= lifetime_seconds_ / kRemovalPeriodsPerLifetime) {
        RemoveRelease(release);
      }
      continue;
    }
    state.removal_unix_seconds = 0;
    if (state.records.empty() || std::ranges::any_of(state.records, is_expired) ||
        !store_.HasBundle(entry.bundle)) {
      const HistoryPtr history = OpenHistory(release);
      history->RemoveExpiredTraces(now);
      RecordNewSteps(release, history);
    }
  }
  store_.RemoveSupersededBundles();
}

}  // namespace zenith
