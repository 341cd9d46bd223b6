#include "trace/bundle_builder.h"

#include <absl/container/flat_hash_set.h>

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

}  // namespace

StatusOr<TraceBundle> BuildBundle(const ObjectLoader& loader, const EntryPtr& release,
                                  TraceSet traces, bool may_add_nearby_packs) {
  TraceBundle bundle{.set = std::move(traces)};
  absl::flat_hash_set<ObjectRef> listed_objects;
  // A reader with an empty cache loads exactly the catalogs that a cold worker needs.
  const TreeReader reader([&](const ObjectRef& object) {
    if (listed_objects.insert(object).second) bundle.catalogs.push_back(object);
    return loader(object);
  });
  PathLookup lookup(reader, release);
  std::vector<std::optional<EntryPtr>> entries(bundle.set.paths.size());
  PartListBuilder traced_parts;
  std::optional<uint64_t> max_unconfirmed_bytes;
  for (const auto& [steps, attributes] : bundle.set.traces) {
    const uint64_t max_pack_bytes =
        attributes.report_count > 1 ? UINT64_MAX : max_unconfirmed_bytes.value_or(UINT64_MAX);
    uint64_t pack_bytes = 0;
    uint64_t listed_name_count = 0;
    for (const TraceSet::Step& step : steps) {
      std::optional<EntryPtr>& entry = entries[step.path_index];
      if (!entry) {
        ZENITH_ASSIGN_OR_RETURN(entry, lookup.FindEntry(bundle.set.paths.GetPath(step.path_index)));
      }
      if (step.kind == StepKind::kListing && IsDirectory(entry->get())) {
        ZENITH_RETURN_IF_ERROR(reader.ListDirectory(
            **entry, 0, [&](const Entry&) { return ++listed_name_count < kMaxTraceSetSteps; }));
      }
      if (step.kind != StepKind::kRead || *entry == nullptr) continue;
      ZENITH_ASSIGN_OR_RETURN(const auto extents,
                              reader.GetExtents(**entry, step.offset, step.length));
      for (const auto& [file_offset, extent] : extents) {
        if (!extent.block) continue;
        if (!traced_parts.ContainsPack(extent.block->pack)) {
          if (pack_bytes >= max_pack_bytes) continue;
          pack_bytes += extent.block->pack.size;
        }
        traced_parts.AddBlock(*extent.block);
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
  if (bundle.is_predicted) ZENITH_RETURN_IF_ERROR(AppendNearbyPacks(reader, release, bundle));
  return bundle;
}

}  // namespace zenith
