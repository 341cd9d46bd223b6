#include "origin/traces/provisional_index.h"

#include "base/logging.h"
#include "base/metrics.h"
#include "origin/tuning.h"

namespace zenith {
namespace {

using namespace origin_tuning;

// Returns false if `index` has the release of `entry`, or is full.
bool TryAddEntry(VersionedIndex& index, const TraceIndexEntry& entry) {
  return index.releases.size() < kMaxTracedReleases &&
         index.releases.emplace(entry.release, entry).second;
}

// Appends the large bundles that `old_releases` lacks.
void AppendNewBundles(const ReleaseMap& old_releases, const ReleaseMap& releases,
                      std::vector<ObjectRef>& bundles) {
  for (const auto& [release, entry] : releases) {
    if (entry.bundle.size < kMinProvisionalBundleBytes || bundles.size() == kMaxPreparedBundles)
      continue;
    const auto old_entry = old_releases.find(release);
    if (old_entry == old_releases.end() || old_entry->second.bundle != entry.bundle)
      bundles.push_back(entry.bundle);
  }
}

}  // namespace

ProvisionalIndex::ProvisionalIndex(Repository& repository, TraceStore& store,
                                   const TreeReader& reader, PredecessorFinder& finder)
    : repository_(repository),
      store_(store),
      reader_(reader),
      finder_(finder),
      thread_(std::bind_front(&ProvisionalIndex::RunUntilStopped, this)) {}

void ProvisionalIndex::RunUntilStopped(const std::stop_token& stop_token) {
  std::shared_ptr<const RepositoryHead> head;
  auto index = std::make_shared<const VersionedIndex>();
  std::vector<ObjectRef> new_bundles;
  do {
    const std::shared_ptr<const RepositoryHead> old_head =
        std::exchange(head, repository_.GetHead());
    if (old_head != nullptr && head != nullptr && old_head->manifest.root != head->manifest.root) {
      if (const Status status = AddEntries(old_head->manifest.root, head->manifest); !status.ok())
        LogDebug("revision {} gets no provisional traces: {}", head->manifest.revision, status);
    }
    // Only one bundle per iteration, so that a commit waits for no more.
    if (const auto old_index = std::exchange(index, store_.GetIndex()); old_index != index)
      AppendNewBundles(old_index->releases, index->releases, new_bundles);
    if (!new_bundles.empty()) {
      finder_.PrepareCandidate(new_bundles.back());
      new_bundles.pop_back();
    }
  } while (SleepUnlessStopped(kHeadCheckInterval, stop_token));
}

Status ProvisionalIndex::AddEntries(const ObjectRef& old_catalog, const Manifest& manifest) {
  static Counter& entry_count =
      GetCounter("zenith_trace_provisional_entries_total",
                 "New releases that were listed with their predecessor's bundle at first.");
  const std::shared_ptr<const VersionedIndex> old_index = store_.GetIndex();
  const ReleaseMap& releases = old_index->releases;
  uint64_t total_bytes = 0;
  for (const auto& [release, entry] : releases) total_bytes += entry.bundle.size;
  if (total_bytes < kMinProvisionalBundleBytes) return OkStatus();

  ZENITH_ASSIGN_OR_RETURN(const EntryPtr old_root, reader_.LoadRoot(old_catalog));
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr root, reader_.LoadRoot(manifest.root));
  ZENITH_ASSIGN_OR_RETURN(const TreeChanges changes,
                          FindTreeChanges(reader_, old_root, root, releases));
  ZENITH_ASSIGN_OR_RETURN(const auto successions, finder_.FindSuccessors(root, changes, releases));
  uint64_t inherited_bytes = 0;
  for (const auto& [release, predecessor] : successions)
    inherited_bytes += releases.at(predecessor).bundle.size;
  if (inherited_bytes < kMinProvisionalBundleBytes) return OkStatus();

  const MutexLock lock(mutex_);
  if (!completed_revision_ || manifest.revision <= *completed_revision_) return OkStatus();
  // The index keeps its revision, so replicas serve the entries before they have the new one.
  VersionedIndex index = *store_.GetIndex();
  const size_t old_count = revisions_.size();
  for (const auto& [release, predecessor] : successions) {
    const auto source = index.releases.find(predecessor);
    if (source == index.releases.end() || !TryAddEntry(index, {release, source->second.bundle}))
      continue;
    revisions_[release] = manifest.revision;
    entry_count.Increment();
  }
  if (revisions_.size() > old_count) ServeIndex(std::move(index));
  return OkStatus();
}

uint64_t ProvisionalIndex::GetNextVersion() const {
  return std::max<uint64_t>(store_.GetIndex()->version + 1, GetUnixNanoseconds() / 1'000'000);
}

void ProvisionalIndex::ServeIndex(VersionedIndex index) {
  index.version = GetNextVersion();
  store_.ServeIndex(std::move(index));
}

Status ProvisionalIndex::StoreLearnedIndex(VersionedIndex index) {
  const MutexLock lock(mutex_);
  index.version = GetNextVersion();
  const Status status = store_.WriteIndex(index);
  const std::shared_ptr<const VersionedIndex> old_index = store_.GetIndex();
  std::erase_if(revisions_, [&](const auto& item) {
    return !TryAddEntry(index, old_index->releases.at(item.first));
  });
  // After a restart the origin serves the written index, so one with more entries needs another
  // version.
  if (!revisions_.empty()) ++index.version;
  store_.ServeIndex(std::move(index));
  return status;
}

void ProvisionalIndex::CompleteRevision(uint64_t revision) {
  const MutexLock lock(mutex_);
  completed_revision_ = revision;
  if (revisions_.empty()) return;
  VersionedIndex index = *store_.GetIndex();
  const size_t ended_count = std::erase_if(revisions_, [&](const auto& item) {
    return item.second <= revision && index.releases.erase(item.first) > 0;
  });
  if (ended_count > 0) ServeIndex(std::move(index));
}

}  // namespace zenith
