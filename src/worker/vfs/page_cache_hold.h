#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <string>
#include <vector>

#include "base/file_descriptor.h"
#include "worker/inode/inode_table.h"

namespace zenith {

// Returns the paths, relative to the mount's root, of at most `max_count` files whose cached pages
// are worth keeping, the largest first.
std::vector<std::string> ListFilesToHold(const InodeTable& table, size_t max_count);

// Calls `function` while the files at `paths` under `mount_root` are open, so that DropUnusedInodes
// leaves their inodes and pages. Skips the files that it cannot open. A child process holds them,
// because a thread that waits for its own mount would keep a killed daemon from exiting.
// `holder_pid` is its ID while it exists, and 0 afterwards.
Status RunWithFilesHeld(const FileDescriptor& mount_root, const std::vector<std::string>& paths,
                        std::atomic<pid_t>& holder_pid, absl::FunctionRef<Status()> function);

}  // namespace zenith
