#include "worker/daemon/mount_health.h"

#include "base/metrics.h"

namespace zenith {

Status CheckMountHealth(Client& client, const InodeTable& table, const RevisionSwitcher& switcher) {
  static Gauge& is_healthy = GetGauge("zenith_mount_healthy", "1 if /health reports no problem.");
  Status status;
  if (const Revision live = table.GetLiveRevision(); client.IsRevisionVoided(live)) {
    status = FailedPreconditionError("a key revocation has voided revision {}", live.number);
  }
  status.Update(client.CheckHealth());
  status.Update(switcher.GetLastOutcome());
  is_healthy.Set(status.ok() ? 1 : 0);
  return status;
}

void HealthEndpoint::SetCheck(std::function<Status()> check) {
  const MutexLock lock(mutex_);
  check_ = std::move(check);
}

Status HealthEndpoint::CheckHealth() const {
  const MutexLock lock(mutex_);
  return check_ ? check_() : UnavailableError("the mount is starting or stopping");
}

}  // namespace zenith
