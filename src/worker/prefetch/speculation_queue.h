#pragma once

#include <deque>
#include <functional>
#include <mutex>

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
  void StartTasks(std::unique_lock<std::mutex> lock);

  const int max_in_flight_;
  std::mutex mutex_;  // Guards every member below.
  std::deque<Task> tasks_;
  int in_flight_count_ = 0;
  bool is_starting_tasks_ = false;  // Keeps tasks that finish at once from recursing.
};

}  // namespace zenith
