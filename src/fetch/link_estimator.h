// The rate and the round trip of a link, as its receiver sees them.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <optional>

#include "base/clock.h"

namespace zenith {

// What happened on a link while requests were in flight.
struct LinkSample {
  LinkSample& operator+=(const LinkSample& other);
  double GetBytesPerSecond() const;

  Duration duration{0};
  Duration busy_duration{0};  // With a body in progress.
  uint64_t received_bytes = 0;
  bool has_loss = false;
  double delay_byte_seconds = 0;  // The sum of each received byte's time since its request.
};

// A low throughput may mean few requests or TCP slow start. So any sample raises the estimate, but
// only saturation lowers it: a busy link that delays its bytes, and whose throughput is steady or
// that keeps losing packets. A slow link gets too few requests to show a higher rate, so that
// verdict expires unless saturation renews it. journal/failure-model.md and
// journal/bugs/fast-link-counts-as-slow.md have the measurements. Not thread-safe.
class LinkEstimator {
 public:
  // As in TCP slow start, the window grows from its initial size by at most the bytes received.
  explicit LinkEstimator(uint64_t initial_window_bytes) : max_window_bytes_(initial_window_bytes) {}

  void RecordPeriod(const LinkSample& period, MonotonicTime now);
  void RecordTimeToFirstByte(Duration duration);

  // How many requested bytes may be outstanding: enough to fill the link even if single connections
  // are slow, and few enough that each connection makes steady progress.
  uint64_t GetWindowBytes() const;

  // The limit for the receive rates of all connections together, which keeps the senders from
  // overflowing the link's queue. Only packet loss sets or lowers it.
  std::optional<double> GetRateLimit(MonotonicTime now) const;

  // True if the link is slow or has been saturated lately.
  bool IsBottleneck(MonotonicTime now) const;

  // True if finishing a pack takes longer than replacing its connection. Thread-safe.
  bool IsSlow() const { return is_slow_; }

  // The throughput of the last moments with requests in flight.
  double GetRecentBytesPerSecond() const { return SumSamples(3).GetBytesPerSecond(); }

  double bytes_per_second() const { return bytes_per_second_; }
  Duration round_trip_time() const { return round_trip_time_.value_or(kDefaultRoundTripTime); }
  MonotonicTime last_receive_time() const { return last_receive_time_; }

 private:
  static constexpr double kInitialBytesPerSecond = 64e6;
  static constexpr Duration kDefaultRoundTripTime = std::chrono::milliseconds(200);

  LinkSample SumSamples(size_t sample_count) const;
  bool IsSaturated(size_t sample_count) const;
  // True if the requests were answered so soon that their number, not the link, set the throughput.
  bool IsLatencyBound(const LinkSample& sample) const;
  double GetMinFastBytesPerSecond() const;
  void EvaluateSamples(MonotonicTime now);
  // Suspends the slow verdict until requests fill the link without raising the estimate.
  void UpdateProbe(double previous_rate, MonotonicTime now);

  uint64_t max_window_bytes_;
  double bytes_per_second_ = kInitialBytesPerSecond;
  std::atomic<bool> is_slow_ = false;
  std::optional<double> rate_limit_;
  std::optional<Duration> round_trip_time_;
  // Excludes the link's queue. Rises only over hundreds of requests, as after a change of server.
  Duration base_round_trip_time_ = kDefaultRoundTripTime;
  std::array<LinkSample, 5> samples_;  // The newest, which is incomplete, comes first.
  std::optional<MonotonicTime> saturation_time_;
  MonotonicTime last_receive_time_;
  MonotonicTime last_period_time_;
  size_t latency_bound_count_ = 0;    // Of samples on a slow link, since its last saturation.
  size_t remaining_probe_count_ = 0;  // Of samples, until the link can count as slow again.
  size_t expiry_count_ = 0;           // Since the link last delivered at a fast rate.
};

}  // namespace zenith
