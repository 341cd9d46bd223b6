#pragma once

#include <vector>

#include "worker/vfs/page_cache_hold.h"

namespace zenith {

// One-shot inotify watches, which tell whether a file was opened or read although the page cache
// answered. Each keeps an inode in the kernel. Not thread-safe, and the methods block.
class UseWatches {
 public:
  // Watches the first of `files` below `mount_root`, up to a quarter of the user's limit. Call
  // RemoveWatches first. See RunWithFilesHeld for `holder`. Returns the number of watches.
  StatusOr<size_t> AddWatches(const StatusOr<FileDescriptor>& mount_root,
                              std::vector<HeldFile> files, FileHolder& holder);
  // Returns the files that were used.
  std::vector<HeldFile> RemoveWatches();

  bool is_active() const { return watcher_.is_valid(); }

 private:
  FileDescriptor watcher_;
  std::vector<std::pair<int, HeldFile>> watches_;  // With their IDs.
};

}  // namespace zenith
