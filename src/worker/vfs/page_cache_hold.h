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

// Returns a path from the mount's root to `file`, whose node is `node`.
std::string GetPathInMount(const CachedFile& file, const Node& node);

// Returns at most `max_count` files whose cached pages are worth keeping, the largest first.
std::vector<HeldFile> ListFilesToHold(const InodeTable& table, size_t max_count);

// Calls `function` while `files` under `mount_root` are open, so that DropUnusedInodes
// leaves their inodes and pages. Skips the files that it cannot open. A child process holds them,
// because a thread that waits for its own mount would keep a killed daemon from exiting.
// `holder_pid` is its ID while it exists, and 0 afterwards.
Status RunWithFilesHeld(const FileDescriptor& mount_root, const std::vector<HeldFile>& files,
                        std::atomic<pid_t>& holder_pid, absl::FunctionRef<Status()> function);

// Runs `prepare` in such a child process, which keeps `descriptors` open, and then calls `function`
// while the child exists. `prepare` may make only async-signal-safe calls, and has
// kHoldOpenTimeout.
Status RunWithChildProcess(std::vector<int> descriptors, std::atomic<pid_t>& holder_pid,
                           absl::FunctionRef<void()> prepare, absl::FunctionRef<Status()> function);

}  // namespace zenith
