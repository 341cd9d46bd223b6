#include "proxy/fetch_window.h"

#include <algorithm>

namespace zenith {
namespace {

// The window's bounds, in bandwidth-delay products. A pack takes 1.6 round trips on an idle path.
constexpr double kMaxGain = 3;
constexpr double kMinGain = 1.5;
// Even a tiny object takes a connection.
constexpr uint64_t kMinReservedBytes = 512 * kKiB;
constexpr uint64_t kMinDemandBytes = 32 * FetchWindow::kTypicalObjectBytes;
constexpr std::chrono::minutes kRoundTripLifetime{10};
// Shorter delays are noise of the two hosts rather than a queue on the path.
constexpr std::chrono::milliseconds kMinQueueDelay{5};

}  // namespace

bool FetchWindow::HasCapacity(MissPriority priority) const {
  if (priority == MissPriority::kHint) {
    return reserved_bytes_ < window_bytes_ && fetch_count_ < kMaxFetches * 3 / 4;
  }
  return reserved_bytes_ < std::max(2 * window_bytes_, kMinDemandBytes) &&
         fetch_count_ < kMaxFetches;
}

FetchWindow::Fetch FetchWindow::RecordStart(uint64_t expected_size, MonotonicTime now) {
  const Fetch fetch{std::clamp(expected_size, kMinReservedBytes, kMinBytes), delivered_bytes_, now};
  reserved_bytes_ += fetch.reserved_bytes;
  ++fetch_count_;
  return fetch;
}

void FetchWindow::RecordDelivery(const Fetch& fetch, uint64_t size, Duration time_to_first_byte,
                                 MonotonicTime now) {
  delivered_bytes_ += size;
  if (time_to_first_byte < round_trip_time_ || now > round_trip_expiry_) {
    round_trip_time_ = time_to_first_byte;
    round_trip_expiry_ = now + kRoundTripLifetime;
  }
  const double bytes_per_round_trip =
      static_cast<double>(delivered_bytes_ - fetch.delivered_bytes_at_start) *
      ToSeconds(round_trip_time_) / ToSeconds(std::max(now - fetch.start_time, Duration(1)));
  // A low rate alone may mean few requests or new connections, so the queue decides the direction.
  const Duration queue_delay = time_to_first_byte - round_trip_time_ - kMinQueueDelay;
  const double gain = static_cast<double>(window_bytes_) / std::max(bytes_per_round_trip, 1.0);
  if (queue_delay < round_trip_time_ / 8 && gain < kMaxGain) {
    window_bytes_ = std::min(window_bytes_ + size, kMaxBytes);
  } else if (queue_delay > round_trip_time_ / 2 && gain > kMinGain) {
    window_bytes_ = std::max(window_bytes_ - std::min(size / 2, window_bytes_), kMinBytes);
  }
}

void FetchWindow::RecordFinish(const Fetch& fetch) {
  reserved_bytes_ -= fetch.reserved_bytes;
  --fetch_count_;
}

}  // namespace zenith
