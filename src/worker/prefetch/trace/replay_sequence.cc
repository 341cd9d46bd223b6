#include "worker/prefetch/trace/replay_sequence.h"

#include <algorithm>
#include <utility>

namespace zenith {

bool ReplaySequence::Append(const Hash& hash, uint64_t size) {
  if (!indexes_.try_emplace(hash, items_.size()).second) return false;
  items_.push_back({.size = size, .is_requested = size == 0});
  unrequested_bytes_ += size;
  return true;
}

std::optional<size_t> ReplaySequence::RecordUse(const Hash& hash) {
  const auto found = indexes_.find(hash);
  if (found == indexes_.end()) return std::nullopt;
  const size_t index = found->second;
  Item& item = items_[index];
  if (!std::exchange(item.is_used, true)) budget_.RecordUse(item.size, item.is_requested);
  if (!std::exchange(item.is_requested, true)) {
    unrequested_bytes_ -= item.size;
    next_index_ = index + 1;
  }
  return index;
}

std::vector<size_t> ReplaySequence::TakeDueItems(uint64_t min_batch_bytes) {
  std::vector<size_t> due_indexes;
  if (budget_.credit_bytes() < std::min(min_batch_bytes, unrequested_bytes_)) return due_indexes;
  for (; next_index_ < items_.size(); ++next_index_) {
    Item& item = items_[next_index_];
    if (item.is_requested) continue;
    if (!budget_.TrySpend(item.size)) break;
    item.is_requested = true;
    unrequested_bytes_ -= item.size;
    due_indexes.push_back(next_index_);
  }
  return due_indexes;
}

}  // namespace zenith
