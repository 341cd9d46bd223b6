#pragma once

#include "base/mutex.h"
#include "worker/vfs/mount_context.h"
#include "worker/vfs/walk/walk_guard.h"

namespace zenith {

// Each may be empty. An error ends the switch, which for kCancelled is not recorded as a failure.
struct SwitchHooks {
  std::function<Status()> on_fetched;      // Runs before the first phase.
  std::function<Status()> on_invalidated;  // Runs between the two phases.
  std::function<void()> on_waiting;        // Runs repeatedly while the switch waits for a thread.
};

// Moves the live tree to a newer revision, atomically for every path walk, listing and open file.
//
// First, replies stop being cacheable and the kernel forgets all that differs, while every answer
// still comes from the old revision. Then one store changes the revision. A failure or a crash
// before that store leaves the old revision in place. Thread-safe; switches run one at a time.
class RevisionSwitcher {
 public:
  RevisionSwitcher(MountContext* context, WalkGuard* walks, dev_t device_number)
      : context_(*context), walks_(*walks), device_number_(device_number) {}

  // Does nothing unless `next` is newer than the live revision. Waits for lookups and listings in
  // progress, so it must not be called while answering one. Returns kAborted if a thread that may
  // be in a path walk postpones the switch.
  Status SwitchTo(const Revision& next, const SwitchHooks& hooks = {});

  // Runs `function` while no switch is running and no node ID is reused.
  void RunExclusively(const std::function<void()>& function);

  // Returns the outcome of the last switch that was attempted.
  Status GetLastOutcome() const;

 private:
  Status RunSwitch(const Revision& live, const Revision& next, const SwitchHooks& hooks);

  MountContext& context_;
  WalkGuard& walks_;
  const dev_t device_number_;
  Mutex switch_mutex_;
  mutable Mutex outcome_mutex_;
  Status last_outcome_ ABSL_GUARDED_BY(outcome_mutex_);
};

}  // namespace zenith
