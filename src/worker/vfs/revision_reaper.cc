#include "worker/vfs/revision_reaper.h"

namespace zenith {

void RevisionReaper::RecordUse(uint64_t revision_number) {
  const std::lock_guard lock(mutex_);
  if (revision_numbers_.size() <= kRetainedTreeCount) revision_numbers_.insert(revision_number);
}

void RevisionReaper::RecordDrop() {
  const std::lock_guard lock(mutex_);
  revision_numbers_.clear();
}

bool RevisionReaper::HasExcessTrees() const {
  const std::lock_guard lock(mutex_);
  return revision_numbers_.size() > kRetainedTreeCount;
}

}  // namespace zenith
