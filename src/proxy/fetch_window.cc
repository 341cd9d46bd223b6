#include "proxy/fetch_window.h"

#include <algorithm>

#include "proxy/tuning.h"

namespace zenith {
namespace {

using namespace proxy_tuning;

constexpr uint64_t kMinDemandBytes = 32 * FetchWindow::kTypicalObjectBytes;
// An object of this size takes one round trip on a new connection too, and hardly loads the link.
// See journal/tiny-objects.md.
constexpr uint64_t kInitialCongestionWindowBytes = 12 * kKiB;

}  // namespace

MonotonicTime FetchWindow::GetEarliestStartTime(MissPriority priority, MonotonicTime queue_time,
                                                uint64_t expected_size) const {
  if (priority == MissPriority::kHint) {
    if (reserved_bytes_ >= window_bytes_ || fetch_count_ >= kMaxFetches * 3 / 4)
      return MonotonicTime::max();
    const MonotonicTime paced_time = next_paced_start_time_ - kMinQueueDelay;
    if (fetch_count_ + kDemandConnectionCount < connection_count_ ||
        expected_size <= kInitialCongestionWindowBytes) {
      return paced_time;
    }
    return std::max(paced_time, queue_time + kMaxHintWaitRoundTrips * round_trip_time_);
  }
  if (reserved_bytes_ >= std::max(2 * window_bytes_, kMinDemandBytes) ||
      fetch_count_ >= kMaxFetches) {
    return MonotonicTime::max();
  }
  const MonotonicTime paced_time = next_paced_start_time_ - kMinQueueDelay - round_trip_time_ / 2;
  if (fetch_count_ < connection_count_ && reserved_bytes_ < window_bytes_ * 3 / 2)
    return paced_time;
  return std::max(paced_time, queue_time + kMaxDemandWaitRoundTrips * round_trip_time_);
}

FetchWindow::Fetch FetchWindow::RecordStart(uint64_t expected_size, MonotonicTime queue_time,
                                            MonotonicTime now) {
  const uint64_t size = std::min(expected_size, kMinBytes);
  const uint64_t min_bytes =
      size <= kInitialCongestionWindowBytes ? kMinReservedBytes / 4 : kMinReservedBytes;
  const Fetch fetch{std::max(size, min_bytes), delivered_bytes_, now, now - queue_time};
  const double window_share = static_cast<double>(size) / static_cast<double>(window_bytes_);
  next_paced_start_time_ =
      std::max(next_paced_start_time_, now) +
      std::chrono::duration_cast<Duration>(window_share * kPacingRoundTrips * round_trip_time_);
  reserved_bytes_ += fetch.reserved_bytes;
  connection_count_ = std::max(connection_count_, ++fetch_count_);
  return fetch;
}

void FetchWindow::RecordDelivery(const Fetch& fetch, uint64_t size, Duration time_to_first_byte,
                                 MonotonicTime now) {
  delivered_bytes_ += size;
  if (time_to_first_byte < round_trip_time_ || now > round_trip_expiry_) {
    round_trip_time_ = time_to_first_byte;
    round_trip_expiry_ = now + kRoundTripLifetime;
  }
  // An overestimated round trip, such as that of a paused upstream, must not delay later fetches.
  next_paced_start_time_ = std::min(next_paced_start_time_, now + round_trip_time_);
  const double bytes_per_round_trip =
      static_cast<double>(delivered_bytes_ - fetch.delivered_bytes_at_start) *
      ToSeconds(round_trip_time_) / ToSeconds(std::max(now - fetch.start_time, Duration(1)));
  // `queue_delay` decides whether the window grows or shrinks, since a low rate alone may also mean
  // few requests or new connections.
  const Duration queue_delay = time_to_first_byte - round_trip_time_ - kMinQueueDelay;
  const double gain = static_cast<double>(window_bytes_) / std::max(bytes_per_round_trip, 1.0);
  if (queue_delay < round_trip_time_ / 8 && gain < kMaxGain && fetch.wait_time > round_trip_time_) {
    window_bytes_ = std::min(window_bytes_ + size / 4, kMaxBytes);
  } else if (queue_delay > round_trip_time_ / 3 && gain > kMinGain) {
    window_bytes_ = std::max(window_bytes_ - std::min(size / 2, window_bytes_), kMinBytes);
  }
}

void FetchWindow::RecordFinish(const Fetch& fetch) {
  reserved_bytes_ -= fetch.reserved_bytes;
  --fetch_count_;
}

}  // namespace zenith
