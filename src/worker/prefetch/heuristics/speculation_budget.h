#pragma once

#include <algorithm>
#include <cstdint>

namespace zenith {

// Bounds the bytes that a predictor fetches in vain. Fetching ahead spends the budget, and a
// reader's use of those bytes refunds it. Every byte that is read also earns `waste_ratio`. So a
// predictor that is wrong wastes at most `initial_bytes` plus that fraction of what the job reads.
// While its hit rate is at least `trusted_hit_rate`, refunds count double, so its lookahead grows
// quickly. Not thread-safe.
class SpeculationBudget {
 public:
  struct Limits {
    uint64_t initial_bytes = 0;
    double waste_ratio = 0;
    double trusted_hit_rate = 2;  // Never, by default.
    uint64_t max_bytes = 0;

    Limits CapAt(uint64_t byte_count) const;
  };

  explicit SpeculationBudget(Limits limits)
      : limits_(limits), available_bytes_(std::min(limits.initial_bytes, limits.max_bytes)) {}

  bool TrySpend(uint64_t byte_count);
  // Call once for each unit that a job reads.
  void RecordUse(uint64_t byte_count, bool was_prefetched);

  // True if the hit rate is trusted, and measured on at least `min_hit_bytes`.
  bool IsTrusted(uint64_t min_hit_bytes = 0) const;
  uint64_t available_bytes() const { return available_bytes_; }

 private:
  Limits limits_;
  uint64_t available_bytes_ = 0;
  // Both are halved now and then, so that the hit rate is a recent one.
  uint64_t spent_bytes_ = 0;
  uint64_t hit_bytes_ = 0;
};

}  // namespace zenith
