// How many bytes may be in flight from one upstream.
#pragma once

#include <cstdint>

#include "base/clock.h"
#include "base/text.h"

namespace zenith {

enum class MissPriority { kDemand, kHint };

// Grows until a queue forms on the path, and stays between 1.5 and 3 bandwidth-delay products. Less
// leaves the link idle between requests. More gains no throughput, but delays demand behind hints
// and spreads the traffic over connections whose congestion windows then stay small. Demand may use
// twice the window. Not thread-safe.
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
  };

  bool HasCapacity(MissPriority priority) const;

  Fetch RecordStart(uint64_t expected_size, MonotonicTime now);

  // Call for a successful fetch, before RecordFinish.
  void RecordDelivery(const Fetch& fetch, uint64_t size, Duration time_to_first_byte,
                      MonotonicTime now);

  void RecordFinish(const Fetch& fetch);

  bool IsIdle() const { return fetch_count_ == 0; }
  uint64_t window_bytes() const { return window_bytes_; }

 private:
  uint64_t window_bytes_ = kInitialBytes;
  uint64_t reserved_bytes_ = 0;
  int fetch_count_ = 0;
  uint64_t delivered_bytes_ = 0;
  Duration round_trip_time_{0};  // The shortest recent time to a first byte.
  MonotonicTime round_trip_expiry_;
};

}  // namespace zenith
