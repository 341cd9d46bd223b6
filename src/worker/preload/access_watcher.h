// Learns from inotify which preloaded files and listings jobs use. The job does not wait for that,
// unlike for a checkpoint (journal/watched-reads.md).
#pragma once

#include <absl/container/btree_set.h>

#include <condition_variable>
#include <thread>

#include "base/clock.h"
#include "base/file_descriptor.h"
#include "base/recent_map.h"
#include "worker/content/memory_budget.h"
#include "worker/inode/inode_table.h"
#include "worker/prefetch/preload_target.h"

namespace zenith {

// A user has a limited number of inotify instances and watches, so the instance exists only while
// jobs start. A lost event costs lookahead and a step of a trace. Thread-safe; no method blocks.
class AccessWatcher {
 public:
  using Instance = std::shared_ptr<const FileDescriptor>;
  struct Directory {
    PrefetchDirectoryPtr directory;
    MountedTree tree;
    std::shared_ptr<const WatchRequest::Callback> on_accesses;  // Runs on this object's thread.
    bool includes_opens = false;  // Another watch of the directory may have requested them.
  };

  explicit AccessWatcher(const InodeTable& table);
  ~AccessWatcher();

  // Returns null while the user's limits allow no watches.
  Instance GetInstance();
  // `watch_id` is the result of inotify_add_watch for `directory`, or else its negated errno.
  void AddItems(const Instance& instance, int watch_id, Directory directory,
                std::span<const WatchRequest::Item> items);

 private:
  // With the overhead of the maps; for a watch, with the kernel's memory.
  static constexpr uint64_t kBytesPerItem = 192;
  static constexpr uint64_t kBytesPerWatch = 512;

  struct Item {
    std::shared_ptr<const Directory> directory;
    BlockKeys proven_blocks;
    uint64_t file_size = 0;
    uint32_t trace_unit = 0;
    bool is_reported = false;
  };
  // Consecutive events of one directory.
  struct Notification {
    std::shared_ptr<const Directory> directory;
    std::vector<HiddenAccess> accesses;
    std::vector<uint64_t> proven_blocks;
  };

  void RunWatcher();
  // Returns null once the watcher stops.
  Instance WaitForInstance();
  std::vector<Notification> MatchEvents(std::string_view events);

  const InodeTable& table_;
  const FileDescriptor stop_event_;
  Mutex mutex_;
  std::condition_variable state_changed_;
  bool is_stopping_ ABSL_GUARDED_BY(mutex_) = false;
  Instance instance_ ABSL_GUARDED_BY(mutex_);
  MonotonicTime last_use_time_ ABSL_GUARDED_BY(mutex_);
  MonotonicTime retry_time_ ABSL_GUARDED_BY(mutex_);
  absl::btree_set<int> watch_ids_ ABSL_GUARDED_BY(mutex_);  // The kernel counts them up.
  // By a hash of the watch ID and the name.
  RecentMap<size_t, Item> items_ ABSL_GUARDED_BY(mutex_){GetShareBytes(kWatchMemory) /
                                                         kBytesPerItem};
  std::thread thread_;
};

}  // namespace zenith
