#include "worker/prefetch/trace/release_traces.h"

#include "trace/path_lookup.h"
#include "trace/step_resolver.h"

namespace zenith {
namespace {

size_t HashMaskedPath(SplitPath path) {
  return absl::HashOf(MaskVersions(path.prefix), MaskVersions(path.name));
}

absl::flat_hash_map<size_t, std::optional<uint32_t>> IndexMaskedPaths(const PathTable& paths) {
  absl::flat_hash_map<size_t, std::optional<uint32_t>> indexes;
  for (uint32_t index = 0; index < paths.size(); ++index) {
    const auto [found, is_new] = indexes.emplace(HashMaskedPath(paths.GetSplitPath(index)), index);
    if (!is_new) found->second.reset();
  }
  return indexes;
}

}  // namespace

ReleaseTraces::ReleaseTraces(std::string release_path, TraceBundle bundle, TraceOrigin origin)
    : release(std::move(release_path)),
      is_profile(origin == TraceOrigin::kProfile),
      is_live(origin == TraceOrigin::kLive),
      model(std::move(bundle.set)),
      catalogs(std::move(bundle.catalogs)),
      masked_paths(is_profile ? IndexMaskedPaths(model.paths()) : decltype(masked_paths)()) {}

std::optional<uint32_t> ReleaseTraces::FindPath(std::string_view path, bool is_listing) const {
  if (!IsAtOrBelow(path, release)) return std::nullopt;
  path = GetRelativePath(path, release);
  const std::string prefix = is_listing && !path.empty() ? std::string(path) + '/' : "";
  const SplitPath split_path = is_listing ? SplitPath{prefix} : SplitPath::FromPath(path);
  const std::optional<uint32_t> index = model.paths().FindPath(split_path);
  if (index || masked_paths.empty()) return index;
  const auto found = masked_paths.find(HashMaskedPath(split_path));
  return found == masked_paths.end() ? std::nullopt : found->second;
}

std::optional<uint32_t> ReleaseTraces::FindPath(std::string_view path) const {
  const std::optional<uint32_t> index = FindPath(path, /*is_listing=*/false);
  return index ? index : FindPath(path, /*is_listing=*/true);
}

bool ReleaseTraces::MayHaveOmitted(const ProfileStep& read) const {
  if (read.file_size >= kMinUnsampledFileBytes || !IsAtOrBelow(read.path, release)) return false;
  const std::optional<uint32_t> directory =
      model.paths().FindDirectory(SplitPath::FromPath(GetRelativePath(read.path, release)).prefix);
  for (size_t trace = 0; directory && trace < model.trace_count(); ++trace) {
    if (model.GetAttributes(trace).is_sampled &&
        (model.directories()[*directory].traces >> trace & 1) != 0) {
      return true;
    }
  }
  return false;
}

std::pair<uint32_t, uint32_t> ReleaseTraces::FindUnits(const ProfileStep& step) const {
  const std::optional<uint32_t> index = FindPath(step.path, step.kind == StepKind::kListing);
  if (!index) return {};
  if (step.kind != StepKind::kRead) return model.FindUnits({*index, step.kind});
  const uint64_t offset =
      ScaleOffset(step.offset, step.file_size, model.paths().GetFileSize(*index));
  return model.FindUnits({*index, step.kind, offset, step.length});
}

}  // namespace zenith
