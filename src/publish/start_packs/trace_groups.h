#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "publish/start_packs/fragment.h"

namespace zenith {

// Fragments that share blocks or packs.
struct TraceGroup {
  TraceMask traces = 0;  // Those that read any of the fragments.
  uint64_t size = 0;
  std::vector<Fragment*> fragments;  // In reading order.
};

// Whether the size of a delta is that of its content, or that of its literals.
enum class DeltaSize : uint8_t { kContent, kLiterals };

// Both put the fragments that the same traces read in one group, and merge a small group into a
// similar one if the unread bytes cost less than a further block or pack. Deterministic.
std::vector<TraceGroup> GroupForPacks(std::span<Fragment* const> fragments, DeltaSize delta_size);
std::vector<TraceGroup> GroupForBlocks(std::span<Fragment* const> fragments, DeltaSize delta_size);

}  // namespace zenith
