// Mutexes and their locks, annotated for Clang's thread-safety analysis. scripts/lint runs the
// analysis, and refuses the standard library's mutexes in any other file. Mark members with
// ABSL_GUARDED_BY and functions with ABSL_EXCLUSIVE_LOCKS_REQUIRED.
#pragma once

#include <absl/base/thread_annotations.h>

#include <mutex>
#include <shared_mutex>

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
  // The analysis assumes success, so the caller must check owns_lock() first.
  MutexLock(Mutex& mutex, std::try_to_lock_t tag) ABSL_EXCLUSIVE_LOCK_FUNCTION(mutex)
      : unique_lock(mutex, tag) {}
  MutexLock(const MutexLock&) = delete;
  MutexLock& operator=(const MutexLock&) = delete;
  ~MutexLock() ABSL_UNLOCK_FUNCTION() {}

  void lock() ABSL_EXCLUSIVE_LOCK_FUNCTION() { unique_lock::lock(); }
  void unlock() ABSL_UNLOCK_FUNCTION() { unique_lock::unlock(); }
};

class ABSL_LOCKABLE SharedMutex : public std::shared_mutex {};

class ABSL_SCOPED_LOCKABLE WriterLock {
 public:
  explicit WriterLock(SharedMutex& mutex) ABSL_EXCLUSIVE_LOCK_FUNCTION(mutex) : lock_(mutex) {}
  ~WriterLock() ABSL_UNLOCK_FUNCTION() {}

 private:
  std::lock_guard<std::shared_mutex> lock_;
};

class ABSL_SCOPED_LOCKABLE ReaderLock {
 public:
  explicit ReaderLock(SharedMutex& mutex) ABSL_SHARED_LOCK_FUNCTION(mutex) : lock_(mutex) {}
  ~ReaderLock() ABSL_UNLOCK_FUNCTION() {}

 private:
  std::shared_lock<std::shared_mutex> lock_;
};

}  // namespace zenith
