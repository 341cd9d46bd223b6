// How much a worker that needs grants may request from a site's proxies at once.
#pragma once

#include "base/clock.h"
#include "http/claim_protocol.h"

namespace zenith {

// Concurrent responses on a saturated link lose packets, and so do the claims and new mounts that
// share it. So the window shrinks while workers report slow responses. It is kept for the whole
// site, because the grants pass between workers that have no measurement of their own.
// No I/O; not thread-safe.
class GrantWindow {
 public:
  // Call for each claim.
  void RecordClaim(std::optional<Duration> response_time, MonotonicTime now);

  uint64_t window_bytes() const { return window_bytes_; }
  // A moving average of the reports.
  Duration response_time() const { return response_time_; }

 private:
  uint64_t window_bytes_ = kMaxGrantWindowBytes;
  Duration response_time_{0};
  MonotonicTime report_time_;
};

}  // namespace zenith
