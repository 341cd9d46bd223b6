#pragma once

#include <functional>

#include "base/mutex.h"
#include "base/status.h"

namespace zenith {

// Answers /health, whose HTTP server starts before the mount is served and outlives that.
// Thread-safe.
class HealthEndpoint {
 public:
  // `check` may be empty. Waits for a running call of the previous one.
  void SetCheck(std::function<Status()> check);
  Status CheckHealth() const;

 private:
  mutable Mutex mutex_;
  std::function<Status()> check_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace zenith
