#pragma once

#include <cstddef>

#include "base/clock.h"
#include "base/mutex.h"

namespace zenith {

// Decides when the kernel must drop its unused inodes to keep the inode table within
// `max_inode_count`. Inodes that are in use survive a drop, so drops are spaced by growth or time.
// Thread-safe.
class InodeLimit {
 public:
  explicit InodeLimit(size_t max_inode_count) : max_inode_count_(max_inode_count) {}

  // `has_excess_trees` asks for a drop below the limit.
  bool IsDropDue(size_t inode_count, bool has_excess_trees, MonotonicTime now);
  // Call after a drop or a failed attempt, with the inodes that the table still has.
  void RecordDrop(size_t inode_count, MonotonicTime now);

 private:
  const size_t max_inode_count_;
  Mutex mutex_;
  // Since the last drop. It falls while the drop's FORGET requests arrive.
  size_t min_inode_count_ ABSL_GUARDED_BY(mutex_) = 0;
  MonotonicTime next_periodic_drop_time_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace zenith
