#include "trace/bundle_builder.h"

#include <absl/container/flat_hash_set.h>

#include "base/thread_pool.h"
#include "trace/file_aligner.h"
#include "trace/nearby_packs.h"
#include "trace/path_lookup.h"
#include "trace/step_resolver.h"
#include "trace/tuning.h"

namespace zenith {
namespace {

// A profile that was copied from an earlier release has other sizes for the rebuilt files.
StatusOr<bool> HasExactProfile(const ObjectLoader& loader, const EntryPtr& release) {
  const TreeReader reader(loader);
  std::pair<ObjectRef, std::string> pack;
  const auto load_block = [&](const BlockRef& block) -> StatusOr<std::string> {
    if (pack.first != block.pack) {
      ZENITH_ASSIGN_OR_RETURN(pack.second, loader(block.pack));
      pack.first = block.pack;
    }
    return pack.second.substr(block.pack_offset, block.stored_size);
  };
  PathLookup lookup(reader, release);
  const auto is_current = [&](const ProfileStep& step) {
    if (step.kind != StepKind::kRead || step.path.starts_with("../")) return true;
    const EntryPtr file = lookup.FindEntry(step.path).value_or(nullptr);
    return file != nullptr && file->size == step.file_size;
  };
  ZENITH_ASSIGN_OR_RETURN(const std::vector<Entry> files, ListProfiles(reader, *release));
  for (const Entry& file : files) {
    ZENITH_ASSIGN_OR_RETURN(const std::string text,
                            ReadFileRange(reader, load_block, file, 0, file.size));
    const Profile profile = DecodeProfile(text).value_or(Profile());
    if (!profile.empty() && std::ranges::all_of(profile, is_current)) return true;
  }
  return false;
}

// Its cache starts empty, so it loads exactly the catalogs that a cold worker needs.
TreeReader MakeRecordingReader(const ObjectLoader& loader, std::vector<ObjectRef>& catalogs) {
  return TreeReader([&](const ObjectRef& object) {
    catalogs.push_back(object);
    return loader(object);
  });
}

// The steps of a set in their order, without most of those that repeat an earlier one.
struct DistinctSteps {
  explicit DistinctSteps(const TraceSet& set) {
    std::vector<std::optional<uint32_t>> first_indexes(set.paths.size());
    for (const TraceSet::Member& trace : set.traces) {
      for (const TraceSet::Step& step : trace.steps) {
        std::optional<uint32_t>& first = first_indexes[step.path_index];
        const bool is_repeated =
            first && std::tie(steps[*first].kind, steps[*first].offset, steps[*first].length) ==
                         std::tie(step.kind, step.offset, step.length);
        indexes.push_back(is_repeated ? *first : steps.size());
        if (is_repeated) continue;
        if (!first || steps[*first].kind != StepKind::kRead) first = steps.size();
        steps.push_back(step);
      }
    }
  }

