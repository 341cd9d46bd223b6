#pragma once

#include <functional>
#include <memory>
#include <utility>
#include <variant>

#include "worker/client.h"
#include "worker/fuse/cancellation.h"
#include "worker/fuse/task_pool.h"

namespace zenith {

// What a request keeps from one attempt to the next. Not thread-safe.
class RequestContext {
 public:
  RequestContext(Client& client, TaskPool& pool, uint32_t user_id)
      : client_(&client), pool_(&pool), user_id_(user_id) {}

  LoadContext& loads() const { return *loads_; }
  // Returns pending errors.
  const TreeReader& reader() const { return reader_; }

  // LoadContext::AwaitTask in the queue of `kind` and the request's user. After TryCancelTasks, a
  // `function` that has not started does not run.
  template <typename Result>
  StatusOr<Result> AwaitTask(const std::string& name, TaskKind kind,
                             std::function<StatusOr<Result>()> function) {
    return loads_->AwaitTask<Result>(
        name, std::bind_front(&TaskPool::TrySubmit, pool_, kind, user_id_),
        [cancellation = GetCancellation(), function = std::move(function)] {
          return cancellation->IsCancelled() ? CancelledError("the request was cancelled")
                                             : function();
        });
  }
  // AwaitTask for a function without a result.
  Status AwaitAction(const std::string& name, TaskKind kind, std::function<void()> action) {
    const auto task = [action = std::move(action)] {
      action();
      return std::monostate();
    };
    return AwaitTask<std::monostate>(name, kind, task).status();
  }
  // Returns a pending error, after which the next attempt starts in `delay`.
  Status DelayNextAttempt(Duration delay) {
    total_delay_ += delay;
    const auto sleep = [end_time = GetMonotonicTime() + delay, end_wait = loads_->BeginWait()] {
      std::this_thread::sleep_until(end_time);
      end_wait();
    };
    if (!pool_->TrySubmit(TaskKind::kDelay, user_id_, sleep)) sleep();
    return MakePendingError();
  }
  Duration total_delay() const { return total_delay_; }
  // Returns false if a task has committed to its effect. The request must then wait for that task.
  bool TryCancelTasks() { return cancellation_ == nullptr || cancellation_->TryCancel(); }
  std::shared_ptr<Cancellation> GetCancellation() {
    if (cancellation_ == nullptr) cancellation_ = std::make_shared<Cancellation>();
    return cancellation_;
  }

  // Forgets all outcomes, so that the next attempt repeats the loads that failed.
  void ResetLoads() {
    is_retry_allowed_ = false;
    loads_ = LoadContext::Create();
    reader_ = client_->MakeReader(*loads_);
  }

  // Makes the error of this attempt repeat the request, like a pinned read in an outage.
  void AllowRetry() { is_retry_allowed_ = true; }
  bool is_retry_allowed() const { return is_retry_allowed_; }

  bool is_first_attempt() const { return is_first_attempt_; }
  void EndAttempt() { is_first_attempt_ = false; }
  bool is_observed() const { return is_observed_; }
  // Returns true the first time.
  bool MarkObserved() { return !std::exchange(is_observed_, true); }

 private:
  Client* client_;
  TaskPool* pool_;
  uint32_t user_id_;
  std::shared_ptr<Cancellation> cancellation_;  // Null until there is a task.
  std::shared_ptr<LoadContext> loads_ = LoadContext::Create();
  TreeReader reader_ = client_->MakeReader(*loads_);
  Duration total_delay_{};
  bool is_first_attempt_ = true;
  bool is_observed_ = false;
  bool is_retry_allowed_ = false;
};

}  // namespace zenith
