// Remembers which workers recently fetched which parts of the proxy's objects.
#pragma once

#include <atomic>
#include <memory>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/lru_cache.h"
#include "base/text.h"
#include "format/object_ref.h"
#include "http/headers.h"

namespace zenith {

// Each proxy tracks only the objects that it owns, so tracking scales out with the proxies. Its
// knowledge is approximate and disposable: a wrong entry costs a worker one request.
//
// Thread-safe. Uses about 256 MiB at most.
class PeerTracker {
 public:
  struct Introduction {
    uint64_t sequence_number = 0;
    std::vector<std::string> peer_addresses;  // In the order to try them.
  };

  // Records that the worker at `address` is about to hold `range` of `object`, and returns workers
  // that announced those bytes before. `range` must be a non-empty part of the object.
  Introduction Announce(const ObjectRef& object, ByteRange range, const std::string& address,
                        MonotonicTime now);

 private:
  struct Swarm;

  std::mutex creation_mutex_;
  LruCache<Hash, std::shared_ptr<Swarm>> swarms_{256 * kMiB};
  std::atomic<uint64_t> sequence_number_{0};
};

}  // namespace zenith
