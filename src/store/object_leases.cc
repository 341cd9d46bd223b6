#include "store/object_leases.h"

#include <utility>

namespace zenith {
namespace {

thread_local int thread_blocker_count = 0;

}  // namespace

Status ObjectLeases::RunSweep(const std::function<Status(const LeaseCounts&)>& sweep) {
  MutexLock lock(mutex_);
  ++waiting_sweep_count_;
  unblocked_.wait(lock,
                  [&]() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) { return blocker_count_ == 0; });
  --waiting_sweep_count_;
  Status status = sweep(lease_counts_);
  ++finished_sweep_count_;
  blocker_count_ += std::exchange(yielding_count_, 0);
  unblocked_.notify_all();
  return status;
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

SweepBlocker::SweepBlocker(ObjectLeases* leases, Mode mode)
    : leases_(leases), is_lasting_(mode == Mode::kLasting) {
  const bool is_outermost = thread_blocker_count++ == 0;
  MutexLock lock(leases_->mutex_);
  const uint64_t sweep_count = leases_->finished_sweep_count_;
  if (mode != Mode::kImmediate && is_outermost && leases_->waiting_sweep_count_ > 0) {
    ++leases_->yielding_count_;
    leases_->unblocked_.wait_for(lock, kMaxYieldTime, [&] {
      leases_->mutex_.AssumeHeld();
      return leases_->finished_sweep_count_ != sweep_count || leases_->lasting_blocker_count_ > 0;
    });
    if (leases_->finished_sweep_count_ == sweep_count) --leases_->yielding_count_;
  }
  // Otherwise the sweep has counted this blocker.
  if (leases_->finished_sweep_count_ == sweep_count) ++leases_->blocker_count_;
  if (!is_lasting_) return;
  ++leases_->lasting_blocker_count_;
  leases_->unblocked_.notify_all();
}

SweepBlocker::~SweepBlocker() {
  --thread_blocker_count;
  const MutexLock lock(leases_->mutex_);
  if (is_lasting_) --leases_->lasting_blocker_count_;
  if (--leases_->blocker_count_ == 0) leases_->unblocked_.notify_all();
}

}  // namespace zenith
