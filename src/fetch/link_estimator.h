// The rate and the round trip of a link, as its receiver sees them.
#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "base/clock.h"

namespace zenith {

// A low throughput may mean few requests or TCP slow start. So any sample raises the estimate, but
// only a link that has been busy for longer than slow start lasts lowers it. Not thread-safe.
class LinkEstimator {
 public:
  explicit LinkEstimator(double initial_bytes_per_second)
      : bytes_per_second_(initial_bytes_per_second) {}

  // Records a period with requests in flight. `was_busy` means that a body was in progress.
  void RecordPeriod(Duration duration, bool was_busy, uint64_t received_bytes, MonotonicTime now);
  void RecordTimeToFirstByte(Duration duration);

  // How many requested bytes may be outstanding: enough to fill the link even if single connections
  // are slow, and few enough that each connection makes steady progress.
  uint64_t GetWindowBytes() const;

  // The limit for the receive rates of all connections together, which keeps the senders from
  // overflowing the link's queue. Unset unless the link is known to be the bottleneck.
  std::optional<double> GetRateLimit(MonotonicTime now) const;

  // True if finishing a pack takes longer than replacing its connection.
  bool IsSlow() const;

  // The throughput of the last moments with requests in flight.
  double GetRecentBytesPerSecond() const;

  double bytes_per_second() const { return bytes_per_second_; }
  Duration round_trip_time() const { return round_trip_time_.value_or(kDefaultRoundTripTime); }
  MonotonicTime last_receive_time() const { return last_receive_time_; }

 private:
  static constexpr Duration kDefaultRoundTripTime = std::chrono::milliseconds(200);

  struct Sample {
    Duration duration{0};
    Duration busy_duration{0};
    uint64_t received_bytes = 0;
  };

  double GetMeanRate(size_t sample_count) const;

  double bytes_per_second_;
  std::optional<Duration> round_trip_time_;
  std::array<Sample, 5> samples_;  // The newest, which is incomplete, comes first.
  size_t busy_sample_count_ = 0;   // In a row.
  bool is_rate_rising_ = false;
  std::optional<MonotonicTime> saturation_time_;
  MonotonicTime last_receive_time_;
};

}  // namespace zenith
