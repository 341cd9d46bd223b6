// Writes a state file of the proxy, so that no thread that serves or follows servers waits for it.
#pragma once

#include <condition_variable>
#include <functional>
#include <string>
#include <thread>

#include "base/clock.h"
#include "base/log_throttle.h"
#include "base/mutex.h"
#include "base/status.h"

namespace zenith {

// Holds one pending write: a newer one replaces it. A write that fails is logged, and repeated
// until it succeeds or is replaced. Thread-safe.
class BackgroundWriter {
 public:
  // `description` names the content in warnings.
  explicit BackgroundWriter(std::string description) : description_(std::move(description)) {}

  // Never blocks. `write` may run until the destructor has returned, which tries it once more.
  void SubmitWrite(std::function<Status()> write);
  // Returns false if the last submitted write has not succeeded within `timeout`.
  bool WaitUntilWritten(Duration timeout);

 private:
  void RunWrites(const std::stop_token& stop_token);

  const std::string description_;
  LogThrottle log_throttle_;
  Mutex mutex_;
  std::condition_variable_any state_changed_;
  std::function<Status()> pending_write_ ABSL_GUARDED_BY(mutex_);  // Set until it has succeeded.
  uint64_t submitted_count_ ABSL_GUARDED_BY(mutex_) = 0;
  std::jthread thread_{[this](const std::stop_token& stop_token) { RunWrites(stop_token); }};
};

}  // namespace zenith
