#include "worker/revision/freshness.h"

#include "base/metrics.h"

namespace zenith {
namespace {

using std::chrono::seconds;

// The clocks may differ by this much without notice.
constexpr seconds kMaxClockOffset{5};
// A smaller advance may be the difference between two sources that are both cut off.
constexpr seconds kMinAdvance{3};
constexpr seconds kMaxRepresentableAge = std::chrono::years(100);

}  // namespace

bool Freshness::IsWithin(Duration max_age) const {
  return is_age_known && age <= std::max(max_age, manifest_lifetime);
}

void FreshnessRecord::SetManifest(std::shared_ptr<const VerifiedManifest> manifest) {
  const MutexLock lock(mutex_);
  manifest_ = std::move(manifest);
  SetVouchedTime(manifest_->manifest.publish_unix_seconds);
}

void FreshnessRecord::OfferTimestamp(std::string_view bytes) {
  const MutexLock lock(mutex_);
  if (bytes.empty() || (selector_.newest() && selector_.newest()->bytes == bytes)) return;
  const auto timestamp = VerifyTimestamp(bytes, manifest_->bytes, manifest_->key_list);
  has_timestamp_ |= timestamp.ok() || absl::IsFailedPrecondition(timestamp.status());
  if (timestamp.ok() && selector_.OfferTimestamp(*timestamp, GetMonotonicTime())) {
    SetVouchedTime(timestamp->issue_unix_seconds);
  }
}

void FreshnessRecord::SetVouchedTime(int64_t unix_seconds) {
  static Gauge& vouched_time = GetGauge("zenith_client_vouched_timestamp_seconds",
                                        "When the origin last vouched for the adopted revision.");
  vouched_time.Set(static_cast<double>(unix_seconds));
  receive_time_ = GetMonotonicTime();
  const auto get_difference = [](int64_t later, int64_t earlier) {
    return std::clamp(seconds(later) - seconds(earlier), -kMaxRepresentableAge,
                      kMaxRepresentableAge);
  };
  const seconds advance = get_difference(unix_seconds, first_unix_seconds_);
  const Duration elapsed_time = receive_time_ - first_receive_time_;
  const bool has_same_rate =
      std::chrono::abs(advance - elapsed_time) <=
      std::max(kMaxClockOffset, seconds(manifest_->manifest.lifetime_seconds));
  if (!has_same_rate) {
    first_unix_seconds_ = unix_seconds;
    first_receive_time_ = receive_time_;
  }
  is_age_known_ = get_difference(unix_seconds, GetUnixSeconds()) <= kMaxClockOffset ||
                  (has_same_rate && std::min<Duration>(advance, elapsed_time) >= kMinAdvance);
  vouched_unix_seconds_ = unix_seconds;
}

Freshness FreshnessRecord::GetFreshness() const {
  const MutexLock lock(mutex_);
  const seconds wall_clock_age = std::clamp(seconds(GetUnixSeconds() - vouched_unix_seconds_),
                                            seconds(0), kMaxRepresentableAge);
  // The monotonic clock keeps the age growing if the origin's clock is ahead of this one.
  return {.vouched_unix_seconds = vouched_unix_seconds_,
          .age = std::max<Duration>(wall_clock_age, GetMonotonicTime() - receive_time_),
          .manifest_lifetime = seconds(manifest_->manifest.lifetime_seconds),
          .has_timestamp = has_timestamp_,
          .is_age_known = is_age_known_};
}

}  // namespace zenith
