// Turns the reads of a job into an access profile.
#pragma once

#include <mutex>
#include <string_view>

#include "format/path.h"
#include "format/profile.h"

namespace zenith {

// Paths start at the root and have no leading slash. Thread-safe.
class ProfileRecorder {
 public:
  void RecordRead(std::string_view path, uint64_t file_size, uint64_t offset, uint64_t length);

  // Returns the deepest directory that holds every file read.
  TreePath GetCommonDirectory() const;

  // Returns the reads in order, with paths relative to `release`.
  Profile BuildProfile(const TreePath& release) const;

 private:
  mutable std::mutex mutex_;
  Profile ranges_;  // Guarded by mutex_.
};

}  // namespace zenith
