#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <optional>
#include <vector>

#include "base/hash.h"
#include "worker/prefetch/speculation_budget.h"

namespace zenith {

// Decides how far ahead of a job the blocks or packs of a profile are requested. The lookahead
// grows as the job confirms the profile, so a wrong profile costs little. If the job reads an item
// that was not requested yet, the replay continues from there. Not thread-safe.
class ReplaySequence {
 public:
  explicit ReplaySequence(SpeculationBudget::Limits limits) : budget_(limits) {}

  // Returns false if `hash` is already in the sequence. An item that is cached has size 0.
  bool Append(const Hash& hash, uint64_t size);

  // Returns the index of the item, if there is one.
  std::optional<size_t> RecordUse(const Hash& hash);

  // Returns the indexes of the items to request now. They come in batches of at least
  // `min_batch_bytes` while that many remain, so that adjacent blocks can share a request.
  std::vector<size_t> TakeDueItems(uint64_t min_batch_bytes);

 private:
  struct Item {
    uint64_t size = 0;
    bool is_requested = false;
    bool is_used = false;
  };

  SpeculationBudget budget_;
  std::vector<Item> items_;
  absl::flat_hash_map<Hash, uint32_t> indexes_;
  size_t next_index_ = 0;
  uint64_t unrequested_bytes_ = 0;
};

}  // namespace zenith
