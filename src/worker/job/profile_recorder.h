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

  // Returns the deepest directory that holds every file read.
  TreePath GetCommonDirectory() const;

  // Returns the steps in order, with paths relative to `release`.
  Profile BuildProfile(const TreePath& release) const;

 private:
  mutable Mutex mutex_;
  TraceRecorder recorder_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace zenith
