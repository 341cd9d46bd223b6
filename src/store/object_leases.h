// Protection of objects from garbage collection while no manifest reaches them yet.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <condition_variable>
#include <cstdint>
#include <functional>

#include "base/clock.h"
#include "base/hash.h"
#include "base/mutex.h"
#include "base/status.h"

namespace zenith {

// The leases of one repository, and the lock that orders them with a sweep. Leases are in memory
// only; the grace period covers uploads across a restart. Thread-safe.
class ObjectLeases {
 public:
  using LeaseCounts = absl::flat_hash_map<Hash, uint32_t>;

  // Runs `sweep` once no SweepBlocker exists, and delays new ones and ObjectLease::Add meanwhile.
  // The keys of its argument are the leased objects.
  Status RunSweep(const std::function<Status(const LeaseCounts&)>& sweep);

 private:
  friend class ObjectLease;
  friend class SweepBlocker;

  Mutex mutex_;
  std::condition_variable unblocked_;
  LeaseCounts lease_counts_ ABSL_GUARDED_BY(mutex_);
  int blocker_count_ ABSL_GUARDED_BY(mutex_) = 0;
  int lasting_blocker_count_ ABSL_GUARDED_BY(mutex_) = 0;  // Of `blocker_count_`.
  int waiting_sweep_count_ ABSL_GUARDED_BY(mutex_) = 0;
  // The end of a sweep turns these into blockers, so that sweeps cannot starve them either.
  int yielding_count_ ABSL_GUARDED_BY(mutex_) = 0;
  uint64_t finished_sweep_count_ ABSL_GUARDED_BY(mutex_) = 0;
};

// A set of objects that no sweep deletes until this is destroyed. A lease on a complete catalog
// also protects what the catalog reaches. Thread-safe.
class ObjectLease {
 public:
  explicit ObjectLease(ObjectLeases* leases) : leases_(leases) {}
  ObjectLease(const ObjectLease&) = delete;
  ObjectLease& operator=(const ObjectLease&) = delete;
  ~ObjectLease();

  // Call this before storing the object or checking that it is present or complete.
  void Add(const Hash& hash);

 private:
  ObjectLeases* const leases_;
  absl::flat_hash_set<Hash> hashes_;  // Guarded by leases_->mutex_.
};

// Nothing is deleted while one of these exists. They may nest. The thread that creates one must
// destroy it.
class SweepBlocker {
 public:
  // With kYield, a thread's outermost blocker first lets a waiting sweep run, so that overlapping
  // blockers do not starve it. The caller must hold no lock that the owner of a blocker may need.
  // kLasting is kYield for a blocker whose duration grows with the repository, such as a purge.
  // While one exists, no sweep can run soon, so no blocker yields.
  enum class Mode { kImmediate, kYield, kLasting };
  // Any other blocker that lasts, as on a slow disk, delays others only for this long.
  static constexpr Duration kMaxYieldTime = std::chrono::seconds(10);

  explicit SweepBlocker(ObjectLeases* leases, Mode mode = Mode::kImmediate);
  SweepBlocker(const SweepBlocker&) = delete;
  SweepBlocker& operator=(const SweepBlocker&) = delete;
  ~SweepBlocker();

 private:
  ObjectLeases* const leases_;
  const bool is_lasting_;
};

}  // namespace zenith
