// The two rules that make the kernel drop its unused inodes.
#pragma once

#include <cstddef>
#include <cstdint>
#include <set>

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
  // True if jobs add inodes faster than a drop that is due or running removes them. Lookups that
  // need a new inode then wait for the end of that drop, each for at most kMaxDropWaitTime.
  bool IsFarOverLimit(size_t inode_count) const { return inode_count > max_inode_count_ / 2 * 3; }
  // Call after a drop or a failed attempt, with the inodes that the table still has.
  void RecordDrop(size_t inode_count, MonotonicTime now);

 private:
  const size_t max_inode_count_;
  Mutex mutex_;
  // Since the last drop. It falls while the drop's FORGET requests arrive.
  size_t min_inode_count_ ABSL_GUARDED_BY(mutex_) = 0;
  MonotonicTime next_periodic_drop_time_ ABSL_GUARDED_BY(mutex_);
};

// Decides when the kernel has to drop the pinned trees that no job uses any more, which by itself
// it does only when memory is short. Thread-safe.
//
// Only the kernel knows which trees are in use, because a job may be in a PID namespace that the
// mount daemon cannot see. So trees are dropped with DropUnusedInodes, and never invalidated.
class RevisionReaper {
 public:
  // A drop also costs the cached names of the other trees, so it should be rare.
  static constexpr size_t kRetainedTreeCount = 32;

  // Each `adopted_number` is that of the currently adopted revision.
  explicit RevisionReaper(uint64_t adopted_number) : last_drop_number_(adopted_number) {}

  // For a lookup of the tree's root. Never blocks.
  void RecordUse(uint64_t revision_number);
  // Call just before the kernel drops its unused inodes.
  void RecordDrop(uint64_t adopted_number);

  // Returns true if the kernel has looked up more than kRetainedTreeCount trees since the last
  // drop, and kRetainedTreeCount revisions were published meanwhile. The second condition keeps a
  // user from causing drops.
  bool HasExcessTrees(uint64_t adopted_number) const;

 private:
  mutable Mutex mutex_;
  uint64_t last_drop_number_ ABSL_GUARDED_BY(mutex_);
  std::set<uint64_t> revision_numbers_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace zenith
