// Records every access to a private mount, for `zenith profile record`.
#pragma once

#include <atomic>

#include "base/mutex.h"
#include "format/path.h"
#include "worker/prefetch/trace/trace_recorder.h"

namespace zenith {

// Thread-safe.
class ProfileRecorder final : public AccessObserver {
 public:
  void ObserveAccess(const Access& access) override;
  // A sequential reader keeps its read-ahead, since each single page costs a request.
  bool NeedsExactPages(const Access& read) override;
  bool AllowsKernelReadAhead() const override { return allows_read_ahead_; }
  // For a kernel on which read-ahead cannot be refused. Call it before the mount starts.
  void DisableReadAhead() { allows_read_ahead_ = false; }

  // True if recording has stopped because the job has far more steps than a profile can hold.
  bool IsTruncated() const;

  // Returns the deepest directory that holds every file read.
  TreePath GetCommonDirectory() const;

  // Returns the steps in order, with paths relative to `release`, after RemovePrivateSteps.
  Profile BuildProfile(const TreePath& release) const;

 private:
  std::atomic<bool> allows_read_ahead_ = true;
  mutable Mutex mutex_;
  TraceRecorder recorder_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace zenith
