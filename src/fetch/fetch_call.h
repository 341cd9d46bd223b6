// How urgent a fetch is, and the means to change that later.
#pragma once

namespace zenith {

enum class FetchPriority {
  kDemand,  // A reader waits.
  kSpeculative,
  kBackground,  // Uses only capacity that would be idle.
};

struct FetchPolicy {
  // NOLINTNEXTLINE(google-explicit-constructor): callers state only a priority.
  FetchPolicy(FetchPriority priority = FetchPriority::kDemand) : priority(priority) {}

  FetchPriority priority;
};

// One caller's interest in a fetch. Dropping the handle changes nothing, and neither method has an
// effect once the callback has run. Thread-safe. Neither method blocks or runs the callback.
class FetchCall {
 public:
  virtual ~FetchCall() = default;

  // Raises the priority of the call to that of `policy`. Never lowers it.
  virtual void Promote(FetchPolicy policy) = 0;

  // Makes the callback run soon, with kCancelled unless the result is ready. The transfer ends if
  // no other call waits for it.
  virtual void Cancel() = 0;
};

}  // namespace zenith
