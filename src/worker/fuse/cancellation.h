#pragma once

#include <atomic>

namespace zenith {

// Decides between the cancellation of a request and the effect of its task, so that nothing takes
// effect after its caller has gone. Thread-safe.
class Cancellation {
 public:
  // Each returns false if the other has succeeded.
  bool TryCancel() { return TryEnterState(State::kCancelled); }
  bool TryCommit() { return TryEnterState(State::kCommitted); }

  bool IsCancelled() const { return state_ == State::kCancelled; }

 private:
  enum class State { kUndecided, kCancelled, kCommitted };

  bool TryEnterState(State next) {
    State current = State::kUndecided;
    return state_.compare_exchange_strong(current, next) || current == next;
  }

  std::atomic<State> state_ = State::kUndecided;
};

}  // namespace zenith
