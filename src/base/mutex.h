// A mutex and its lock, annotated for Clang's thread-safety analysis, which scripts/lint runs. Mark
// members with ABSL_GUARDED_BY and functions with ABSL_EXCLUSIVE_LOCKS_REQUIRED.
#pragma once

#include <absl/base/thread_annotations.h>

#include <mutex>

namespace zenith {

class ABSL_LOCKABLE Mutex : public std::mutex {
 public:
  // Tells the analysis what it cannot infer inside a lambda. Checks nothing.
  void AssumeHeld() const ABSL_ASSERT_EXCLUSIVE_LOCK() {}
};

// Works with std::condition_variable.
class ABSL_SCOPED_LOCKABLE MutexLock : public std::unique_lock<std::mutex> {
 public:
  explicit MutexLock(Mutex& mutex) ABSL_EXCLUSIVE_LOCK_FUNCTION(mutex) : unique_lock(mutex) {}
  MutexLock(const MutexLock&) = delete;
  MutexLock& operator=(const MutexLock&) = delete;
  ~MutexLock() ABSL_UNLOCK_FUNCTION() {}

  void lock() ABSL_EXCLUSIVE_LOCK_FUNCTION() { unique_lock::lock(); }
  void unlock() ABSL_UNLOCK_FUNCTION() { unique_lock::unlock(); }
};

}  // namespace zenith
