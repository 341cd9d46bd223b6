#include "publish/start_packs/trace_groups.h"

#include <algorithm>
#include <bit>
#include <map>

#include "publish/tuning.h"

namespace zenith {
namespace {

constexpr size_t kMaxGroupCount = 256;

// Returns the bytes that all traces together save if the groups are merged.
int64_t GetMergeGain(const TraceGroup& left, const TraceGroup& right, int64_t overhead_bytes) {
  return overhead_bytes * std::popcount(left.traces & right.traces) -
         static_cast<int64_t>(left.size) * std::popcount(right.traces & ~left.traces) -
         static_cast<int64_t>(right.size) * std::popcount(left.traces & ~right.traces);
}

std::vector<TraceGroup> GroupFragments(std::span<Fragment* const> fragments, DeltaSize delta_size,
                                       int64_t overhead_bytes) {
  std::map<TraceMask, size_t> group_indexes;
  std::vector<TraceGroup> exact_groups;
  for (Fragment* fragment : fragments) {
    const auto [found, is_new] = group_indexes.try_emplace(fragment->traces, exact_groups.size());
    if (is_new) exact_groups.push_back({fragment->traces});
    exact_groups[found->second].size +=
        delta_size == DeltaSize::kContent ? fragment->size : fragment->GetLiteralBytes();
    exact_groups[found->second].fragments.push_back(fragment);
  }
  std::ranges::stable_sort(exact_groups, std::greater(), &TraceGroup::size);

  std::vector<TraceGroup> groups;
  for (TraceGroup& next : exact_groups) {
    const auto get_gain = [&](const TraceGroup& group) {
      return GetMergeGain(group, next, overhead_bytes);
    };
    const auto best = std::ranges::max_element(groups, {}, get_gain);
    if (best == groups.end() || (get_gain(*best) <= 0 && groups.size() < kMaxGroupCount)) {
      groups.push_back(std::move(next));
      continue;
    }
    best->traces |= next.traces;
    best->size += next.size;
    best->fragments.insert(best->fragments.end(), next.fragments.begin(), next.fragments.end());
  }
  for (TraceGroup& group : groups) std::ranges::stable_sort(group.fragments, {}, &Fragment::order);
  return groups;
}

}  // namespace

std::vector<TraceGroup> GroupForPacks(std::span<Fragment* const> fragments, DeltaSize delta_size) {
  return GroupFragments(fragments, delta_size, publish_tuning::kPackOverheadBytes);
}

std::vector<TraceGroup> GroupForBlocks(std::span<Fragment* const> fragments, DeltaSize delta_size) {
  return GroupFragments(fragments, delta_size, publish_tuning::kBlockOverheadBytes);
}

}  // namespace zenith
