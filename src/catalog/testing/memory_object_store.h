#pragma once

#include <atomic>
#include <map>

#include "base/mutex.h"
#include "format/object_ref.h"

namespace zenith {

// Objects in memory, with counters. Thread-safe. Must outlive the functions that it returns.
class MemoryObjectStore {
 public:
  ObjectLoader GetLoader() {
    return [this](const ObjectRef& ref) -> StatusOr<std::string> {
      const MutexLock lock(mutex_);
      const auto found = objects_.find(ref.hash);
      if (found == objects_.end()) return NotFoundError("no object {}", ref.hash);
      loaded_bytes_ += ref.size;
      return found->second;
    };
  }

  ObjectWriter GetWriter() {
    return [this](const ObjectRef& ref, std::string bytes) {
      const MutexLock lock(mutex_);
      if (objects_.insert_or_assign(ref.hash, std::move(bytes)).second) stored_bytes_ += ref.size;
      return OkStatus();
    };
  }

  std::map<Hash, std::string> GetObjects() {
    const MutexLock lock(mutex_);
    return objects_;
  }
  uint64_t loaded_bytes() const { return loaded_bytes_; }
  uint64_t stored_bytes() const { return stored_bytes_; }

 private:
  Mutex mutex_;
  std::map<Hash, std::string> objects_ ABSL_GUARDED_BY(mutex_);
  std::atomic<uint64_t> loaded_bytes_ = 0;
  std::atomic<uint64_t> stored_bytes_ = 0;
};

}  // namespace zenith
