#include "publish/start_packs/release_traces.h"

#include <algorithm>

#include "base/logging.h"
#include "base/thread_pool.h"
#include "catalog/tree_operations.h"
#include "publish/start_packs/published_source.h"
#include "publish/start_packs/read_mapping.h"
#include "publish/tuning.h"
#include "trace/predecessor_finder.h"

namespace zenith {
namespace {

using namespace publish_tuning;

bool IsWritten(const std::string& release, std::span<const Operation> operations) {
  const StatusOr<TreePath> path = ParseTreePath(release);
  return path.ok() && std::ranges::any_of(operations, [&](const Operation& operation) {
           return operation.AddsContent() &&
                  (HasPathPrefix(*path, operation.path) || HasPathPrefix(operation.path, *path));
         });
}

// Returns one set for each of `items`, because each may have been recorded with other file sizes.
// Also sets their content hashes.
StatusOr<std::vector<TraceSet>> ReadProfiles(const DraftStore& draft, ProfileItems& items) {
  std::vector<TraceSet> sets(items.size());
  ZENITH_RETURN_IF_ERROR(RunInParallel(items.size(), kProfileThreadCount, [&](size_t index) {
    SourceItem& item = std::next(items.begin(), static_cast<ptrdiff_t>(index))->second;
    ZENITH_RETURN_IF_ERROR(DownloadFiles(draft, std::array{&item}));
    std::string text(item.entry.size, '\0');
    ZENITH_RETURN_IF_ERROR(item.content->Read(0, text));
    item.entry.content_hash = ComputeHash(text);
    if (auto profile = DecodeProfile(text); profile.ok()) {
      sets[index] = BuildTraceSet(std::array{Trace{*std::move(profile)}});
    }
    return OkStatus();
  }));
  return sets;
}

StatusOr<bool> HasNewProfile(const DraftStore& draft, const std::string& release,
                             const ProfileItems& items) {
  for (const auto& [name, item] : items) {
    ZENITH_ASSIGN_OR_RETURN(
        const TreePath path,
        ParseTreePath(fmt::format("{}/{}/{}", release, kProfileDirectoryName, name)));
    ZENITH_ASSIGN_OR_RETURN(const EntryPtr published, draft.LookUpBase(path));
    if (published == nullptr || published->content_hash != item.entry.content_hash) return true;
  }
  return false;
}

StatusOr<TraceBundle> LoadBundle(OriginClient& origin, const ObjectRef& bundle) {
  ZENITH_ASSIGN_OR_RETURN(const std::string bytes, origin.GetObject(bundle));
  return DecodeTraceBundle(bytes);
}

}  // namespace

StatusOr<std::vector<MappedTraces>> LoadReleaseTraces(
    const DraftStore& draft, const TraceIndex& index, std::span<const Operation> operations,
    std::map<std::string, ProfileItems> profiles,
    const std::map<std::string, Profile>& recorded_profiles) {
  std::vector<MappedTraces> releases;
  const Manifest& head = draft.origin().base_manifest();
  const StatusOr<Entry> root = ApplyTreeOperations(
      {draft.reader(), draft.writer(), head, head.revision, head.root}, operations);
  if (!root.ok()) return releases;  // ReviewAndCommit decides whether that is an error.
  const EntryPtr new_root = std::make_shared<Entry>(*root);

  // For each release, the index entry whose traces it will have, or null.
  std::map<std::string, const TraceIndexEntry*> predecessors;
  for (const auto& [release, items] : profiles) predecessors[release] = nullptr;
  for (const auto& [release, steps] : recorded_profiles) predecessors[release] = nullptr;
  for (const TraceIndexEntry& entry : index) {
    if (IsWritten(entry.release, operations)) predecessors[entry.release] = &entry;
  }
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr old_root, draft.LookUpBase({}));
  const auto successions =
      FindSuccessors(draft.reader(), old_root, new_root, index,
                     std::bind_front(&OriginClient::GetObject, &draft.origin()));
  for (const auto& [release, predecessor] : successions.value_or(std::vector<Succession>())) {
    const auto entry = std::ranges::find(index, predecessor, &TraceIndexEntry::release);
    if (entry != index.end() && IsWritten(release, operations) && !predecessors[release]) {
      predecessors[release] = &*entry;
    }
  }

  uint64_t memory_bytes = 0;
  for (const auto& [release, predecessor] : predecessors) {
    if (releases.size() == kMaxLaidOutReleases || memory_bytes > kMaxModelMemoryBytes) break;
    ZENITH_ASSIGN_OR_RETURN(std::vector<TraceSet> sets, ReadProfiles(draft, profiles[release]));
    if (const auto found = recorded_profiles.find(release); found != recorded_profiles.end()) {
      sets.insert(sets.begin(), BuildTraceSet(std::array{Trace{found->second}}));
    }
    MappingContext context{.reader = draft.reader(),
                           .release = {new_root, release},
                           .thread_count = kMappingThreadCount};
    if (predecessor != nullptr) {
      context.predecessor = {old_root, predecessor->release};
      StatusOr<TraceBundle> bundle = LoadBundle(draft.origin(), predecessor->bundle);
      if (bundle.ok()) sets.push_back(std::move(bundle->set));
    }
    StatusOr<MappedTraces> result = MapReads(context, std::move(sets));
    if (!result.ok()) {
      LogWarning("ignoring the traces of {}: {}", Quote("/" + release), result.status());
      continue;
    }
    MappedTraces& mapped = *result;
    if (mapped.model.units().empty()) continue;
    ZENITH_ASSIGN_OR_RETURN(mapped.has_new_profile,
                            HasNewProfile(draft, release, profiles[release]));
    if (predecessor != nullptr) mapped.succession = {release, predecessor->release};
    memory_bytes += mapped.model.EstimateMemoryBytes();
    releases.push_back(std::move(mapped));
  }
  return releases;
}

}  // namespace zenith
