// Whether a mount is fit to run jobs, for `zenith status`, `zenith probe`, /health and the metrics.
#pragma once

#include <functional>

#include "base/mutex.h"
#include "worker/client.h"
#include "worker/vfs/revision_switcher.h"

namespace zenith {

// An error while the live revision is voided, reads fail, or a newer revision cannot be adopted or
// switched to. Also updates the metric. Never blocks.
Status CheckMountHealth(Client& client, const InodeTable& table, const RevisionSwitcher& switcher);

// Answers /health, whose HTTP server starts before the mount is served and outlives that.
// Thread-safe.
class HealthEndpoint {
 public:
  // `check` may be empty. Waits for a running call of the previous one.
  void SetCheck(std::function<Status()> check);
  Status CheckHealth() const;

 private:
  mutable Mutex mutex_;
  std::function<Status()> check_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace zenith
