#include "worker/vfs/inode_limit.h"

#include <algorithm>

#include "worker/vfs/tuning.h"

namespace zenith {

bool InodeLimit::IsDropDue(size_t inode_count, bool has_excess_trees, MonotonicTime now) {
  const MutexLock lock(mutex_);
  min_inode_count_ = std::min(min_inode_count_, inode_count);
  const bool is_over_limit = inode_count > max_inode_count_;
  if (now >= next_periodic_drop_time_) return is_over_limit || has_excess_trees;
  return is_over_limit && inode_count - min_inode_count_ > max_inode_count_ / 4;
}

void InodeLimit::RecordDrop(size_t inode_count, MonotonicTime now) {
  const MutexLock lock(mutex_);
  min_inode_count_ = inode_count;
  next_periodic_drop_time_ = now + vfs_tuning::kPeriodicDropInterval;
}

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
