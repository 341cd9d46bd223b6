// Operations that wait without a thread.
//
// An operation is a function that never blocks. If it lacks something, it starts the load through
// its LoadContext and returns a pending error. Its caller then registers a continuation, which runs
// the function again. That attempt finds the data, or the error, in the context.
#pragma once

#include <any>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "base/mutex.h"
#include "base/shared_bytes.h"
#include "base/thread_pool.h"
#include "fetch/fetcher.h"
#include "format/block.h"

namespace zenith {

inline Status MakePendingError() { return {StatusCode::kAborted, {}}; }
inline bool IsPending(const Status& status) { return absl::IsAborted(status); }

// The waits of one operation, and their outcomes. Thread-safe.
class LoadContext : public std::enable_shared_from_this<LoadContext> {
 public:
  using Outcome = StatusOr<SharedBytes>;

  static std::shared_ptr<LoadContext> Create(FetchPriority priority = FetchPriority::kDemand) {
    return std::make_shared<LoadContext>(priority);
  }
  // Use Create.
  explicit LoadContext(FetchPriority priority) : priority_(priority) {}

  FetchPriority priority() const { return priority_; }

  // Returns the function that ends the wait. Call it exactly once, from any thread and with no lock
  // held, because it may run the continuation.
  std::function<void()> BeginWait();

  // Like BeginWait, for a wait that EndLoad ends.
  void BeginLoad();
  void EndLoad(const BlockRef& block, const Outcome& outcome);
  // A verified reference proves that its block exists, so the error is never kNotFound.
  std::optional<Outcome> FindOutcome(const BlockRef& block) const;

  // Passes `function`, which may block, to `try_submit`, once per `name`. Returns a pending error
  // at first, and the function's result in later attempts.
  using TaskSubmitter = std::function<bool(std::function<void()> task)>;
  template <typename Result>
  StatusOr<Result> AwaitTask(const std::string& name, const TaskSubmitter& try_submit,
                             std::function<StatusOr<Result>()> function) {
    const auto run = [function = std::move(function)] {
      const StatusOr<Result> result = function();
      return TaskOutcome{result.status(), result.ok() ? std::any(*result) : std::any()};
    };
    const TaskOutcome outcome = AwaitUntypedTask(name, try_submit, run);
    ZENITH_RETURN_IF_ERROR(outcome.status);
    return std::any_cast<Result>(outcome.result);
  }

  // Call after an attempt that returned a pending error. `continuation` runs once, on the thread
  // that ends the last wait, or on this one if none is left.
  void SetContinuation(std::function<void()> continuation);
  // Blocks instead.
  void WaitUntilReady();
  // Runs the continuation now, if one is set. The waits continue.
  void Interrupt();
  bool WasInterrupted() const;

  // True if a load failed for a reason that may pass: no source answered, or the replies were
  // corrupt. Only an object that every source denies is known to be lost.
  bool HasTransientFailure() const;

 private:
  struct TaskOutcome {
    Status status;
    std::any result;
  };

  TaskOutcome AwaitUntypedTask(const std::string& name, const TaskSubmitter& try_submit,
                               std::function<TaskOutcome()> function);
  void EndWait();

  const FetchPriority priority_;
  mutable Mutex mutex_;
  size_t wait_count_ ABSL_GUARDED_BY(mutex_) = 0;
  std::function<void()> continuation_ ABSL_GUARDED_BY(mutex_);
  std::map<BlockRef, Outcome> load_outcomes_ ABSL_GUARDED_BY(mutex_);
  std::map<std::string, TaskOutcome> task_outcomes_ ABSL_GUARDED_BY(mutex_);
  bool was_interrupted_ ABSL_GUARDED_BY(mutex_) = false;
  bool has_transient_failure_ ABSL_GUARDED_BY(mutex_) = false;
};

using Attempt = std::function<Status(LoadContext& loads)>;

// Runs `attempt` until it returns no pending error, and passes that result to `on_done`. The first
// attempt runs on this thread, and the others on `pool`.
void RunAsynchronously(FetchPriority priority, ThreadPool& pool, Attempt attempt,
                       std::function<void(const Status&)> on_done);

// Runs every attempt on this thread, and blocks between them.
Status RunSynchronously(FetchPriority priority, const Attempt& attempt);

}  // namespace zenith
