// Finds the objects that take a large share of a proxy's bandwidth.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>

#include "base/clock.h"
#include "base/hash.h"

namespace zenith {

// Counts bytes per second in a fixed table. Objects that share a slot add up, and a race may lose a
// few counts; either only spreads an object a little early or late. Thread-safe and lock-free.
class HotObjectDetector {
 public:
  explicit HotObjectDetector(uint64_t bytes_per_second) : bytes_per_second_(bytes_per_second) {}

  // Records a request, and returns whether its object passed the limit in this second or the last.
  bool RecordRequest(const Hash& hash, uint64_t size, MonotonicTime now) {
    Slot& slot = slots_[hash.GetPrefix() % slots_.size()];
    const int64_t second = std::chrono::floor<std::chrono::seconds>(now.time_since_epoch()).count();
    if (const int64_t last_second = slot.second.exchange(second); last_second != second) {
      slot.was_hot = slot.bytes.exchange(0) > bytes_per_second_ && last_second + 1 == second;
    }
    return (slot.bytes += size) > bytes_per_second_ || slot.was_hot;
  }

 private:
  struct Slot {
    std::atomic<int64_t> second{0};
    std::atomic<uint64_t> bytes{0};
    std::atomic<bool> was_hot{false};
  };

  const uint64_t bytes_per_second_;
  std::array<Slot, 16384> slots_;
};

}  // namespace zenith
