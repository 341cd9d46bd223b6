#include "store/object_leases.h"

namespace zenith {

Status ObjectLeases::RunSweep(const std::function<Status(const LeaseCounts&)>& sweep) {
  MutexLock lock(mutex_);
  unblocked_.wait(lock,
                  [&]() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) { return blocker_count_ == 0; });
  return sweep(lease_counts_);
}

ObjectLease::~ObjectLease() {
  const MutexLock lock(leases_->mutex_);
  for (const Hash& hash : hashes_) {
    const auto count = leases_->lease_counts_.find(hash);
    if (--count->second == 0) leases_->lease_counts_.erase(count);
  }
}

void ObjectLease::Add(const Hash& hash) {
  const MutexLock lock(leases_->mutex_);
  if (hashes_.insert(hash).second) ++leases_->lease_counts_[hash];
}

SweepBlocker::SweepBlocker(ObjectLeases* leases) : leases_(leases) {
  const MutexLock lock(leases_->mutex_);
  ++leases_->blocker_count_;
}

SweepBlocker::~SweepBlocker() {
  const MutexLock lock(leases_->mutex_);
  if (--leases_->blocker_count_ == 0) leases_->unblocked_.notify_all();
}

}  // namespace zenith
