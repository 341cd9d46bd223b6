#include "fetch/link_estimator.h"

#include <algorithm>
#include <span>

namespace zenith {
namespace {

using std::chrono::milliseconds;

constexpr Duration kMinSampleTime = milliseconds(200);
constexpr Duration kMaxSampleTime = milliseconds(1000);
constexpr Duration kMinWindowTime = milliseconds(250);
constexpr Duration kMaxRoundTripTime = milliseconds(1000);
constexpr Duration kMinWanRoundTripTime = milliseconds(10);
constexpr Duration kSaturationLifetime = std::chrono::seconds(10);
constexpr double kTypicalPackBytes = 2 << 20;
// In multiples of the rate. The excess over 1 stands in the link's queue and detects a higher rate.
constexpr double kSteadyGain = 1.5;
constexpr double kRisingGain = 3;
constexpr double kMinRise = 1.25;

}  // namespace

void LinkEstimator::RecordPeriod(Duration duration, bool was_busy, uint64_t received_bytes,
                                 MonotonicTime now) {
  if (received_bytes > 0) last_receive_time_ = now;
  Sample& sample = samples_.front();
  sample.duration += duration;
  if (was_busy) sample.busy_duration += duration;
  sample.received_bytes += received_bytes;
  if (sample.duration < std::clamp(round_trip_time() * 5 / 2, kMinSampleTime, kMaxSampleTime))
    return;

  const bool is_busy = sample.received_bytes > 0 && sample.busy_duration >= sample.duration * 3 / 4;
  busy_sample_count_ = is_busy ? busy_sample_count_ + 1 : 0;
  // A single sample overestimates: the repair of a lost packet releases everything behind it.
  const double rate = GetMeanRate(2);
  is_rate_rising_ = rate > kMinRise * bytes_per_second_;
  if (busy_sample_count_ >= samples_.size()) {
    bytes_per_second_ = GetMeanRate(samples_.size());
    saturation_time_ = now;
  }
  bytes_per_second_ = std::max(bytes_per_second_, rate);
  std::shift_right(samples_.begin(), samples_.end(), 1);
  samples_.front() = {};
}

void LinkEstimator::RecordTimeToFirstByte(Duration duration) {
  duration = std::min(duration, kMaxRoundTripTime);
  // Queues and lost packets only ever add delay, so the estimate falls faster than it rises.
  const Duration previous = round_trip_time_.value_or(duration);
  round_trip_time_ = previous + (duration - previous) / (duration < previous ? 2 : 16);
}

uint64_t LinkEstimator::GetWindowBytes() const {
  return static_cast<uint64_t>(bytes_per_second_ *
                               ToSeconds(std::max(kMinWindowTime, round_trip_time() * 5 / 2)));
}

std::optional<double> LinkEstimator::GetRateLimit(MonotonicTime now) const {
  if (!saturation_time_) return std::nullopt;
  const bool is_saturated_wan =
      now - *saturation_time_ < kSaturationLifetime && round_trip_time() >= kMinWanRoundTripTime;
  if (!is_saturated_wan && !IsSlow()) return std::nullopt;
  return bytes_per_second_ * (is_rate_rising_ ? kRisingGain : kSteadyGain);
}

bool LinkEstimator::IsSlow() const {
  return bytes_per_second_ * ToSeconds(std::max(kMinWindowTime, 3 * round_trip_time())) <
         kTypicalPackBytes;
}

double LinkEstimator::GetRecentBytesPerSecond() const { return GetMeanRate(3); }

double LinkEstimator::GetMeanRate(size_t sample_count) const {
  Sample total{.duration = Duration(1)};
  for (const Sample& sample : std::span(samples_).first(sample_count)) {
    total.duration += sample.duration;
    total.received_bytes += sample.received_bytes;
  }
  return static_cast<double>(total.received_bytes) / ToSeconds(total.duration);
}

}  // namespace zenith
