// The revision below which an origin abandons nothing, in state/confirmed.
#pragma once

#include <cstdint>
#include <string>

#include "base/mutex.h"
#include "replica/repository.h"

namespace zenith {

// Replicas cannot show that a revision is unconfirmed if the origin confirmed it without replicas,
// or if more disks are old than the fault assumption allows. Thread-safe.
class ConfirmedRevision {
 public:
  // If the file is corrupt or unreadable, the head of `repository` counts as confirmed.
  explicit ConfirmedRevision(const Repository& repository);

  uint64_t GetRevision() const;

  // Declares that `revision` is or may be confirmed. GetRevision includes it even after an error.
  Status RecordRevision(uint64_t revision);

 private:
  FileSystem& file_system_;
  const std::string path_;
  mutable Mutex mutex_;
  uint64_t revision_ ABSL_GUARDED_BY(mutex_) = 0;
  uint64_t stored_revision_ ABSL_GUARDED_BY(mutex_) = 0;
};

}  // namespace zenith
