// The proxy's part in peer exchange: it introduces workers that fetch the same objects.
#pragma once

#include <random>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/lru_cache.h"
#include "base/mutex.h"
#include "http/message.h"
#include "http/peer_protocol.h"

namespace zenith {

// The site's load is the mean number of workers that are waiting for a fetch. It rises both with
// demand and with slow proxies, and needs no knowledge of their capacity. The tracker's state is
// approximate and disposable: a wrong introduction costs a worker one request that no read awaits.
//
// Thread-safe. Uses about 150 MiB at most.
class PeerTracker {
 public:
  // Introduces workers from a load of `load_threshold`, and for a few seconds afterwards.
  explicit PeerTracker(double load_threshold) : load_threshold_(load_threshold) {}

  HttpResponse HandleRequest(const HttpRequest& request);

  // Records the announcement of the worker at `address`, and returns the addresses of its peers.
  std::vector<std::string> Announce(const std::string& address, const Announcement& announcement,
                                    MonotonicTime now);

 private:
  static constexpr size_t kMaxWorkers = 65536;
  static constexpr size_t kMaxObjects = 65536;

  using WorkerId = uint32_t;
  struct Worker {
    WorkerId id = 0;
    std::string address;
    MonotonicTime announcement_time;
  };
  // A random sample of the workers that announced an object, in which recent ones prevail.
  using Holders = std::vector<WorkerId>;

  bool UpdateLoad(Duration wait_time, MonotonicTime now) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  WorkerId RegisterWorker(const std::string& address, MonotonicTime now)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Returns null if the worker's last announcement has expired.
  const Worker* FindWorker(WorkerId id, MonotonicTime now) const
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  std::shared_ptr<Holders> AddHolder(ObjectKey object, WorkerId id, MonotonicTime now)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const double load_threshold_;

  Mutex mutex_;
  double load_ ABSL_GUARDED_BY(mutex_) = 0;
  MonotonicTime load_time_ ABSL_GUARDED_BY(mutex_);
  MonotonicTime introduction_end_time_ ABSL_GUARDED_BY(mutex_);
  WorkerId next_id_ ABSL_GUARDED_BY(mutex_) = 0;
  std::vector<Worker> workers_ ABSL_GUARDED_BY(mutex_);  // Indexed by ID modulo kMaxWorkers.
  absl::flat_hash_map<std::string, WorkerId> ids_by_address_ ABSL_GUARDED_BY(mutex_);
  LruCache<ObjectKey, std::shared_ptr<Holders>> holders_ ABSL_GUARDED_BY(mutex_){kMaxObjects};
  std::minstd_rand random_ ABSL_GUARDED_BY(mutex_){std::random_device()()};
};

}  // namespace zenith
