#include "worker/vfs/revision_reaper.h"

namespace zenith {

void RevisionReaper::RecordUse(uint64_t revision_number) {
  const MutexLock lock(mutex_);
  if (revision_numbers_.size() <= kRetainedTreeCount) revision_numbers_.insert(revision_number);
}

void RevisionReaper::RecordDrop(uint64_t adopted_number) {
  const MutexLock lock(mutex_);
  revision_numbers_.clear();
  last_drop_number_ = adopted_number;
}

bool RevisionReaper::HasExcessTrees(uint64_t adopted_number) const {
  const MutexLock lock(mutex_);
  return revision_numbers_.size() > kRetainedTreeCount &&
         adopted_number >= last_drop_number_ + kRetainedTreeCount;
}

}  // namespace zenith
