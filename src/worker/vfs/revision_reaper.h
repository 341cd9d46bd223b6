#pragma once

#include <sys/types.h>

#include <map>
#include <mutex>
#include <set>

#include "base/clock.h"
#include "worker/vfs/mount_context.h"

namespace zenith {

// Bounds the number of pinned trees that the kernel, and hence the inode table, keeps. The kernel
// does not forget a pinned tree when its last job ends. Thread-safe.
class RevisionReaper {
 public:
  // So many trees stay, used or not, so that their page cache serves the next job.
  static constexpr size_t kRetainedTreeCount = 16;

  // A tree is dropped no sooner than `min_idle_time` after its last use was recorded.
  RevisionReaper(MountContext* context, dev_t device_number, Duration min_idle_time);

  // For a lookup of the tree's root. Never blocks.
  void RecordUse(uint64_t revision_number);
  // Like RecordUse, for a job that is about to mount the tree. Waits for a running ReapTrees.
  void ReserveTree(uint64_t revision_number);

  bool HasExcessTrees() const;
  // Drops the least recently used trees that no visible process has mounted or has its working
  // directory in. Call through RevisionSwitcher::RunExclusively.
  void ReapTrees();

 private:
  std::vector<uint64_t> ListExcessTrees() const;

  MountContext& context_;
  const dev_t device_number_;
  const Duration min_idle_time_;
  std::mutex reap_mutex_;  // Never taken by a lookup, which ReapTrees may be waiting for.
  mutable std::mutex mutex_;
  std::map<uint64_t, MonotonicTime> use_times_by_number_;  // Guarded by mutex_.
};

}  // namespace zenith
