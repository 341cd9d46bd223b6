#pragma once

#include <cstdint>
#include <set>

#include "base/mutex.h"

namespace zenith {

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
