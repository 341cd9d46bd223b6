#include "test_main/test_clock.h"

#include <pthread.h>
#include <sys/timerfd.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <csignal>

// The mangled name of the function in which std::future waits until a steady_clock deadline.
#define ZENITH_FUTURE_WAIT                                                                       \
  "_ZNSt28__atomic_futex_unsigned_base26_M_futex_wait_until_steadyEPjjbNSt6chrono8durationIlSt5" \
  "ratioILl1ELl1EEEENS2_IlS3_ILl1ELl1000000000EEEE"

namespace zenith {

// cmake/test_main.cmake passes each of these symbols to the linker's --wrap.
Duration GetTestTime() asm("__wrap__ZNSt6chrono3_V212steady_clock3nowEv");
int SleepInTestTime(const timespec* duration, timespec* remainder) asm("__wrap_nanosleep");
int SleepInRealTime(const timespec* duration, timespec* remainder) asm("__real_nanosleep");
using ConditionWait = int(pthread_cond_t*, pthread_mutex_t*, clockid_t, const timespec*);
ConditionWait WaitForConditionInTestTime asm("__wrap_pthread_cond_clockwait");
ConditionWait WaitForConditionInRealTime asm("__real_pthread_cond_clockwait");
using FutureWait = bool(void*, unsigned*, unsigned, bool, std::chrono::seconds, Duration);
FutureWait WaitForFutureInTestTime asm("__wrap_" ZENITH_FUTURE_WAIT);
FutureWait WaitForFutureInRealTime asm("__real_" ZENITH_FUTURE_WAIT);
using TimerSetter = int(int, int, const itimerspec*, itimerspec*);
TimerSetter SetTimerInTestTime asm("__wrap_timerfd_settime");
TimerSetter SetTimerInRealTime asm("__real_timerfd_settime");
pid_t ForkWithoutHeartbeat() asm("__wrap_fork");
pid_t ForkProcess() asm("__real_fork");

namespace {

using namespace std::chrono_literals;

constexpr Duration kHeartbeatInterval = 2ms;
// The most that the clock advances between two heartbeats, and so during a pause.
constexpr Duration kMaxClockStep = 10ms;

// The test time is the real time minus `clock_offset`, and at most `clock_limit`. Only heartbeats
// write these two. A lock would order all readers, and so hide their races from ThreadSanitizer.
std::atomic<Duration> clock_offset = Duration::zero();
std::atomic<Duration> clock_limit = Duration::max();
std::atomic<Duration> manual_stop_time = Duration::max();

Mutex heartbeat_mutex;
std::jthread heartbeat_thread ABSL_GUARDED_BY(heartbeat_mutex);

timespec ToTimespec(Duration duration) { return {duration / 1s, (duration % 1s).count()}; }
Duration ToDuration(const timespec& time) { return time.tv_sec * 1s + time.tv_nsec * 1ns; }

Duration GetRealTime() {
  timespec time{};
  clock_gettime(CLOCK_MONOTONIC, &time);
  return ToDuration(time);
}

// Returns the earliest real time at which the clock can reach `test_time`.
Duration ToRealTime(Duration test_time) {
  const Duration delay = std::clamp<Duration>(test_time - GetTestTime(), 0s, 24h);
  return GetRealTime() + delay;
}

void SleepForHeartbeatInterval() {
  const timespec interval = ToTimespec(kHeartbeatInterval);
  SleepInRealTime(&interval, nullptr);
}

void ExtendClockLimit() {
  const Duration real_time = GetRealTime();
  const Duration limit = clock_limit;
  const Duration time = std::min(real_time - clock_offset.load(), limit);
  clock_offset = real_time - time;
  clock_limit = std::min(time + kMaxClockStep,
                         std::max(limit, manual_stop_time.load(std::memory_order_relaxed)));
}

void StartHeartbeat() ABSL_EXCLUSIVE_LOCKS_REQUIRED(heartbeat_mutex) {
  ExtendClockLimit();
  // The thread inherits the signal mask, and must not receive a signal that a test waits for.
  sigset_t all_signals, previous_mask;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &previous_mask);
  heartbeat_thread = std::jthread([](const std::stop_token& stop_token) {
    for (; !stop_token.stop_requested(); ExtendClockLimit()) SleepForHeartbeatInterval();
  });
  pthread_sigmask(SIG_SETMASK, &previous_mask, nullptr);
}

}  // namespace

