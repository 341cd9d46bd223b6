#include "worker/prefetch/waste_budget.h"

#include <algorithm>

#include "base/text.h"

namespace zenith {
namespace {

// Stored content is charged at 1/kContentDiscount, because it wastes only this worker's CPU time.
constexpr uint64_t kContentDiscount = 3;
// A job that skips predictions reaches a position this near at once. Otherwise its position would
// lag, and a low limit on the lookahead would stop the replay behind the job.
constexpr uint64_t kMaxSkippedBytes = 32 * kMiB;

int64_t GetChargedBytes(WasteBudget::Cost cost) {
  return static_cast<int64_t>(std::max(cost.fetch_bytes, cost.content_bytes / kContentDiscount));
}

}  // namespace

uint64_t WasteBudget::Cost::GetExcessContentBytes() const {
  return content_bytes - std::min(content_bytes, kContentDiscount * fetch_bytes);
}

uint64_t WasteBudget::GetAvailableBytes(const Limits& limits) const {
  const int64_t max_bytes =
      parent_ ? static_cast<int64_t>(parent_->GetAvailableBytes(parent_limits_)) : INT64_MAX;
  const MutexLock lock(mutex_);
  const double used_bytes = static_cast<double>(confirmed_fetch_bytes_) +
                            limits.miss_weight * static_cast<double>(missed_fetch_bytes_);
  const int64_t allowed_bytes = static_cast<int64_t>(limits.initial_bytes) +
                                static_cast<int64_t>(limits.waste_ratio * used_bytes);
  return std::clamp<int64_t>(allowed_bytes - unconfirmed_bytes_, 0, max_bytes);
}

uint64_t WasteBudget::GetLookaheadBytes() const {
  const MutexLock lock(mutex_);
  return end_position_ - reached_position_;
}

double WasteBudget::GetFetchedFraction() const {
  const MutexLock lock(mutex_);
  return static_cast<double>(spent_fetch_bytes_) /
         static_cast<double>(std::max<uint64_t>(spent_bytes_, 1));
}

uint64_t WasteBudget::Spend(Cost cost) {
  if (parent_ != nullptr) {
    const MutexLock parent_lock(parent_->mutex_);
    parent_->unconfirmed_bytes_ += GetChargedBytes(cost);  // Positions are those of this budget.
  }
  const MutexLock lock(mutex_);
  spent_bytes_ += GetChargedBytes(cost);
  spent_fetch_bytes_ += cost.fetch_bytes;
  unconfirmed_bytes_ += GetChargedBytes(cost);
  return end_position_ += cost.GetSizeBytes();
}

void WasteBudget::Confirm(Cost cost, uint64_t position, uint64_t max_advance_bytes) {
  if (parent_ != nullptr) parent_->Confirm(cost, /*position=*/0);
  const MutexLock lock(mutex_);
  unconfirmed_bytes_ -= GetChargedBytes(cost);
  confirmed_fetch_bytes_ += cost.fetch_bytes;
  if (position > reached_position_ + kMaxSkippedBytes)
    position = std::min(position, reached_position_ + max_advance_bytes);
  reached_position_ = std::max(reached_position_, position);
}

void WasteBudget::SkipLookahead() {
  const MutexLock lock(mutex_);
  reached_position_ = end_position_;
}

void WasteBudget::RecordMiss(Cost cost) {
  const MutexLock lock(mutex_);
  missed_fetch_bytes_ += cost.fetch_bytes;
  reached_position_ = std::min(reached_position_ + cost.GetSizeBytes(), end_position_);
}

}  // namespace zenith
