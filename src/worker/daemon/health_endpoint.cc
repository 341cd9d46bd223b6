#include "worker/daemon/health_endpoint.h"

namespace zenith {

void HealthEndpoint::SetCheck(std::function<Status()> check) {
  const MutexLock lock(mutex_);
  check_ = std::move(check);
}

Status HealthEndpoint::CheckHealth() const {
  const MutexLock lock(mutex_);
  return check_ ? check_() : UnavailableError("the mount is starting or stopping");
}

}  // namespace zenith
