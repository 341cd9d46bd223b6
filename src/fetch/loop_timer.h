#pragma once

#include <functional>
#include <memory>

#include "http/client.h"

namespace zenith {

// Runs a task on the HTTP client's thread when asked to, unless it has been destroyed. For use on
// that thread only.
class LoopTimer {
 public:
  LoopTimer(HttpClient& http, std::function<void()> task)
      : http_(http), state_(std::make_shared<State>(State{std::move(task)})) {}

  // Of several pending requests, only the earliest takes effect.
  void RunAfter(Duration delay) {
    const MonotonicTime due_time = GetMonotonicTime() + delay;
    if (due_time >= state_->due_time) return;
    state_->due_time = due_time;
    http_.Schedule(std::chrono::ceil<std::chrono::milliseconds>(delay),
                   [weak_state = std::weak_ptr(state_), due_time] {
                     const std::shared_ptr<State> state = weak_state.lock();
                     if (!state || state->due_time != due_time) return;
                     state->due_time = MonotonicTime::max();
                     state->task();
                   });
  }

 private:
  struct State {
    std::function<void()> task;
    MonotonicTime due_time = MonotonicTime::max();
  };

  HttpClient& http_;
  const std::shared_ptr<State> state_;
};

}  // namespace zenith
