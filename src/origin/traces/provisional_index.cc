#include "origin/traces/provisional_index.h"

#include "base/logging.h"
#include "base/metrics.h"
#include "origin/tuning.h"
#include "trace/bundle_builder.h"
#include "trace/name_matcher.h"
#include "trace/path_lookup.h"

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
  auto index = std::make_shared<const VersionedIndex>();
  std::vector<ObjectRef> new_bundles;
  do {
    FollowHead();
    // Only one bundle per iteration, so that a commit waits for no more.
    if (const auto old_index = std::exchange(index, store_.GetIndex()); old_index != index)
      AppendNewBundles(old_index->releases, index->releases, new_bundles);
    if (!new_bundles.empty()) {
      finder_.PrepareCandidate(new_bundles.back());
      new_bundles.pop_back();
    }
  } while (SleepUnlessStopped(kHeadCheckInterval, stop_token));
}

void ProvisionalIndex::FollowHead() {
  const MutexLock lock(head_mutex_);
  const std::shared_ptr<const RepositoryHead> old_head =
      std::exchange(head_, repository_.GetHead());
  if (old_head == nullptr || head_ == nullptr || old_head->manifest.root == head_->manifest.root)
    return;
  if (const Status status = AddEntries(old_head->manifest.root, head_->manifest); !status.ok())
    LogDebug("revision {} gets no provisional traces: {}", head_->manifest.revision, status);
}

ReleaseMap ProvisionalIndex::GetLearnedReleases() {
  const MutexLock lock(mutex_);
  ReleaseMap releases = store_.GetIndex()->releases;
  for (const auto& [release, revision] : revisions_) releases.erase(release);
  return releases;
}

Status ProvisionalIndex::AddEntries(const ObjectRef& old_catalog, const Manifest& manifest) {
  const ReleaseMap releases = GetLearnedReleases();
  uint64_t total_bytes = 0;
  for (const auto& [release, entry] : releases) total_bytes += entry.bundle.size;
  if (total_bytes < kMinProvisionalBundleBytes) return OkStatus();

  ZENITH_ASSIGN_OR_RETURN(const EntryPtr old_root, reader_.LoadRoot(old_catalog));
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr root, reader_.LoadRoot(manifest.root));
  ZENITH_ASSIGN_OR_RETURN(const TreeChanges changes,
                          FindTreeChanges(reader_, old_root, root, releases));
  ZENITH_ASSIGN_OR_RETURN(const auto successions, finder_.FindSuccessors(root, changes, releases));
  uint64_t inherited_bytes = 0;
  TraceIndex entries;
  for (const auto& [release, predecessor] : successions) {
    const ObjectRef& bundle = releases.at(predecessor).bundle;
    inherited_bytes += bundle.size;
    // A request for a shared bundle does not tell a proxy which of the releases its site runs.
    if (MayShareArchitecture(release, predecessor)) entries.push_back({release, bundle});
  }
  if (inherited_bytes < kMinProvisionalBundleBytes) return OkStatus();
  // Replicas serve these before they have the new revision.
  ServeEntries(entries, manifest.revision, /*object_revision=*/0);

  size_t push_count = 0;
  for (const auto& [release, predecessor] : successions) {
    const TraceIndexEntry& source = releases.at(predecessor);
    if (source.bundle.size >= kMinProvisionalBundleBytes && ++push_count <= kMaxProvisionalPushes)
      ZENITH_RETURN_IF_ERROR(AddPushEntry(root, manifest.revision, release, source));
  }
  return OkStatus();
}

Status ProvisionalIndex::AddPushEntry(const EntryPtr& root, uint64_t revision,
                                      const std::string& release,
                                      const TraceIndexEntry& predecessor) {
  const std::string path = MakePushEntryPath(release);
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr directory, PathLookup(reader_, root).FindEntry(release));
  if (!IsDirectory(directory.get()) || path.size() > kMaxTracePathBytes) return OkStatus();
  ZENITH_ASSIGN_OR_RETURN(TraceBundle bundle, store_.LoadBundle(predecessor.bundle));
  const auto load_object = [this](const ObjectRef& object) {
    return repository_.objects().Get(object);
  };
  ZENITH_ASSIGN_OR_RETURN(bundle, BuildBundle(load_object, directory, std::move(bundle.set),
                                              /*may_add_nearby_packs=*/false));
  bundle.set = {};
  ZENITH_ASSIGN_OR_RETURN(const ObjectRef object, store_.WriteBundle(EncodeTraceBundle(bundle)));
  ServeEntries({{path, object, predecessor.release}}, revision, revision);
  return OkStatus();
}

void ProvisionalIndex::ServeEntries(const TraceIndex& entries, uint64_t revision,
                                    uint64_t object_revision) {
  static Counter& entry_count =
      GetCounter("zenith_trace_provisional_entries_total",
                 "Entries that were listed for a new release before it had inherited its traces.");
  const MutexLock lock(mutex_);
  if (!completed_revision_ || revision <= *completed_revision_) return;
  VersionedIndex index = *store_.GetIndex();
  index.revision = std::max(index.revision, object_revision);
  const size_t old_count = revisions_.size();
  for (const TraceIndexEntry& entry : entries) {
    if (TryAddEntry(index, entry)) revisions_[entry.release] = revision;
  }
  entry_count.Increment(static_cast<double>(revisions_.size() - old_count));
  if (revisions_.size() > old_count) ServeIndex(std::move(index));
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
  if (!revisions_.empty()) {
    ++index.version;
    index.revision = std::max(index.revision, old_index->revision);
  }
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
