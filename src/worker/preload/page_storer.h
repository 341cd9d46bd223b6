#pragma once

#include <absl/container/flat_hash_set.h>

#include "worker/inode/inode_table.h"
#include "worker/prefetch/preload_target.h"
#include "worker/preload/page_tracker.h"
#include "worker/preload/task_scheduler.h"

namespace zenith {

// The mount daemon's side of page-cache stores. Thread-safe; no method blocks.
//
// A store names its file by node ID, so the node is retained until the store has ended. If the
// daemon dies first, it stays retained, so that a late store cannot reach another file. A store
// would wait for pages that a READ has locked, so a READ cancels the pieces that it overlaps.
class PageStorer {
 public:
  PageStorer(InodeTable& table, TaskScheduler& scheduler) : table_(table), scheduler_(scheduler) {}

  // See PreloadTarget.
  std::vector<PageRange> ClaimPages(const PrefetchStep& step, uint64_t offset, uint64_t end_offset);
  void ReleaseClaim(const PageRange& range);

  // Stores results of CutIntoPieces and ends their claims. Each task holds a copy of `completion`.
  void StorePieces(std::vector<PageRange> pieces, BlockBytesMap blocks,
                   const std::shared_ptr<void>& completion, bool is_urgent);

  // Call for each READ whose reply enters the page cache.
  void ObserveRead(const PageTracker::Range& range);

 private:
  struct Task {
    std::shared_ptr<const BlockBytesMap> blocks;
    std::shared_ptr<void> completion;
    std::vector<PageRange> pieces;
    std::vector<uint64_t> node_ids;  // Retained. 0 for a piece that is skipped.
    PreloadSlot* slot = nullptr;
    size_t encoded_size = 0;  // 0 unless the task fitted into `slot`.
  };

  bool BeginTask(Task& task, PreloadSlot& slot);
  void EndTask(Task& task);
  // Returns 0 if the kernel does not hold the inode.
  NodeId RetainFile(const NodeKey& key);

  InodeTable& table_;
  TaskScheduler& scheduler_;
  Mutex mutex_;
  PageTracker tracker_ ABSL_GUARDED_BY(mutex_);
  absl::flat_hash_set<const Task*> running_tasks_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace zenith
