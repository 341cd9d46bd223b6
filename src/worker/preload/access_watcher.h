// Learns from inotify which preloaded files and listings jobs use. The job does not wait for that,
// unlike for a checkpoint (journal/watched-reads.md).
#pragma once

#include <condition_variable>
#include <thread>

#include "base/clock.h"
#include "base/file_descriptor.h"
#include "worker/inode/inode_table.h"
#include "worker/preload/watch_table.h"

namespace zenith {

// A user has a limited number of inotify instances and watches, so the instance exists only while
// jobs start. A lost event costs lookahead and a step of a trace. Thread-safe; no method blocks.
class AccessWatcher {
 public:
  using Instance = std::shared_ptr<const FileDescriptor>;
  using Directory = WatchTable::Directory;

  explicit AccessWatcher(const InodeTable& table);
  ~AccessWatcher();

  // Returns null while the user's limits allow no watches.
  Instance GetInstance();
  // `watch_id` is the result of inotify_add_watch for `directory`, or else its negated errno.
  void AddItems(const Instance& instance, int watch_id, Directory directory,
                std::span<const WatchRequest::Item> items);

 private:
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
  WatchTable watches_ ABSL_GUARDED_BY(mutex_);
  std::thread thread_;
};

}  // namespace zenith
