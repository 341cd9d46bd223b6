// How urgent a fetch is, and the means to change that later.
#pragma once

#include <algorithm>
#include <optional>

#include "base/clock.h"

namespace zenith {

enum class FetchPriority {
  kDemand,  // A reader waits.
  kSpeculative,
  kBackground,  // Uses only capacity that would be idle.
};

struct FetchPolicy {
  // NOLINTNEXTLINE(google-explicit-constructor): most callers state only a priority.
  FetchPolicy(FetchPriority priority = FetchPriority::kDemand,
              std::optional<Duration> timeout = std::nullopt)
      : priority(priority), timeout(timeout) {}

  // Keeps the higher of the two priorities and the longer of the two timeouts.
  void Merge(const FetchPolicy& other) {
    priority = std::min(priority, other.priority);
    timeout = std::max(timeout, other.timeout);
  }

  bool operator==(const FetchPolicy&) const = default;

  FetchPriority priority;
  // How long the call waits while no source makes progress. Unset: FetcherOptions::timeout.
  std::optional<Duration> timeout;
};

// One caller's interest in a fetch. Dropping the handle changes nothing, and neither method has an
// effect once the callback has run. Thread-safe. Neither method blocks or runs the callback.
class FetchCall {
 public:
  virtual ~FetchCall() = default;

  // Merges `policy` into that of the call.
  virtual void Promote(FetchPolicy policy) = 0;

  // Makes the callback run soon, with kCancelled unless the result is ready. The transfer ends if
  // no other call waits for it.
  virtual void Cancel() = 0;
};

}  // namespace zenith
