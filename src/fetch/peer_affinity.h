// The peers that a worker asks without an announcement.
#pragma once

#include <array>
#include <mutex>
#include <optional>
#include <string>

#include "base/clock.h"
#include "format/object_ref.h"

namespace zenith {

// Remembers, for each of kShardCount shards of the objects, the peer that last completed a
// fetch promptly. That peer probably runs a similar job and is ahead in it, so it also has the next
// blocks. See journal/peer-exchange.md. Thread-safe.
class PeerAffinity {
 public:
  static constexpr size_t kShardCount = 8;
  // A slower peer is not remembered, so that it cannot throttle a whole shard.
  static constexpr std::chrono::milliseconds kMaxResponseTime{100};
  static constexpr std::chrono::seconds kLifetime{10};

  std::optional<std::string> FindPeer(const Hash& object, MonotonicTime now) const {
    const std::lock_guard lock(mutex_);
    const Shard& shard = shards_[object.GetPrefix() % kShardCount];
    return now < shard.expiry_time ? std::optional(shard.address) : std::nullopt;
  }

  // `is_complete` is whether `address` delivered every requested block of `object`.
  void RecordResponse(const Hash& object, const std::string& address, bool is_complete,
                      Duration response_time, MonotonicTime now) {
    const std::lock_guard lock(mutex_);
    Shard& shard = shards_[object.GetPrefix() % kShardCount];
    if (is_complete && response_time <= kMaxResponseTime) {
      shard = {address, now + kLifetime};
    } else if (shard.address == address) {
      shard = {};
    }
  }

 private:
  struct Shard {
    std::string address;
    MonotonicTime expiry_time;
  };

  mutable std::mutex mutex_;
  std::array<Shard, kShardCount> shards_;  // Guarded by `mutex_`.
};

}  // namespace zenith
