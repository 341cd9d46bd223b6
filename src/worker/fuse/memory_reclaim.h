#pragma once

#include <string>

namespace zenith {

// How a connection keeps an inode referenced during its read-ahead.
enum class ReclaimGuard {
  kNone,
  kSynchronousReads,  // The reader waits, with its file open. Only INIT can select this.
  kOpenRequests,      // Costs two requests for each open.
};

// On a connection without OPEN requests, some kernels hold no reference to an inode during its
// asynchronous read-ahead (CVE-2025-68821). Memory reclaim in the daemon can then evict that inode,
// and wait for the daemon's own reply. Returns true if that can happen on `kernel_release` to a
// process with or without PR_SET_IO_FLUSHER, which needs CAP_SYS_RESOURCE.
bool CanReclaimDeadlock(const std::string& kernel_release, bool is_io_flusher);

}  // namespace zenith
