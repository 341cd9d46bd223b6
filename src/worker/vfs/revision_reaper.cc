#include "worker/vfs/revision_reaper.h"

namespace zenith {

void RevisionReaper::RecordUse(uint64_t revision_number) {
  const MutexLock lock(mutex_);
  if (revision_numbers_.size() <= kRetainedTreeCount) revision_numbers_.insert(revision_number);
}

void RevisionReaper::RecordDrop() {
  const MutexLock lock(mutex_);
  revision_numbers_.clear();
}

bool RevisionReaper::HasExcessTrees() const {
  const MutexLock lock(mutex_);
  return revision_numbers_.size() > kRetainedTreeCount;
}

}  // namespace zenith
