// Downloads objects from several servers at once, so that their links add up.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/mutex.h"
#include "fetch/fetcher.h"

namespace zenith {

// A Fetcher prefers one source. This gives each object to the source with the fewest bytes in
// flight, so each delivers in proportion to its speed. Thread-safe.
class StripedFetcher {
 public:
  static StatusOr<std::unique_ptr<StripedFetcher>> Create(const std::vector<std::string>& urls,
                                                          int parallel_request_count);

  // Asks one source, which gets no request for a while if it fails. The caller needs a fallback.
  StatusOr<std::string> GetObject(const ObjectRef& object);
  void Stop();

 private:
  struct Load {
    uint64_t pending_bytes = 0;
    MonotonicTime retry_time;
  };

  StripedFetcher() = default;

  std::vector<std::unique_ptr<Fetcher>> fetchers_;
  Mutex mutex_;
  std::vector<Load> loads_ ABSL_GUARDED_BY(mutex_);  // By fetcher.
};

}  // namespace zenith
