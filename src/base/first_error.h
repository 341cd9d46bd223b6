#pragma once

#include "base/mutex.h"
#include "base/status.h"

namespace zenith {

// Keeps the first error that any of several threads reports. Thread-safe.
class FirstError {
 public:
  void Update(const Status& status) {
    const MutexLock lock(mutex_);
    status_.Update(status);
  }

  Status GetStatus() const {
    const MutexLock lock(mutex_);
    return status_;
  }

 private:
  mutable Mutex mutex_;
  Status status_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace zenith
