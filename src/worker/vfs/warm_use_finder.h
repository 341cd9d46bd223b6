#pragma once

#include "base/mutex.h"
#include "worker/vfs/mount_context.h"
#include "worker/vfs/use_watches.h"

namespace zenith {

// Adds to the JobLedger the uses that send no READ: of pages that were preloaded, and of pages that
// an earlier job has left in the page cache. It works in rounds. Thread-safe, and the methods
// block.
class WarmUseFinder {
 public:
  explicit WarmUseFinder(MountContext* context) : context_(*context) {}

  // Records the uses, and removes all watches. Returns the files to watch next.
  std::vector<HeldFile> EndRound();
  // See UseWatches::AddWatches.
  Status BeginRound(const StatusOr<FileDescriptor>& mount_root, std::vector<HeldFile> files,
                    FileHolder& holder);

 private:
  MountContext& context_;
  Mutex mutex_;
  UseWatches watches_ ABSL_GUARDED_BY(mutex_);
  // Of the previous round, by usage key. A new daemon has none, and so takes every cached file for
  // used. That covers the uses which its predecessor had not reported.
  absl::flat_hash_map<std::string, uint64_t> page_counts_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace zenith
