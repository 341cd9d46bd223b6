#pragma once

#include <atomic>

#include "base/json.h"
#include "base/mutex.h"
#include "worker/vfs/mount_context.h"
#include "worker/vfs/walk/walk_guard.h"

namespace zenith {

// Keeps pinned jobs out of the live tree, whichever mount leads them there
// (journal/bugs/Z47-late-mount-is-live.md).
//
// On a mount without a live tree, the root refuses every name but `.zenith`. Another mount checks
// its callers while a job runs that can receive later mounts: the kernel then caches no attributes
// of live directories, so each permission check is a GETATTR, which fails for a pinned caller.
// Unlike a failed LOOKUP, that invalidates no dentry. Thread-safe.
class LiveTreeGuard {
 public:
  // Construct it before the first request is answered. `checks_callers` is in shared memory.
  LiveTreeGuard(MountContext* context, WalkGuard* walks, dev_t device_number, bool has_live_tree,
                bool* checks_callers);

  // Answers `request` with EIO and returns true if its sender may not access `node`. Reads /proc
  // while callers are checked.
  bool TryRefuseRequest(const Request& request, const Node& node);

  // Answers kCheckCallersIoctl, unless it returns an error.
  Status HandleCheckRequest(const Request& request, RequestContext& call);

  bool NeedsUpdate() const { return context_.table().AreCallersChecked(); }
  // Ends the check if no job needs it any more. Waits for lookups and listings in progress.
  void Update();

  void AddStatus(nlohmann::json& status) const;

 private:
  // Returns the cause and remedy of the refusal, or null.
  const char* FindRefusalCause(const Request& request, const Node& node) const;
  void SetCallersChecked(bool is_checked);
  // Returns once the kernel has no attributes of live directories.
  Status EnforceCheck() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  MountContext& context_;
  WalkGuard& walks_;
  const dev_t device_number_;
  const bool has_live_tree_;
  const std::atomic_ref<bool> checks_callers_;
  Mutex mutex_;
  // EnforceCheck has succeeded, and no search for jobs is running. Written under mutex_.
  std::atomic<bool> is_enforced_ = false;
  ThreadId job_thread_id_ ABSL_GUARDED_BY(mutex_) = 0;  // Spares the search while it runs.
  std::atomic<uint64_t> refusal_count_ = 0;
  std::atomic<const char*> last_refusal_cause_ = nullptr;
};

}  // namespace zenith
