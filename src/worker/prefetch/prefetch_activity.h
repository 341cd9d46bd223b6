#pragma once

#include "base/metrics.h"

namespace zenith {

// Counts as one prefetch operation in a gauge while it exists. Each asynchronous stage from the
// search for traces to the store of pages holds a copy until it has started the next stage. So the
// gauge is 0 only if the replay can do nothing before a job's next request. Thread-safe.
class PrefetchActivity {
 public:
  PrefetchActivity() { GetOperationGauge().Increment(); }
  PrefetchActivity(const PrefetchActivity&) : PrefetchActivity() {}
  PrefetchActivity& operator=(const PrefetchActivity&) = default;
  ~PrefetchActivity() { GetOperationGauge().Decrement(); }

 private:
  static Gauge& GetOperationGauge() {
    static Gauge& gauge = GetGauge("zenith_client_prefetch_operations",
                                   "Above 0 while traces are being loaded or replayed.");
    return gauge;
  }
};

}  // namespace zenith
