// What a mount tells the planning of prefetches about the requests of jobs.
#pragma once

#include <cstdint>
#include <string_view>

#include "format/entry.h"
#include "worker/revision/revision.h"

namespace zenith {

struct Access {
  enum class Kind { kLookup, kReadLink, kListing, kRead };

  Kind kind = Kind::kLookup;
  // The requester, in the mount's PID and user namespaces. `thread_id` is 0 if it has no ID there.
  uint32_t thread_id = 0;
  uint32_t user_id = 0;
  // Exact for lookups and listings. The trees share the inode of an unchanged file or symlink, so
  // for the other kinds this is some tree that holds `entry` at `path`, usually the job's.
  MountedTree tree;
  std::string_view path;  // From the root, without a leading slash. Valid during the call only.
  EntryPtr entry;         // Null for the lookup of an absent name.
  // For kRead. The range lies within the file, and includes the kernel's read-ahead.
  uint64_t offset = 0;
  uint64_t length = 0;
  bool is_executed = false;  // The file was opened by execve.
  bool is_direct = false;    // The file was opened with O_DIRECT.
};

// Called concurrently on the threads that answer requests, so no method may block.
class AccessObserver {
 public:
  virtual ~AccessObserver() = default;

  // Called once per request, as soon as its catalogs and extent pages are loaded: before a read
  // waits for its blocks, and at the start of a listing. Requests of the preloader are left out.
  virtual void ObserveAccess(const Access& access) = 0;

  // Called before ObserveAccess for a read that includes read-ahead. If it returns true, that read
  // is refused and not observed, and the kernel requests each page when the job touches it. That
  // costs one request per page. The first few such reads of a mount, and all where ReadAheadFilter
  // cannot prove this safe, are answered and observed as usual.
  virtual bool NeedsExactPages(const Access& /*read*/) { return false; }
  // Asked once, when the mount starts. If false, the kernel never reads ahead on it.
  virtual bool AllowsKernelReadAhead() const { return true; }
};

}  // namespace zenith
