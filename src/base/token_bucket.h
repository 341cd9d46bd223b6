#pragma once

#include <algorithm>

#include "base/clock.h"

namespace zenith {

// A rate limit that starts with `capacity` tokens and regains one per `interval`. Not thread-safe.
class TokenBucket {
 public:
  TokenBucket(int capacity, Duration interval) : capacity_(capacity), interval_(interval) {}

  bool HasToken(MonotonicTime now) const { return full_time_ <= now + (capacity_ - 1) * interval_; }
  void TakeToken(MonotonicTime now) { full_time_ = std::max(full_time_, now) + interval_; }
  void Refill() { full_time_ = MonotonicTime(); }

 private:
  int capacity_;
  Duration interval_;
  MonotonicTime full_time_;  // From when on the bucket is full.
};

}  // namespace zenith
