#include "proxy/traces/push_plan.h"

#include "proxy/tuning.h"

namespace zenith {

PushPlan MakePushPlan(const TraceBundle& bundle, const SiteShard& shard,
                      absl::FunctionRef<uint64_t(const ObjectPart&)> estimate_fetch_bytes) {
  PushPlan plan;
  for (const ObjectRef& catalog : bundle.catalogs) {
    if (shard.OwnsObject(catalog.hash)) plan.traced_parts.push_back({catalog});
  }
  uint64_t traced_bytes = 0;
  uint64_t absent_bytes = 0;
  for (size_t index = 0; index < bundle.packs.size(); ++index) {
    const ObjectRef& pack = bundle.packs[index];
    if (!shard.OwnsObject(pack.hash)) continue;
    // Unlike a whole part, this does not fetch the cached ranges again.
    const ObjectPart all_ranges{pack, {{0, pack.size}}};
    const bool has_ranges = index < bundle.pack_ranges.size();
    if (!has_ranges && !bundle.pack_ranges.empty()) {
      plan.guesses.push_back(all_ranges);
      continue;
    }
    ObjectPart part = all_ranges;
    if (has_ranges && !bundle.pack_ranges[index].empty()) part.ranges = bundle.pack_ranges[index];
    const uint64_t fetch_bytes = estimate_fetch_bytes(part);
    traced_bytes += part.CountBytes();
    absent_bytes += std::min(fetch_bytes, part.CountBytes());
    if (fetch_bytes == pack.size) part = all_ranges;
    if (part != all_ranges)
      plan.guesses.push_back({pack, SubtractRanges(all_ranges.ranges, part.ranges)});
    plan.traced_parts.push_back(std::move(part));
  }
  if (!bundle.is_predicted) plan.guesses.clear();
  plan.needs_guesses =
      absent_bytes * 100 >= traced_bytes * proxy_tuning::kMinChangedPercentForGuesses;
  return plan;
}

}  // namespace zenith
