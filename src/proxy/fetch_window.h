// Decides when the next fetch from one upstream may start.
#pragma once

#include <cstdint>

#include "base/clock.h"
#include "base/text.h"

namespace zenith {

enum class MissPriority { kDemand, kHint };

// Holds the queue on the path near a quarter of a round trip. A longer one gains no throughput,
// delays demand behind hints, and loses packets, which costs a pack up to 15 round trips. For the
// same reasons, fetches are paced: a window's worth starts over a round trip, not at once. Demand
// may exceed both the window and the pacing rate. See journal/cold-start.md. Not thread-safe.
class FetchWindow {
 public:
  static constexpr uint64_t kTypicalObjectBytes = 2 * kMiB;
  static constexpr uint64_t kMinBytes = 4 * kTypicalObjectBytes;
  static constexpr uint64_t kInitialBytes = 8 * kTypicalObjectBytes;
  static constexpr uint64_t kMaxBytes = 192 * kTypicalObjectBytes;
  static constexpr int kMaxFetches = 256;

  struct Fetch {
    uint64_t reserved_bytes = 0;
    uint64_t delivered_bytes_at_start = 0;
    MonotonicTime start_time;
    Duration wait_time{0};  // In the queue. The window grows only under a backlog.
  };

  // `connection_count` connections are open and have left TCP slow start.
  explicit FetchWindow(int connection_count) : connection_count_(connection_count) {}

  // For a fetch that has been queued since `queue_time`. MonotonicTime::max() means that another
  // fetch must finish first.
  MonotonicTime GetEarliestStartTime(MissPriority priority, MonotonicTime queue_time,
                                     uint64_t expected_size = kTypicalObjectBytes) const;

  Fetch RecordStart(uint64_t expected_size, MonotonicTime queue_time, MonotonicTime now);

  // Call for a successful fetch, before RecordFinish.
  void RecordDelivery(const Fetch& fetch, uint64_t size, Duration time_to_first_byte,
                      MonotonicTime now);

  void RecordFinish(const Fetch& fetch);

  uint64_t window_bytes() const { return window_bytes_; }

 private:
  uint64_t window_bytes_ = kInitialBytes;
  uint64_t reserved_bytes_ = 0;
  int fetch_count_ = 0;
  int connection_count_;  // Rises with `fetch_count_`.
  uint64_t delivered_bytes_ = 0;
  Duration round_trip_time_{0};  // The shortest recent time to a first byte.
  MonotonicTime round_trip_expiry_;
  MonotonicTime next_paced_start_time_;
};

}  // namespace zenith
