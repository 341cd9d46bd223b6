// Finds out from /proc whether the kernel would repeat a thread's system call after ESTALE in the
// GETATTR of a directory. The request itself is the same for all calls. Thread-safe.
#pragma once

#include <cstdint>
#include <string_view>

#include "worker/fuse/thread_inspection.h"

namespace zenith {

enum class SystemCallKind {
  kPath,        // Resolves a path, and does so again after ESTALE.
  kDescriptor,  // Uses an open file, and returns ESTALE to the program.
  kOther,       // An unlisted call, or none.
  kNotBlocked,  // The kernel reports the call only once the thread has left its run queue.
  // Has resolved a path and checks the permissions of the result. It returns an ESTALE of that
  // check to the program. It counts as kPath unless its kernel stack shows that the walk has ended.
  kWatch,
  kUnreadable,  // This process may not trace the thread.
};

// Classifies the call of `thread_id` that waits for the attributes of inode `inode_number`.
SystemCallKind ReadSystemCallKind(ThreadId thread_id, uint64_t inode_number);

// Like ReadSystemCallKind, for `text` in the format of /proc/TID/syscall.
SystemCallKind ClassifySystemCall(std::string_view text, ThreadId thread_id, uint64_t inode_number);

// The broker's side of ReadSystemCallKind. `text` is that of the BrokerRequest.
SystemCallKind HandleSystemCallRequest(std::string_view text);

}  // namespace zenith
