#include "worker/prefetch/waste_budget.h"

#include <algorithm>

namespace zenith {

uint64_t WasteBudget::GetAvailableBytes(const Limits& limits) const {
  const MutexLock lock(mutex_);
  const double used_bytes = static_cast<double>(confirmed_bytes_) +
                            limits.miss_weight * static_cast<double>(missed_bytes_);
  const auto earned_bytes = static_cast<uint64_t>(limits.waste_ratio * used_bytes);
  const uint64_t allowed_bytes = limits.initial_bytes + earned_bytes + confirmed_bytes_;
  return allowed_bytes - std::min(allowed_bytes, spent_bytes_);
}

uint64_t WasteBudget::GetLookaheadBytes() const {
  const MutexLock lock(mutex_);
  return spent_bytes_ - reached_position_;
}

uint64_t WasteBudget::Spend(uint64_t byte_count) {
  const MutexLock lock(mutex_);
  return spent_bytes_ += byte_count;
}

void WasteBudget::Confirm(uint64_t byte_count, uint64_t position) {
  const MutexLock lock(mutex_);
  confirmed_bytes_ += byte_count;
  reached_position_ = std::max(reached_position_, position);
}

void WasteBudget::RecordMiss(uint64_t byte_count) {
  const MutexLock lock(mutex_);
  missed_bytes_ += byte_count;
  reached_position_ = std::min(reached_position_ + byte_count, spent_bytes_);
}

}  // namespace zenith
