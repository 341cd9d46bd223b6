#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <string>
#include <vector>

#include "base/file_descriptor.h"
#include "worker/inode/inode_table.h"

namespace zenith {

struct HeldFile {
  NodeKey key;
  std::string path;  // Relative to the mount's root.
};

// The state of the child process of RunWithChildProcess, which request handlers share.
struct FileHolder {
  std::atomic<pid_t> pid = 0;  // 0 while no child exists.
  // Setting it ends the wait for the current child, which may itself be waiting for the network.
  std::atomic<bool> is_wait_cancelled = false;
};

// Returns a path from the mount's root to `file`, whose node is `node`.
std::string GetPathInMount(const CachedFile& file, const Node& node);

// Returns at most `max_count` files whose cached pages are worth keeping, the largest first.
std::vector<HeldFile> ListFilesToHold(const InodeTable& table, size_t max_count);

// Calls `function` while `files` under `mount_root` are open, so that DropUnusedInodes
// leaves their inodes and pages. Skips the files that it cannot open. A child process holds them,
// because a thread that waits for its own mount would keep a killed daemon from exiting.
Status RunWithFilesHeld(const FileDescriptor& mount_root, const std::vector<HeldFile>& files,
                        FileHolder& holder, absl::FunctionRef<Status()> function);

// Runs `prepare` in such a child process, which keeps `descriptors` open, and then calls `function`
// while the child exists. `prepare` may make only async-signal-safe calls, and runs until
// kHoldOpenTimeout or `holder.is_wait_cancelled`.
Status RunWithChildProcess(std::vector<int> descriptors, FileHolder& holder,
                           absl::FunctionRef<void()> prepare, absl::FunctionRef<Status()> function);

}  // namespace zenith
