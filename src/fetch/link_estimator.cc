#include "fetch/link_estimator.h"

#include <algorithm>
#include <span>
#include <utility>

#include "base/logging.h"

namespace zenith {
namespace {

using std::chrono::milliseconds;

constexpr Duration kMinSampleTime = milliseconds(200);
constexpr Duration kMaxSampleTime = milliseconds(1000);
constexpr Duration kMinWindowTime = milliseconds(250);
constexpr Duration kMaxRoundTripTime = milliseconds(1000);
constexpr Duration kSaturationLifetime = std::chrono::seconds(10);
constexpr double kTypicalPackBytes = 2 << 20;
// In multiples of the rate. The excess over 1 stands in the link's queue and detects a higher rate.
constexpr double kSteadyGain = 1.5;
constexpr double kRisingGain = 3;
constexpr double kMaxGain = 16;
constexpr double kMinRise = 1.25;
// `rate_limit_` grows by this factor per sample. Otherwise competing traffic that lengthens the
// round trip would take over the link.
constexpr double kLimitGrowth = 1.02;
constexpr double kLimitReduction = 0.8;
constexpr Duration kDelayResolution = milliseconds(10);
// On a link that really is slow, each expiry lets speculation compete with readers for
// kProbeSampleCount samples. So the lifetime of the verdict doubles, up to about a minute of use.
constexpr size_t kProbeSampleCount = 4;
constexpr size_t kInitialSlowSampleCount = 12;
constexpr size_t kMaxLifetimeDoublings = 4;

}  // namespace

LinkSample& LinkSample::operator+=(const LinkSample& other) {
  duration += other.duration;
  busy_duration += other.busy_duration;
  received_bytes += other.received_bytes;
  has_loss |= other.has_loss;
  delay_byte_seconds += other.delay_byte_seconds;
  return *this;
}

double LinkSample::GetBytesPerSecond() const {
  return static_cast<double>(received_bytes) / ToSeconds(std::max(duration, Duration(1)));
}

void LinkEstimator::RecordPeriod(const LinkSample& period, MonotonicTime now) {
  // The slow starts and losses of separate uses would add up to a saturation.
  if (now - std::exchange(last_period_time_, now) > kSaturationLifetime) samples_ = {};
  if (period.received_bytes > 0) last_receive_time_ = now;
  samples_.front() += period;
  max_window_bytes_ += period.received_bytes;
  if (samples_.front().duration <
      std::clamp(round_trip_time() * 5 / 2, kMinSampleTime, kMaxSampleTime))
    return;
  const double previous_rate = bytes_per_second_;
  EvaluateSamples(now);
  UpdateProbe(previous_rate, now);
  std::shift_right(samples_.begin(), samples_.end(), 1);
  samples_.front() = {};
  is_slow_ = remaining_probe_count_ == 0 && bytes_per_second_ < GetMinFastBytesPerSecond();
}

double LinkEstimator::GetMinFastBytesPerSecond() const {
  return kTypicalPackBytes / ToSeconds(std::max(kMinWindowTime, 3 * round_trip_time()));
}

bool LinkEstimator::IsLatencyBound(const LinkSample& sample) const {
  return sample.delay_byte_seconds < static_cast<double>(sample.received_bytes) *
                                         ToSeconds(2 * base_round_trip_time_ + kDelayResolution);
}

void LinkEstimator::UpdateProbe(double previous_rate, MonotonicTime now) {
  if (SumSamples(samples_.size()).GetBytesPerSecond() >= GetMinFastBytesPerSecond()) {
    expiry_count_ = 0;
  }
  const bool is_latency_bound = IsLatencyBound(samples_.front());
  if (remaining_probe_count_ > 0) {
    if (!is_latency_bound && bytes_per_second_ <= kMinRise * previous_rate)
      --remaining_probe_count_;
    return;
  }
  if (bytes_per_second_ >= GetMinFastBytesPerSecond() || !is_latency_bound ||
      ++latency_bound_count_ < kInitialSlowSampleCount << expiry_count_) {
    return;
  }
  // The window and `rate_limit_` stay, so that speculation cannot flood a link that is still slow.
  remaining_probe_count_ = kProbeSampleCount;
  saturation_time_ = now;
  latency_bound_count_ = 0;
  expiry_count_ = std::min(expiry_count_ + 1, kMaxLifetimeDoublings);
}

void LinkEstimator::EvaluateSamples(MonotonicTime now) {
  // A single sample overestimates: the repair of a lost packet releases everything behind it.
  const double recent_rate = SumSamples(2).GetBytesPerSecond();
  const double gain = recent_rate > kMinRise * bytes_per_second_ && !SumSamples(3).has_loss
                          ? kRisingGain
                          : kSteadyGain;
  rate_limit_ = GetRateLimit(now);
  // Three samples suffice to replace kInitialBytesPerSecond. Replacing a measured rate takes all of
  // `samples_`, so that one slow connection cannot lower it.
  const bool is_measured = bytes_per_second_ != kInitialBytesPerSecond;
  const size_t min_sample_count = is_measured ? samples_.size() : 3;
  for (size_t sample_count = samples_.size(); sample_count >= min_sample_count; --sample_count) {
    if (!IsSaturated(sample_count)) continue;
    saturation_time_ = now;
    if (const LinkSample total = SumSamples(sample_count); !IsLatencyBound(total)) {
      bytes_per_second_ =
          std::max(total.GetBytesPerSecond(), is_measured ? bytes_per_second_ / 2 : 0);
      latency_bound_count_ = 0;
    }
    break;
  }
  bytes_per_second_ = std::max(bytes_per_second_, recent_rate);
  const bool has_loss = samples_.front().has_loss;
  if (rate_limit_ || (saturation_time_ == now && SumSamples(samples_.size()).has_loss)) {
    rate_limit_ = std::max(gain * bytes_per_second_,
                           rate_limit_.value_or(0) * (has_loss ? kLimitReduction : kLimitGrowth));
    rate_limit_ = std::min(*rate_limit_, kMaxGain * bytes_per_second_);
  }
  LogDebug(
      "link: sample {:.0f} B/s, loss {}, saturated {}, estimate {:.0f} B/s, limit {:.0f} B/s, "
      "round trip {:.3f} s, latency-bound {}",
      samples_.front().GetBytesPerSecond(), has_loss, saturation_time_ == now, bytes_per_second_,
      rate_limit_.value_or(0), ToSeconds(round_trip_time()), IsLatencyBound(samples_.front()));
}

bool LinkEstimator::IsSaturated(size_t sample_count) const {
  const auto samples = std::span(samples_).first(sample_count);
  const LinkSample total = SumSamples(sample_count);
  if (samples.back().received_bytes == 0 || samples.front().received_bytes == 0 ||
      total.busy_duration < total.duration * 3 / 4)
    return false;
  if (std::ranges::count(samples, true, &LinkSample::has_loss) >= 2) return true;
  const auto [slowest, fastest] = std::ranges::minmax(samples, {}, &LinkSample::GetBytesPerSecond);
  // Slow start multiplies the throughput by more than this from one sample to the next.
  constexpr double kMaxSteadyRatio = 4;
  return sample_count == samples_.size() &&
         fastest.GetBytesPerSecond() <= kMaxSteadyRatio * slowest.GetBytesPerSecond();
}

void LinkEstimator::RecordTimeToFirstByte(Duration duration) {
  duration = std::min(duration, kMaxRoundTripTime);
  if (!round_trip_time_ || duration < base_round_trip_time_) base_round_trip_time_ = duration;
  base_round_trip_time_ += (duration - base_round_trip_time_) / 1024;
  // Queues and lost packets only ever add delay, so the estimate falls faster than it rises.
  const Duration previous = round_trip_time_.value_or(duration);
  round_trip_time_ = previous + (duration - previous) / (duration < previous ? 2 : 16);
}

uint64_t LinkEstimator::GetWindowBytes() const {
  const Duration window_time = std::max(kMinWindowTime, round_trip_time() * 5 / 2);
  return std::min(static_cast<uint64_t>(bytes_per_second_ * ToSeconds(window_time)),
                  max_window_bytes_);
}

std::optional<double> LinkEstimator::GetRateLimit(MonotonicTime now) const {
  return IsBottleneck(now) ? rate_limit_ : std::nullopt;
}

bool LinkEstimator::IsBottleneck(MonotonicTime now) const {
  return saturation_time_ && (now - *saturation_time_ < kSaturationLifetime || IsSlow());
}

LinkSample LinkEstimator::SumSamples(size_t sample_count) const {
  LinkSample total;
  for (const LinkSample& sample : std::span(samples_).first(sample_count)) total += sample;
  return total;
}

}  // namespace zenith
