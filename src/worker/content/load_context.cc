#include "worker/content/load_context.h"

#include <future>
#include <utility>

namespace zenith {
namespace {

struct AsynchronousOperation : std::enable_shared_from_this<AsynchronousOperation> {
  void RunAttempt() {
    const Status status = attempt(*loads);
    if (!IsPending(status)) return on_done(status);
    loads->SetContinuation([self = shared_from_this()] {
      if (self->pool->TrySubmit([self] { self->RunAttempt(); })) return;
      self->on_done(ResourceExhaustedError("too many operations are waiting for a thread"));
    });
  }

  std::shared_ptr<LoadContext> loads;
  ThreadPool* pool = nullptr;
  Attempt attempt;
  std::function<void(const Status&)> on_done;
};

}  // namespace

std::function<void()> LoadContext::BeginWait() {
  BeginLoad();
  return [self = shared_from_this()] { self->EndWait(); };
}

void LoadContext::BeginLoad() {
  const MutexLock lock(mutex_);
  ++wait_count_;
}

void LoadContext::EndLoad(const BlockRef& block, const Outcome& outcome) {
  {
    const Status& status = outcome.status();
    const MutexLock lock(mutex_);
    has_transient_failure_ |=
        !status.ok() && !absl::IsNotFound(status) && !absl::IsCancelled(status);
    const bool is_ambiguous = absl::IsNotFound(status) || IsPending(status);
    load_outcomes_.insert_or_assign(block, is_ambiguous ? UnavailableError("{}", status) : outcome);
  }
  EndWait();
}

std::optional<LoadContext::Outcome> LoadContext::FindOutcome(const BlockRef& block) const {
  const MutexLock lock(mutex_);
  const auto found = load_outcomes_.find(block);
  if (found == load_outcomes_.end()) return std::nullopt;
  return found->second;
}

LoadContext::TaskOutcome LoadContext::AwaitUntypedTask(const std::string& name,
                                                       const TaskSubmitter& try_submit,
                                                       std::function<TaskOutcome()> function) {
  const MutexLock lock(mutex_);
  const auto [found, is_new] = task_outcomes_.try_emplace(name, TaskOutcome{MakePendingError()});
  if (!is_new) return found->second;
  const auto task = [self = shared_from_this(), name, function = std::move(function)] {
    TaskOutcome outcome = function();
    if (IsPending(outcome.status)) outcome.status = UnavailableError("{}", outcome.status);
    {
      const MutexLock task_lock(self->mutex_);
      self->task_outcomes_[name] = std::move(outcome);
    }
    self->EndWait();
  };
  if (try_submit(task)) {
    ++wait_count_;
  } else {
    found->second.status = ResourceExhaustedError("too many tasks are queued before {}", name);
  }
  return found->second;
}

void LoadContext::SetContinuation(std::function<void()> continuation) {
  if (const MutexLock lock(mutex_); wait_count_ > 0) {
    continuation_ = std::move(continuation);
    return;
  }
  continuation();
}

void LoadContext::WaitUntilReady() {
  const auto is_ready = std::make_shared<std::promise<void>>();
  const std::future<void> future = is_ready->get_future();
  SetContinuation([is_ready] { is_ready->set_value(); });
  future.wait();
}

void LoadContext::Interrupt() {
  MutexLock lock(mutex_);
  was_interrupted_ = true;
  const std::function<void()> continuation = std::exchange(continuation_, nullptr);
  lock.unlock();
  if (continuation) continuation();
}

bool LoadContext::WasInterrupted() const {
  const MutexLock lock(mutex_);
  return was_interrupted_;
}

bool LoadContext::HasTransientFailure() const {
  const MutexLock lock(mutex_);
  return has_transient_failure_;
}

void LoadContext::EndWait() {
  std::function<void()> continuation;
  if (const MutexLock lock(mutex_); --wait_count_ == 0) {
    continuation = std::exchange(continuation_, nullptr);
  }
  if (continuation) continuation();
}

void RunAsynchronously(FetchPriority priority, ThreadPool& pool, Attempt attempt,
                       std::function<void(const Status&)> on_done) {
  const auto operation = std::make_shared<AsynchronousOperation>();
  operation->loads = LoadContext::Create(priority);
  operation->pool = &pool;
  operation->attempt = std::move(attempt);
  operation->on_done = std::move(on_done);
  operation->RunAttempt();
}

Status RunSynchronously(FetchPriority priority, const Attempt& attempt) {
  const std::shared_ptr<LoadContext> loads = LoadContext::Create(priority);
  while (true) {
    if (Status status = attempt(*loads); !IsPending(status)) return status;
    loads->WaitUntilReady();
  }
}

}  // namespace zenith
