#pragma once

#include <deque>
#include <functional>

#include "base/mutex.h"
#include "base/status.h"

namespace zenith {

// Runs speculative fetches in order with a bounded number in flight, so that a read never competes
// with more than those, and never waits for one that is merely queued. A failure empties the queue:
// speculation adds no load to an outage. Thread-safe.
class SpeculationQueue {
 public:
  using Done = std::function<void(const Status&)>;
  // Must not block, and must call `done` exactly once, possibly before it returns.
  using Task = std::function<void(Done done)>;

  explicit SpeculationQueue(int max_in_flight) : max_in_flight_(max_in_flight) {}

  // Drops `task` if the queue is full.
  void Enqueue(Task task);

 private:
  void StartTasks();

  const int max_in_flight_;
  Mutex mutex_;
  std::deque<Task> tasks_ ABSL_GUARDED_BY(mutex_);
  int in_flight_count_ ABSL_GUARDED_BY(mutex_) = 0;
  bool is_starting_tasks_ ABSL_GUARDED_BY(mutex_) =
      false;  // Keeps tasks that finish at once from recursing.
};

}  // namespace zenith
