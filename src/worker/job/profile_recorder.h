// Records every access to a private mount, for `zenith profile record`.
#pragma once

#include "base/mutex.h"
#include "format/path.h"
#include "worker/prefetch/trace/trace_recorder.h"

namespace zenith {

// Thread-safe.
class ProfileRecorder final : public AccessObserver {
 public:
  void ObserveAccess(const Access& access) override;
  bool AllowsKernelReadAhead() const override { return false; }

  // True if recording has stopped because the job has far more steps than a profile can hold.
  bool IsTruncated() const;

  // Returns the deepest directory that holds every file read.
  TreePath GetCommonDirectory() const;

  // Returns the steps in order, with paths relative to `release`, after RemovePrivateSteps.
  Profile BuildProfile(const TreePath& release) const;

 private:
  mutable Mutex mutex_;
  TraceRecorder recorder_ ABSL_GUARDED_BY(mutex_);
  bool is_truncated_ ABSL_GUARDED_BY(mutex_) = false;
};

}  // namespace zenith
