#include "worker/prefetch/heuristics/speculation_budget.h"

#include <algorithm>

namespace zenith {
namespace {

constexpr uint64_t kHistoryPerMaxBudget = 8;

}  // namespace

SpeculationBudget::Limits SpeculationBudget::Limits::CapAt(uint64_t byte_count) const {
  Limits capped = *this;
  capped.max_bytes = std::min(max_bytes, byte_count);
  return capped;
}

bool SpeculationBudget::TrySpend(uint64_t byte_count) {
  if (byte_count > available_bytes_) return false;
  available_bytes_ -= byte_count;
  spent_bytes_ += byte_count;
  if (spent_bytes_ > kHistoryPerMaxBudget * limits_.max_bytes) {
    spent_bytes_ /= 2;
    hit_bytes_ /= 2;
  }
  return true;
}

void SpeculationBudget::RecordUse(uint64_t byte_count, bool was_prefetched) {
  double ratio = limits_.waste_ratio;
  if (was_prefetched) {
    hit_bytes_ = std::min(hit_bytes_ + byte_count, spent_bytes_);
    ratio += IsTrusted() ? 2 : 1;
  }
  const auto earned_bytes = static_cast<uint64_t>(ratio * static_cast<double>(byte_count));
  available_bytes_ = std::min(available_bytes_ + earned_bytes, limits_.max_bytes);
}

bool SpeculationBudget::IsTrusted(uint64_t min_hit_bytes) const {
  return hit_bytes_ >= min_hit_bytes &&
         static_cast<double>(hit_bytes_) >=
             limits_.trusted_hit_rate * static_cast<double>(spent_bytes_);
}

}  // namespace zenith
