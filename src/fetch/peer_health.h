// Which peers a worker avoids, and whether it uses peers at all.
#pragma once

#include <algorithm>
#include <string>

#include "base/clock.h"
#include "base/lru_cache.h"

namespace zenith {

// Bounds what bad peers cost in sum. Each is avoided for a while. If they keep wasting time, as
// when a firewall drops their port, peer exchange pauses for a period that doubles. Thread-safe.
class PeerHealth {
 public:
  static constexpr int kFailuresBeforePause = 8;  // Distinct peers, with no success between.
  static constexpr std::chrono::seconds kFirstPause{10};
  static constexpr std::chrono::seconds kMaxPause{3600};
  static constexpr std::chrono::seconds kAvoidTime{120};

  bool IsPaused(MonotonicTime now) const {
    const std::lock_guard lock(mutex_);
    return now < pause_end_;
  }

  bool IsAvoided(const std::string& address, MonotonicTime now) {
    return now < avoided_until_.Find(address).value_or(now);
  }

  void RecordSuccess() {
    const std::lock_guard lock(mutex_);
    failure_count_ = 0;
    next_pause_ = kFirstPause;
  }

  // A refused connection wastes no time, and is usual after a worker has unmounted.
  void RecordFailure(const std::string& address, bool wasted_time, MonotonicTime now) {
    const bool is_new = !IsAvoided(address, now);
    avoided_until_.Insert(address, now + kAvoidTime, 1);
    const std::lock_guard lock(mutex_);
    if (!is_new || !wasted_time || now < pause_end_ || ++failure_count_ < kFailuresBeforePause)
      return;
    failure_count_ = 0;
    pause_end_ = now + next_pause_;
    next_pause_ = std::min(2 * next_pause_, kMaxPause);
  }

 private:
  LruCache<std::string, MonotonicTime> avoided_until_{4096};

  mutable std::mutex mutex_;  // Guards the members below.
  int failure_count_ = 0;
  std::chrono::seconds next_pause_ = kFirstPause;
  MonotonicTime pause_end_;
};

}  // namespace zenith
