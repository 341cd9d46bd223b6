#include "trace/bundle_builder.h"

#include <absl/container/flat_hash_set.h>

#include <map>
#include <set>

#include "trace/path_lookup.h"

namespace zenith {
namespace {

// A trace with a single report may be false. It adds no more packs than the first trace needs, or
// than this.
constexpr uint64_t kMinUnconfirmedPackBytes = 256 * kMiB;
constexpr uint64_t kMaxSiblingFileBytes = kMiB;
constexpr uint64_t kMaxCompletedFileBytes = 4 * kGiB;

using ObjectSet = absl::flat_hash_set<ObjectRef>;
using PackScores = std::map<ObjectRef, double>;

StatusOr<ObjectSet> ListPacks(const TreeReader& reader, const Entry& file) {
  ZENITH_ASSIGN_OR_RETURN(const auto extents, reader.GetExtents(file, 0, kMaxCompletedFileBytes));
  ObjectSet packs;
  for (const auto& [file_offset, extent] : extents) {
    if (extent.block) packs.insert(extent.block->pack);
  }
  return packs;
}

// Code moves within a rebuilt library, and new modules and settings appear beside the old ones. So
// this rates the other packs of each file that is mostly listed, and then those of small siblings.
StatusOr<std::array<PackScores, 2>> RateNearbyPacks(const TreeReader& reader,
                                                    const EntryPtr& release, const TraceSet& set,
                                                    const ObjectSet& listed) {
  std::array<PackScores, 2> scores;
  PathLookup lookup(reader, release);
  std::set<std::string_view> directories;
  for (const auto& [path, file_size] : set.paths) {
    ZENITH_ASSIGN_OR_RETURN(const EntryPtr file, lookup.FindEntry(path));
    if (file_size == 0 || file == nullptr) continue;
    directories.insert(GetDirectoryPath(path));
    ZENITH_ASSIGN_OR_RETURN(ObjectSet packs, ListPacks(reader, *file));
    const size_t pack_count = packs.size();
    absl::erase_if(packs, [&](const ObjectRef& pack) { return listed.contains(pack); });
    if (2 * packs.size() > pack_count) continue;
    for (const ObjectRef& pack : packs) {
      scores[0][pack] = static_cast<double>(pack_count) / static_cast<double>(packs.size());
    }
  }
  size_t name_count = 0;
  for (const std::string_view path : directories) {
    ZENITH_ASSIGN_OR_RETURN(const EntryPtr directory, lookup.FindEntry(path));
    ZENITH_RETURN_IF_ERROR(reader.ListDirectory(*directory, 0, [&](const Entry& sibling) {
      for (const Extent& extent : sibling.extents) {
        if (extent.block && sibling.size < kMaxSiblingFileBytes) ++scores[1][extent.block->pack];
      }
      return ++name_count < kMaxTraceSetSteps;
    }));
  }
  return scores;
}

Status AppendNearbyPacks(const TreeReader& reader, const EntryPtr& release, ObjectSet& listed,
                         TraceBundle& bundle) {
  uint64_t remaining_bytes = 0;
  for (const ObjectRef& pack : bundle.packs) remaining_bytes += pack.size / 5;
  ZENITH_ASSIGN_OR_RETURN(const auto all_scores,
                          RateNearbyPacks(reader, release, bundle.set, listed));
  for (const PackScores& scores : all_scores) {
    std::vector<std::pair<ObjectRef, double>> ranked(scores.begin(), scores.end());
    std::ranges::stable_sort(ranked, std::greater(), [](const auto& item) { return item.second; });
    for (const auto& [pack, score] : ranked) {
      if (pack.size > remaining_bytes || !listed.insert(pack).second) continue;
      remaining_bytes -= pack.size;
      bundle.packs.push_back(pack);
    }
  }
  return OkStatus();
}

}  // namespace

StatusOr<TraceBundle> BuildBundle(const ObjectLoader& loader, const EntryPtr& release,
                                  std::span<const Trace> traces) {
  TraceBundle bundle{.set = BuildTraceSet(traces)};
  absl::flat_hash_set<ObjectRef> listed_objects;
  // A reader with an empty cache loads exactly the catalogs that a cold worker needs.
  const TreeReader reader([&](const ObjectRef& object) {
    if (listed_objects.insert(object).second) bundle.catalogs.push_back(object);
    return loader(object);
  });
  PathLookup lookup(reader, release);
  std::vector<std::optional<EntryPtr>> entries(bundle.set.paths.size());
  std::optional<uint64_t> max_unconfirmed_bytes;
  for (const auto& [steps, attributes] : bundle.set.traces) {
    const uint64_t max_pack_bytes =
        attributes.report_count > 1 ? UINT64_MAX : max_unconfirmed_bytes.value_or(UINT64_MAX);
    uint64_t pack_bytes = 0;
    uint64_t listed_name_count = 0;
    for (const TraceSet::Step& step : steps) {
      std::optional<EntryPtr>& entry = entries[step.path_index];
      if (!entry) {
        ZENITH_ASSIGN_OR_RETURN(entry, lookup.FindEntry(bundle.set.paths[step.path_index].path));
      }
      if (step.kind == StepKind::kListing && IsDirectory(entry->get())) {
        ZENITH_RETURN_IF_ERROR(reader.ListDirectory(
            **entry, 0, [&](const Entry&) { return ++listed_name_count < kMaxTraceSetSteps; }));
      }
      if (step.kind != StepKind::kRead || *entry == nullptr) continue;
      ZENITH_ASSIGN_OR_RETURN(const auto extents,
                              reader.GetExtents(**entry, step.offset, step.length));
      for (const auto& [file_offset, extent] : extents) {
        if (extent.block && pack_bytes < max_pack_bytes &&
            listed_objects.insert(extent.block->pack).second) {
          pack_bytes += bundle.packs.emplace_back(extent.block->pack).size;
        }
      }
    }
    if (!max_unconfirmed_bytes) {
      max_unconfirmed_bytes = std::max(pack_bytes, kMinUnconfirmedPackBytes);
    }
  }
  if (std::ranges::any_of(traces, [](const Trace& trace) { return !trace.attributes.is_exact; })) {
    ZENITH_RETURN_IF_ERROR(
        AppendNearbyPacks(TreeReader(loader, reader.cache()), release, listed_objects, bundle));
  }
  return bundle;
}

}  // namespace zenith
