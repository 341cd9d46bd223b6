// Keeps a long-running process alive while the kernel refuses new threads, as under a task limit
// that it shares with a job. Thread-safe.
//
// After StartThreadShortageMonitor, std::thread, std::jthread and std::async wait for the end of a
// shortage instead of throwing. Code that must not wait uses TryStartThread or a ThreadPool.
#pragma once

#include <functional>
#include <thread>

#include "base/clock.h"
#include "base/status.h"

namespace zenith {

// Between two attempts to start a thread or a process.
inline constexpr Duration kTaskStartRetryInterval = std::chrono::milliseconds(50);

// Names the possible causes of a shortage, and the remedy.
Status MakeThreadShortageError();

// Returns a thread that is not joinable if none can start now. Never waits.
std::jthread TryStartThread(std::function<void()> function);
// Returns false if no thread can start now. Never waits.
bool TryStartDetachedThread(std::function<void()> function);

// Starts the thread that logs a shortage and calls each ThreadShortageHandler. Returns false if it
// cannot start now. Call it until it succeeds, after blocking signals and before creating pools.
bool StartThreadShortageMonitor();
bool HasThreadShortageMonitor();

// Has `handle_shortage` called, on the monitor's thread, kTaskStartRetryInterval after a thread
// could not start. That function must not block, nor create or destroy a handler.
class ThreadShortageHandler {
 public:
  explicit ThreadShortageHandler(std::function<void()> handle_shortage);
  // Waits for a running call.
  ~ThreadShortageHandler();
  ThreadShortageHandler(const ThreadShortageHandler&) = delete;
  ThreadShortageHandler& operator=(const ThreadShortageHandler&) = delete;

 private:
  const std::function<void()> handle_shortage_;
};

}  // namespace zenith
