#pragma once

#include <atomic>
#include <deque>

#include "base/mutex.h"
#include "worker/preload/preloader.h"

namespace zenith {

// Refuses read-ahead, so that a recorded job reveals exactly which pages it touches, and so that no
// cached page waits for its uncached neighbours in an outage.
//
// The kernel ignores an error of read-ahead, and reads a page by itself when it is needed. A READ
// of several pages is therefore safe to refuse, unless the kernel caches FUSE files in units of
// several pages. So the preload process first reads a hidden file whose read-ahead is always
// refused, and nothing else is refused until it has reached the end. Thread-safe.
class ReadAheadFilter {
 public:
  explicit ReadAheadFilter(Preloader* preloader) : preloader_(*preloader) {}

  // The first call starts the test.
  bool CanRefuseReadAhead(const MountedTree& tree);

  // Returns true if the READ `request` may be refused. Unlike CanRefuseReadAhead, it needs no test
  // result: without one, it accepts what may be the kernel's second request for a large folio.
  bool TryRefuseOnce(const Request& request, const MountedTree& tree);

  // Call for each READ of kReadAheadTestPath. Returns false if it is to be refused.
  bool AcceptTestRead(const Request& request);

 private:
  struct RefusedRange {
    uint64_t node_id = 0;
    uint64_t begin_offset = 0;
    uint64_t end_offset = 0;
  };

  Preloader& preloader_;
  std::atomic<bool> has_test_started_ = false;
  std::atomic<bool> has_test_passed_ = false;
  Mutex mutex_;
  std::deque<RefusedRange> refused_ranges_ ABSL_GUARDED_BY(mutex_);  // The newest ones.
};

// Runs the test for a mount that this process serves without a preload process, and returns true if
// it passes. Call it on the main thread.
bool RunReadAheadTest(const std::string& mount_point);

}  // namespace zenith
