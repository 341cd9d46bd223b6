#pragma once

#include <string>

#include "base/file_system.h"

namespace zenith {

// The right to write to a cache directory. Not thread-safe.
class DiskCacheLock {
 public:
  DiskCacheLock(FileSystem& file_system, std::string directory, bool is_shared)
      : file_system_(file_system), directory_(std::move(directory)), is_shared_(is_shared) {}

  // Creates the directory and locks it, unless the lock is held and its file has not been removed.
  // Returns kFailedPrecondition if another process holds the lock for `timeout`.
  Status AcquireLock(Duration timeout);

  std::string GetPath() const { return directory_ + "/cache.lock"; }
  int descriptor() const { return file_.get(); }

 private:
  bool IsHeld() const;

  FileSystem& file_system_;
  const std::string directory_;
  const bool is_shared_;
  FileDescriptor file_;
};

}  // namespace zenith
