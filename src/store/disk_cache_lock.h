#pragma once

#include <string>

#include "base/file_system.h"

namespace zenith {

// The right to write to a cache directory. Not thread-safe.
class DiskCacheLock {
 public:
  DiskCacheLock(FileSystem& file_system, std::string directory, bool is_shared, uint64_t max_bytes)
      : file_system_(file_system),
        directory_(std::move(directory)),
        is_shared_(is_shared),
        max_bytes_(max_bytes) {}

  // Creates the directory and locks it, unless the lock is held and its file has not been removed.
  // Returns kFailedPrecondition if another process holds the lock for `timeout`.
  Status AcquireLock(Duration timeout);

  // Returns the largest `max_bytes` among the holders of the lock.
  uint64_t FindLargestLimit() const;

  std::string GetPath() const { return directory_ + "/cache.lock"; }
  int descriptor() const { return file_.get(); }

 private:
  bool IsHeld() const;

  FileSystem& file_system_;
  const std::string directory_;
  const bool is_shared_;
  const uint64_t max_bytes_;
  FileDescriptor file_;
};

}  // namespace zenith
