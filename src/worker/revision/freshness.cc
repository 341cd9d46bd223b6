#include "worker/revision/freshness.h"

#include "base/metrics.h"

namespace zenith {
namespace {

using std::chrono::seconds;

// The maximum age if no source delivers timestamps. The last publish time is then the only signed
// evidence, and a shorter limit would report a quiet repository as frozen.
constexpr std::chrono::days kMaxAgeWithoutTimestamp{7};
constexpr seconds kMaxRepresentableAge = std::chrono::years(100);

}  // namespace

bool Freshness::IsWithin(Duration max_age) const {
  return age <= std::max(max_age, manifest_lifetime) ||
         (!has_timestamp && age <= kMaxAgeWithoutTimestamp);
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
  vouched_unix_seconds_ = unix_seconds;
  receive_time_ = GetMonotonicTime();
}

Freshness FreshnessRecord::GetFreshness() const {
  const MutexLock lock(mutex_);
  const seconds wall_clock_age = std::clamp(seconds(GetUnixSeconds() - vouched_unix_seconds_),
                                            seconds(0), kMaxRepresentableAge);
  // The monotonic clock keeps the age growing if the origin's clock is ahead of this one.
  return {.vouched_unix_seconds = vouched_unix_seconds_,
          .age = std::max<Duration>(wall_clock_age, GetMonotonicTime() - receive_time_),
          .manifest_lifetime = seconds(manifest_->manifest.lifetime_seconds),
          .has_timestamp = has_timestamp_};
}

}  // namespace zenith
