#include "worker/prefetch/trace/release_traces.h"

#include "trace/step_resolver.h"

namespace zenith {
namespace {

absl::flat_hash_map<size_t, std::optional<uint32_t>> IndexMaskedPaths(
    std::span<const TraceSet::Path> paths) {
  absl::flat_hash_map<size_t, std::optional<uint32_t>> indexes;
  for (uint32_t index = 0; index < paths.size(); ++index) {
    const auto [found, is_new] =
        indexes.emplace(absl::HashOf(MaskVersions(paths[index].path)), index);
    if (!is_new) found->second.reset();
  }
  return indexes;
}

}  // namespace

ReleaseTraces::ReleaseTraces(std::string release_path, TraceBundle bundle, bool are_profiles)
    : release(std::move(release_path)),
      is_profile(are_profiles),
      model(std::move(bundle.set)),
      catalogs(std::move(bundle.catalogs)),
      masked_paths(
          IndexMaskedPaths(are_profiles ? model.paths() : std::span<const TraceSet::Path>())) {}

std::optional<uint32_t> ReleaseTraces::FindPath(std::string_view path) const {
  if (path == release) return model.FindPath("");
  if (!release.empty()) {
    if (!path.starts_with(release) || path[release.size()] != '/') return std::nullopt;
    path.remove_prefix(release.size() + 1);
  }
  const std::optional<uint32_t> index = model.FindPath(path);
  if (index || masked_paths.empty()) return index;
  const auto found = masked_paths.find(absl::HashOf(MaskVersions(path)));
  return found == masked_paths.end() ? std::nullopt : found->second;
}

std::pair<uint32_t, uint32_t> ReleaseTraces::FindUnits(const ProfileStep& step) const {
  const std::optional<uint32_t> index = FindPath(step.path);
  if (!index) return {};
  if (step.kind != StepKind::kRead) return model.FindUnits({*index, step.kind});
  const uint64_t offset = ScaleOffset(step.offset, step.file_size, model.paths()[*index].file_size);
  return model.FindUnits({*index, step.kind, offset, step.length});
}

}  // namespace zenith
