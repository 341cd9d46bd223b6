// Bounds the blocks between the start of their fetch and the end of their stores.
#pragma once

#include <cstdint>

#include "worker/content/memory_budget.h"

namespace zenith {

// A pipeline's throughput is at most its window divided by its latency, and in a storm a block
// waits for its way through other peers. See journal/storm-after-publish.md.
inline uint64_t GetFetchWindowBytes(bool has_peer_exchange) {
  return GetShareBytes(kPrefetchWindowMemory) * (has_peer_exchange && !IsMemoryScarce() ? 4 : 1);
}

}  // namespace zenith