  std::vector<TraceSet::Step> steps;
  std::vector<uint32_t> indexes;  // In `steps`, for each step of each trace.
};

// Sets `blocks[index]` to those that `steps[index]` reads.
Status ResolveSteps(const TreeReader& reader, const EntryPtr& release, const PathTable& paths,
                    std::span<const TraceSet::Step> steps,
                    std::span<std::vector<BlockRef>> blocks) {
  PathLookup lookup(reader, release);
  StepResolver resolver(release, "");  // For traces that are not mapped to `release` yet.
  uint64_t listed_name_count = 0;
  for (size_t index = 0; index < steps.size(); ++index) {
    TraceSet::Step step = steps[index];
    const std::string path = paths.GetPath(step.path_index);
    ZENITH_ASSIGN_OR_RETURN(EntryPtr entry, lookup.FindEntry(path));
    const uint64_t file_size = paths.GetFileSize(step.path_index);
    if (step.kind == StepKind::kRead && (entry == nullptr || entry->size != file_size)) {
      ZENITH_ASSIGN_OR_RETURN(
          const auto resolved,
          resolver.Resolve(reader, {path, file_size, step.offset, step.length}));
      if (!resolved) continue;
      entry = resolved->entry;
      step.offset = resolved->step.offset;
      step.length = resolved->step.length;
    }
    if (step.kind == StepKind::kListing && IsDirectory(entry.get())) {
      ZENITH_RETURN_IF_ERROR(reader.ListDirectory(
          *entry, 0, [&](const Entry&) { return ++listed_name_count < kMaxTraceSetSteps; }));
    }
    if (step.kind != StepKind::kRead || entry == nullptr) continue;
    ZENITH_ASSIGN_OR_RETURN(const auto extents,
                            reader.GetExtents(*entry, step.offset, step.length));
    for (const auto& [file_offset, extent] : extents) {
      if (extent.block) blocks[index].push_back(*extent.block);
    }
  }
  return OkStatus();
}

}  // namespace

StatusOr<TraceBundle> BuildBundle(const ObjectLoader& loader, const EntryPtr& release,
                                  TraceSet traces, bool may_add_nearby_packs) {
  TraceBundle bundle{.set = std::move(traces)};
  const DistinctSteps distinct(bundle.set);
  std::vector<std::vector<BlockRef>> blocks(distinct.steps.size());
  // Each task takes consecutive steps, so the concatenation of these is in the order of the traces.
  const int task_count = trace_tuning::GetThreadCount(distinct.indexes.size());
  std::vector<std::vector<ObjectRef>> catalogs(task_count + 1);
  ZENITH_RETURN_IF_ERROR(RunInParallel(task_count, task_count, [&](size_t task) {
    const size_t begin = blocks.size() * task / task_count;
    const size_t count = blocks.size() * (task + 1) / task_count - begin;
    return ResolveSteps(MakeRecordingReader(loader, catalogs[task]), release, bundle.set.paths,
                        std::span(distinct.steps).subspan(begin, count),
                        std::span(blocks).subspan(begin, count));
  }));
  PartListBuilder traced_parts;
  std::optional<uint64_t> max_unconfirmed_bytes;
  auto next_index = distinct.indexes.begin();
  for (const auto& [steps, attributes] : bundle.set.traces) {
    const uint64_t max_pack_bytes =
        attributes.report_count > 1 ? UINT64_MAX : max_unconfirmed_bytes.value_or(UINT64_MAX);
    uint64_t pack_bytes = 0;
    for (size_t count = steps.size(); count > 0; --count) {
      for (const BlockRef& block : blocks[*next_index++]) {
        if (!traced_parts.ContainsPack(block.pack)) {
          if (pack_bytes >= max_pack_bytes) continue;
          pack_bytes += block.pack.size;
        }
        traced_parts.AddBlock(block);
      }
    }
    if (!max_unconfirmed_bytes) {
      max_unconfirmed_bytes = std::max(pack_bytes, trace_tuning::kMinUnconfirmedPackBytes);
    }
  }
  for (ObjectPart& part : traced_parts.BuildParts()) {
    bundle.packs.push_back(part.object);
    bundle.pack_ranges.push_back(std::move(part.ranges));
  }
  bundle.is_predicted = may_add_nearby_packs && !HasExactProfile(loader, release).value_or(false);
  if (bundle.is_predicted) {
    ZENITH_RETURN_IF_ERROR(
        AppendNearbyPacks(MakeRecordingReader(loader, catalogs.back()), release, bundle));
  }
  absl::flat_hash_set<ObjectRef> listed_catalogs;
  for (const std::vector<ObjectRef>& list : catalogs) {
    std::ranges::copy_if(list, std::back_inserter(bundle.catalogs), [&](const ObjectRef& catalog) {
      return listed_catalogs.insert(catalog).second;
    });
  }
  return bundle;
}

}  // namespace zenith
