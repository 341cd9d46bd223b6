// The monotonic clock of every unit test program.
//
// The linker substitutes it for std::chrono::steady_clock, and for the sleeps, timed waits and
// timers that use that clock. It runs at the speed of real time, but stops while the process is
// paused, so no pause can expire a timeout of the product or of a test. In a forked child it never
// stops.
#pragma once

#include "base/clock.h"

namespace zenith {

// Runs the clock for its lifetime. `main` creates the only instance.
class TestClock {
 public:
  TestClock();
  ~TestClock();
  TestClock(const TestClock&) = delete;
  TestClock& operator=(const TestClock&) = delete;
};

// While an instance exists, time passes only in Advance, so a sleep or WaitUntil on the owning
// thread would never return. At most one instance may exist.
class ManualClock {
 public:
  ManualClock();
  ~ManualClock();
  ManualClock(const ManualClock&) = delete;
  ManualClock& operator=(const ManualClock&) = delete;

  // Returns when the clock has advanced by `duration`, which takes as long in real time.
  void Advance(Duration duration);

 private:
  MonotonicTime stop_time_;
};

}  // namespace zenith
