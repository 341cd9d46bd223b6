#pragma once

#include <atomic>
#include <cstdint>
#include <string>

#include "base/metrics.h"

namespace zenith {

// A count that belongs to one object and also adds to a metric of the process. Thread-safe.
class InstanceCounter {
 public:
  InstanceCounter(const std::string& metric_name, const std::string& help)
      : metric_(GetCounter(metric_name, help)) {}

  void Add(uint64_t amount = 1) {
    value_.fetch_add(amount, std::memory_order_relaxed);
    metric_.Increment(static_cast<double>(amount));
  }
  uint64_t value() const { return value_.load(std::memory_order_relaxed); }

 private:
  Counter& metric_;
  std::atomic<uint64_t> value_ = 0;
};

struct FetchCounters {
  InstanceCounter requests{"zenith_fetch_requests_total", "HTTP requests for objects."};
  InstanceCounter fetched_bytes{"zenith_fetch_bytes_total", "Verified bytes of objects received."};
  InstanceCounter failed_requests{"zenith_fetch_failed_requests_total",
                                  "Requests that failed, whether or not a retry succeeded."};
  InstanceCounter verification_failures{"zenith_fetch_verification_failures_total",
                                        "Responses that did not match their hash or size."};
  InstanceCounter hedged_requests{"zenith_fetch_hedged_requests_total",
                                  "Requests repeated because a source was stalled or slow."};
  InstanceCounter proxy_misses{"zenith_fetch_proxy_misses_total",
                               "Responses for which a Zenith proxy waited for its upstream."};
  InstanceCounter hinted_bytes{"zenith_fetch_hinted_bytes_total",
                               "Bytes of objects named in prefetch hints."};
};

}  // namespace zenith
