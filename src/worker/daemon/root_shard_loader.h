#pragma once

#include "base/clock.h"
#include "base/mutex.h"
#include "worker/client.h"

namespace zenith {

// Keeps the shards of the live tree's root directory in the cache. A job's pin is mounted on that
// directory, so the kernel makes the job's start wait for every lookup and listing in it. None of
// those may therefore wait for the network. Thread-safe.
class RootShardLoader {
 public:
  // The shards of a larger root are loaded on demand.
  static constexpr uint64_t kMaxNameCount = 250'000;

  explicit RootShardLoader(Client* client) : client_(*client) {}

  // Call after each switch, and regularly to replace evicted shards. Never blocks.
  void StartLoads(const Revision& live_revision);

 private:
  Client& client_;
  Mutex mutex_;
  ObjectRef last_root_ ABSL_GUARDED_BY(mutex_);
  MonotonicTime next_check_time_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace zenith
