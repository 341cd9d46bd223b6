#pragma once

#include <mutex>

#include "base/status.h"

namespace zenith {

// Keeps the first error that any of several threads reports. Thread-safe.
class FirstError {
 public:
  void Update(const Status& status) {
    const std::lock_guard lock(mutex_);
    status_.Update(status);
  }

  Status GetStatus() const {
    const std::lock_guard lock(mutex_);
    return status_;
  }

 private:
  mutable std::mutex mutex_;
  Status status_;  // Guarded by mutex_.
};

}  // namespace zenith