Duration GetTestTime() {
  // Read in this order, the result never decreases, wherever a pause interrupts this function.
  const Duration limit = clock_limit;
  const Duration offset = clock_offset;
  return std::min(GetRealTime() - offset, limit);
}

int SleepInTestTime(const timespec* duration, timespec* remainder) {
  const Duration end_time = GetTestTime() + ToDuration(*duration);
  for (Duration delay = ToDuration(*duration); delay > 0s; delay = end_time - GetTestTime()) {
    const timespec real_delay = ToTimespec(delay);
    if (SleepInRealTime(&real_delay, remainder) != 0) return -1;
  }
  return 0;
}

// A timeout before `deadline` is returned as a spurious wake-up, since waiting again could miss a
// notification that raced with that timeout.
int WaitForConditionInTestTime(pthread_cond_t* condition, pthread_mutex_t* mutex, clockid_t clock,
                               const timespec* deadline) {
  if (clock != CLOCK_MONOTONIC)
    return WaitForConditionInRealTime(condition, mutex, clock, deadline);
  const timespec real_deadline = ToTimespec(ToRealTime(ToDuration(*deadline)));
  const int result = WaitForConditionInRealTime(condition, mutex, clock, &real_deadline);
  return result == ETIMEDOUT && GetTestTime() < ToDuration(*deadline) ? 0 : result;
}

// Returns false after a timeout.
bool WaitForFutureInTestTime(void* futex, unsigned* address, unsigned value, bool has_deadline,
                             std::chrono::seconds deadline_seconds, Duration deadline_fraction) {
  const Duration deadline = deadline_seconds + deadline_fraction;
  do {
    const Duration time = ToRealTime(deadline);
    if (WaitForFutureInRealTime(futex, address, value, has_deadline, time / 1s * 1s, time % 1s))
      return true;
  } while (GetTestTime() < deadline);
  return false;
}

// The timer may expire early. Its owners compare the time, and set it again.
int SetTimerInTestTime(int timer, int flags, const itimerspec* setting, itimerspec* old_setting) {
  itimerspec real_setting = *setting;
  if (const Duration time = ToDuration(setting->it_value); flags == TFD_TIMER_ABSTIME && time > 0s)
    real_setting.it_value = ToTimespec(ToRealTime(time));
  return SetTimerInRealTime(timer, flags, &real_setting, old_setting);
}

// A child may start threads only if its parent had no other thread.
pid_t ForkWithoutHeartbeat() {
  const MutexLock lock(heartbeat_mutex);
  if (!heartbeat_thread.joinable()) return ForkProcess();
  heartbeat_thread = {};
  const pid_t process_id = ForkProcess();
  const int fork_errno = errno;
  if (process_id == 0) {
    clock_limit = Duration::max();
  } else {
    StartHeartbeat();
  }
  errno = fork_errno;
  return process_id;
}

TestClock::TestClock() {
  const MutexLock lock(heartbeat_mutex);
  StartHeartbeat();
}

TestClock::~TestClock() {
  const MutexLock lock(heartbeat_mutex);
  heartbeat_thread = {};
  clock_limit = Duration::max();
}

ManualClock::ManualClock() {
  const MutexLock lock(heartbeat_mutex);
  heartbeat_thread = {};  // Otherwise `clock_limit` could pass `stop_time_`.
  stop_time_ = MonotonicTime(clock_limit.load());
  Advance(0s);
  StartHeartbeat();
}

ManualClock::~ManualClock() { manual_stop_time = Duration::max(); }

void ManualClock::Advance(Duration duration) {
  stop_time_ += duration;
  manual_stop_time = stop_time_.time_since_epoch();
  while (GetTestTime() < stop_time_.time_since_epoch()) SleepForHeartbeatInterval();
}

}  // namespace zenith
