#include "replication/epoch.h"

#include <algorithm>
#include <tuple>

namespace zenith {

bool CanReplaceEpoch(const Epoch& stored, const Epoch& offered) {
  if (stored.id != offered.id) return stored.limit <= offered.replaceable_limit;
  return std::tie(stored.limit, stored.replaceable_limit, stored.last_revision) <=
         std::tie(offered.limit, offered.replaceable_limit, offered.last_revision);
}

Epoch PlanEpoch(uint64_t id, std::span<const Epoch> seen_epochs, uint64_t head_revision,
                uint64_t reserved_count) {
  uint64_t highest_limit = 0;
  for (const Epoch& seen : seen_epochs) highest_limit = std::max(highest_limit, seen.limit);

  // Every established epoch has a higher limit than those before it, so a closed record with the
  // highest limit proves that no origin has issued a number since.
  uint64_t last_issued = highest_limit;
  for (const Epoch& seen : seen_epochs) {
    if (seen.limit == highest_limit && seen.last_revision) last_issued = *seen.last_revision;
  }
  last_issued = std::max(last_issued, head_revision);
  return {.id = id,
          .first_revision = last_issued + 1,
          .limit = std::max(highest_limit + 1, last_issued + reserved_count),
          .replaceable_limit = highest_limit,
          .last_revision = std::nullopt};
}

uint64_t GetFirstConfirmableRevision(const Epoch& epoch, std::span<const Epoch> seen_epochs,
                                     uint64_t head_revision) {
  const bool is_head_in_latest_epoch = std::ranges::all_of(
      seen_epochs, [&](const Epoch& seen) { return seen.first_revision <= head_revision; });
  const bool has_gap = head_revision + 1 < epoch.first_revision;
  return has_gap && !is_head_in_latest_epoch ? epoch.first_revision : head_revision;
}

}  // namespace zenith
