#pragma once

#include <algorithm>
#include <cstdint>

namespace zenith {

// Bounds the bytes that a predictor fetches in vain. Fetching ahead spends credit, and a reader's
// use of those bytes refunds it. Every byte that is read also earns `waste_ratio`. So a predictor
// that is right runs ever further ahead, and one that is wrong wastes at most `initial_bytes` plus
// those fractions of what the job reads. Not thread-safe.
class SpeculationBudget {
 public:
  struct Limits {
    uint64_t initial_bytes = 0;
    double waste_ratio = 0;
    double hit_bonus_ratio = 0;  // Earned in addition by the bytes that were fetched ahead.
    uint64_t max_credit_bytes = 0;

    Limits CapCredit(uint64_t byte_count) const {
      return {initial_bytes, waste_ratio, hit_bonus_ratio, std::min(max_credit_bytes, byte_count)};
    }
  };

  explicit SpeculationBudget(Limits limits) : limits_(limits) { Reset(); }

  void Reset() { credit_bytes_ = std::min(limits_.initial_bytes, limits_.max_credit_bytes); }

  bool TrySpend(uint64_t byte_count) {
    if (byte_count > credit_bytes_) return false;
    credit_bytes_ -= byte_count;
    return true;
  }

  // Call once for each unit that a job reads.
  void RecordUse(uint64_t byte_count, bool was_paid_for) {
    const double ratio = limits_.waste_ratio + (was_paid_for ? 1 + limits_.hit_bonus_ratio : 0);
    const auto earned_bytes = static_cast<uint64_t>(ratio * static_cast<double>(byte_count));
    credit_bytes_ = std::min(credit_bytes_ + earned_bytes, limits_.max_credit_bytes);
  }

  uint64_t credit_bytes() const { return credit_bytes_; }

 private:
  Limits limits_;
  uint64_t credit_bytes_ = 0;
};

}  // namespace zenith
