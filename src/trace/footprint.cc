#include "trace/footprint.h"

#include <absl/hash/hash.h>

#include <algorithm>

#include "base/hash.h"

namespace zenith {

Footprint::Footprint(const Profile& steps, uint64_t region_bytes) {
  for (const ProfileStep& step : steps) {
    if (step.kind != StepKind::kRead) continue;
    const uint64_t path_hash = absl::HashOf(step.path);
    const uint64_t last_index = (step.offset + step.length - 1) / region_bytes;
    for (uint64_t index = step.offset / region_bytes;
         index <= last_index && regions_.size() < kMaxProfileSteps; ++index) {
      regions_.push_back(MixBits(path_hash + index));
    }
  }
  std::ranges::sort(regions_);
  regions_.erase(std::unique(regions_.begin(), regions_.end()), regions_.end());
  regions_.shrink_to_fit();
}

Footprint Footprint::Subtract(const Footprint& other) const {
  Footprint difference;
  std::ranges::set_difference(regions_, other.regions_, std::back_inserter(difference.regions_));
  return difference;
}

double Footprint::GetFractionIn(const Footprint& other) const {
  if (regions_.empty()) return 0;
  return 1 - static_cast<double>(Subtract(other).size()) / static_cast<double>(size());
}

double Footprint::GetSimilarity(const Footprint& other) const {
  if (regions_.empty()) return 0;
  const size_t own_count = Subtract(other).size();
  return static_cast<double>(size() - own_count) / static_cast<double>(other.size() + own_count);
}

}  // namespace zenith
