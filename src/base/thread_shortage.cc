#include "base/thread_shortage.h"

#include <absl/cleanup/cleanup.h>
#include <pthread.h>

#include <atomic>
#include <cerrno>
#include <set>
#include <system_error>

#include "base/log_throttle.h"
#include "base/logging.h"

namespace zenith {
namespace {

std::atomic<bool> has_monitor = false;
thread_local bool is_start_optional = false;

class ShortageMonitor {
 public:
  void AddHandler(const std::function<void()>* handler) {
    const MutexLock lock(handlers_mutex_);
    handlers_.insert(handler);
  }

  void RemoveHandler(const std::function<void()>* handler) {
    const MutexLock lock(handlers_mutex_);
    handlers_.erase(handler);
  }

  void ReportFailedStart() {
    const MutexLock lock(mutex_);
    has_start_failed_ = true;
    start_failed_.notify_one();
  }

  [[noreturn]] void Run() {
    pthread_setname_np(pthread_self(), "thread-monitor");
    LogThrottle log_throttle;
    while (true) {
      WaitForFailedStart();
      if (log_throttle.ShouldLog()) LogWarning("{}", MakeThreadShortageError());
      std::this_thread::sleep_for(kTaskStartRetryInterval);
      const MutexLock lock(handlers_mutex_);
      for (const std::function<void()>* handler : handlers_) (*handler)();
    }
  }

 private:
  void WaitForFailedStart() {
    MutexLock lock(mutex_);
    while (!std::exchange(has_start_failed_, false)) start_failed_.wait(lock);
  }

  Mutex handlers_mutex_;  // Acquired before any mutex of a handler.
  std::set<const std::function<void()>*> handlers_ ABSL_GUARDED_BY(handlers_mutex_);
  Mutex mutex_;  // Acquired last.
  std::condition_variable start_failed_;
  bool has_start_failed_ ABSL_GUARDED_BY(mutex_) = false;
};

ShortageMonitor& GetMonitor() {
  static auto* const monitor = new ShortageMonitor;  // Never destroyed: its thread never ends.
  return *monitor;
}

}  // namespace

Status MakeThreadShortageError() {
  return ResourceExhaustedError(
      "cannot start a thread or process; end other tasks, or raise the limit on tasks (pids.max, "
      "TasksMax, ulimit -u) or on memory");
}

std::jthread TryStartThread(std::function<void()> function) {
  is_start_optional = true;
  const absl::Cleanup restore_flag = [] { is_start_optional = false; };
  try {
    return std::jthread(std::move(function));
  } catch (const std::system_error&) {
    if (has_monitor) GetMonitor().ReportFailedStart();
    return {};
  }
}

bool TryStartDetachedThread(std::function<void()> function) {
  std::jthread thread = TryStartThread(std::move(function));
  if (!thread.joinable()) return false;
  thread.detach();
  return true;
}

bool StartThreadShortageMonitor() {
  if (!has_monitor) has_monitor = TryStartDetachedThread([] { GetMonitor().Run(); });
  return has_monitor;
}

bool HasThreadShortageMonitor() { return has_monitor; }

ThreadShortageHandler::ThreadShortageHandler(std::function<void()> handle_shortage)
    : handle_shortage_(std::move(handle_shortage)) {
  GetMonitor().AddHandler(&handle_shortage_);
}

ThreadShortageHandler::~ThreadShortageHandler() { GetMonitor().RemoveHandler(&handle_shortage_); }

// The linker option --wrap=pthread_create gives these symbols their meaning. It does not apply to a
// shared libstdc++, so in a sanitizer build std::thread still throws.
int CreateThread(pthread_t* thread, const pthread_attr_t* attributes, void* (*function)(void*),
                 void* argument) asm("__real_pthread_create");
[[gnu::used]] int CreateThreadOrWait(pthread_t* thread, const pthread_attr_t* attributes,
                                     void* (*function)(void*),
                                     void* argument) asm("__wrap_pthread_create");

int CreateThreadOrWait(pthread_t* thread, const pthread_attr_t* attributes,
                       void* (*function)(void*), void* argument) {
  while (true) {
    const int error_number = CreateThread(thread, attributes, function, argument);
    if (error_number != EAGAIN || is_start_optional || !has_monitor) return error_number;
    GetMonitor().ReportFailedStart();
    std::this_thread::sleep_for(kTaskStartRetryInterval);
  }
}

}  // namespace zenith
