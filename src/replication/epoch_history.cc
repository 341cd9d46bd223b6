#include "replication/epoch_history.h"

#include <algorithm>

namespace zenith {

bool IsSuperseded(std::span<const EpochHistory> histories, uint64_t revision,
                  const Hash& key_list) {
  // Only an established epoch outdates the earlier ones: a higher limit may be of a failed start.
  uint64_t established_limit = 0;
  for (const auto& [epoch, unused] : histories) {
    if (epoch.IsEstablished()) established_limit = std::max(established_limit, epoch.limit);
  }
  return std::ranges::any_of(histories, [&](const EpochHistory& history) {
    return history.epoch.limit >= established_limit && revision < history.epoch.first_revision &&
           key_list != history.key_list;
  });
}

}  // namespace zenith
