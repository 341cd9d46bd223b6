#include "trace/footprint.h"

#include <absl/hash/hash.h>

#include <algorithm>

#include "base/hash.h"

namespace zenith {

Footprint::Footprint(const PathTable& paths, std::span<const TraceSet::Step> steps,
                     uint64_t region_bytes) {
  for (const TraceSet::Step& step : steps) {
    if (step.kind != StepKind::kRead) continue;
    const auto [prefix, name] = paths.GetSplitPath(step.path_index);
    const uint64_t path_hash = absl::HashOf(prefix, name);
    const uint64_t last_index = (step.offset + step.length - 1) / region_bytes;
    for (uint64_t index = step.offset / region_bytes;
         index <= last_index && regions_.size() < kMaxTraceSetSteps; ++index) {
      regions_.push_back(MixBits(path_hash + index));
    }
  }
  std::ranges::sort(regions_);
  regions_.erase(std::unique(regions_.begin(), regions_.end()), regions_.end());
  regions_.shrink_to_fit();
}

void Footprint::AddRegions(const Footprint& other) {
  std::vector<uint64_t> merged;
  merged.reserve(size() + other.size());
  std::ranges::set_union(regions_, other.regions_, std::back_inserter(merged));
  regions_ = std::move(merged);
}

void Footprint::RemoveRegions(const Footprint& other) {
  std::vector<uint64_t> remaining;
  std::ranges::set_difference(regions_, other.regions_, std::back_inserter(remaining));
  regions_ = std::move(remaining);
}

size_t Footprint::CountCommonRegions(const Footprint& other) const {
  size_t common_count = 0;
  auto position = other.regions_.begin();
  for (const uint64_t region : regions_) {
    while (position != other.regions_.end() && *position < region) ++position;
    if (position != other.regions_.end() && *position == region) ++common_count;
  }
  return common_count;
}

double Footprint::GetFractionIn(const Footprint& other) const {
  if (regions_.empty()) return 0;
  return static_cast<double>(CountCommonRegions(other)) / static_cast<double>(size());
}

double Footprint::GetSimilarity(const Footprint& other) const {
  if (regions_.empty()) return 0;
  const size_t common_count = CountCommonRegions(other);
  return static_cast<double>(common_count) /
         static_cast<double>(size() + other.size() - common_count);
}

Footprint Footprint::BuildSketch(size_t max_size) const {
  Footprint sketch;
  std::copy_n(regions_.begin(), std::min(max_size, size()), std::back_inserter(sketch.regions_));
  return sketch;
}

double Footprint::EstimateSimilarity(const Footprint& other, size_t max_size) const {
  Footprint merged = *this;
  merged.AddRegions(other);
  const Footprint sample = merged.BuildSketch(max_size);
  // Each region of `sample` is in one of the two sketches or in both.
  return sample.GetFractionIn(*this) + sample.GetFractionIn(other) - 1;
}

}  // namespace zenith
