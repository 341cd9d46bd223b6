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
  // A drop also costs the page cache of files that are not open, so it should be rare.
  static constexpr size_t kRetainedTreeCount = 32;

  // For a lookup of the tree's root. Never blocks.
  void RecordUse(uint64_t revision_number);
  // Call just before the kernel drops its unused inodes.
  void RecordDrop();

  // Returns true if the kernel has looked up more than kRetainedTreeCount trees since the last
  // drop.
  bool HasExcessTrees() const;

 private:
  mutable Mutex mutex_;
  std::set<uint64_t> revision_numbers_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace zenith
