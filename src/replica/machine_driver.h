// Runs a state machine of src/replication on the real clock, threads and disk.
#pragma once

#include <condition_variable>
#include <functional>
#include <stop_token>
#include <thread>

#include "base/log_throttle.h"
#include "base/mutex.h"
#include "base/thread_pool.h"
#include "replica/record_file.h"
#include "replication/transition.h"

namespace zenith {

// What a server does for its machine. No function is called with the machine's lock held.
struct MachineHost {
  // These three may block.
  std::function<StatusOr<NodeStatus>(const replication::RequestStatus&)> request_status;
  std::function<replication::TaskFinished(replication::RunTask)> run_task;
  std::function<Status()> commit_empty_revision;
  std::function<void(const replication::AnswerOffer&)> answer_offer;
  // After each event, and before its actions begin.
  std::function<void()> on_change;
};

// Thread-safe. The machine's lock is never held during I/O, so Read never waits for a disk.
template <typename State>
class MachineDriver {
 public:
  MachineDriver(const Repository* repository, State state, MachineHost host)
      : repository_(*repository), host_(std::move(host)), state_(std::move(state)) {}

  // Fails if the repository has no manifest and the record cannot be stored: after a sync, nothing
  // else would show that the directory was empty.
  Status Start() {
    std::vector<replication::Action> actions = Handle(replication::Tick());
    const replication::NodeCore core = Read([](const State& state) { return state.core; });
    if (const bool is_empty = repository_.GetHead() == nullptr; is_empty || core.writing_record) {
      // The role must be durable before any sync.
      if (Status status = WriteNodeRecord(repository_, core.record); !status.ok() && is_empty)
        return status;
    }
    timer_thread_ = std::jthread(std::bind_front(&MachineDriver::RunTimer, this));
    StartActions(std::move(actions));
    return OkStatus();
  }

  // Starts no further action, and waits for the running ones, which the host must have cancelled.
  void Stop() {
    timer_thread_ = {};
    MutexLock lock(mutex_);
    is_stopped_ = true;
    lock.unlock();
    for (ThreadPool* pool : {&record_pool_, &task_pool_, &request_pool_}) pool->WaitUntilIdle();
  }

  void Dispatch(replication::Event event) { StartActions(Handle(std::move(event))); }

  // Dispatches `event` only if `check` accepts the state, with no other event in between.
  Status DispatchIf(const std::function<Status(const State&)>& check, replication::Event event) {
    MutexLock lock(mutex_);
    ZENITH_RETURN_IF_ERROR(check(state_));
    std::vector<replication::Action> actions = HandleLocked(std::move(event));
    lock.unlock();
    StartActions(std::move(actions));
    return OkStatus();
  }

  // Returns the result of `function` for the state. `function` must not block.
  template <typename Function>
  auto Read(const Function& function) const {
    const MutexLock lock(mutex_);
    return function(state_);
  }

  // Returns false if `timeout` passes, or a stop is requested, before `predicate` accepts the
  // state.
  bool WaitUntil(const std::function<bool(const State&)>& predicate,
                 Duration timeout = std::chrono::years(1), const std::stop_token& stop_token = {}) {
    MutexLock lock(mutex_);
    return changed_.wait_for(
        lock, stop_token, timeout,
        [&]() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) { return predicate(state_); });
  }

 private:
  std::vector<replication::Action> Handle(replication::Event event) {
    const MutexLock lock(mutex_);
    return HandleLocked(std::move(event));
  }

  std::vector<replication::Action> HandleLocked(replication::Event event)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    if (is_stopped_) return {};
    const std::shared_ptr<const RepositoryHead> head = repository_.GetHead();
    replication::Output output =
        HandleEvent(state_, std::move(event), {GetMonotonicTime(), head.get()});
    wake_time_ = output.wake_time;
    changed_.notify_all();
    return std::move(output.actions);
  }

  void RunTimer(const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      MutexLock lock(mutex_);
      const MonotonicTime wake_time = wake_time_;
      const bool has_changed = changed_.wait_until(
          lock, stop_token, std::min(wake_time, GetMonotonicTime() + std::chrono::hours(1)),
          [&]() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) { return wake_time_ != wake_time; });
      lock.unlock();
      if (!has_changed) Dispatch(replication::Tick());
    }
  }

  void StartActions(std::vector<replication::Action> actions) {
    if (Read([&](const State&) ABSL_NO_THREAD_SAFETY_ANALYSIS { return is_stopped_; })) return;
    if (host_.on_change) host_.on_change();
    for (replication::Action& action : actions) {
      std::visit([this](auto& typed_action) { this->StartAction(std::move(typed_action)); },
                 action);
    }
  }

  void Submit(ThreadPool& pool, std::function<replication::Event()> action) {
    // After Stop, the host may no longer exist. The queues hold far more than a machine requests.
    const MutexLock lock(mutex_);
    if (!is_stopped_) pool.Submit([this, action = std::move(action)] { Dispatch(action()); });
  }

  void StartAction(replication::StoreRecord store) {
    Submit(record_pool_, [this, store = std::move(store)] {
      return replication::RecordStored{WriteNodeRecord(repository_, store.record)};
    });
  }

  void StartAction(replication::RequestStatus request) {
    Submit(request_pool_, [this, request = std::move(request)] {
      return replication::StatusReceived{request.id, host_.request_status(request)};
    });
  }

  void StartAction(replication::RunTask task) {
    Submit(task_pool_, [this, task = std::move(task)] { return host_.run_task(task); });
  }

  void StartAction(replication::CommitEmptyRevision) {
    Submit(task_pool_,
           [this] { return replication::EmptyRevisionFinished{host_.commit_empty_revision()}; });
  }

  void StartAction(const replication::AnswerOffer& answer) { host_.answer_offer(answer); }

  void StartAction(const replication::WriteLog& log) {
    // Each retry loop of a machine has its own level.
    LogThrottle& throttle = log_throttles_[static_cast<size_t>(log.level)];
    if (log.recurring_error.ok() || throttle.ShouldLog(log.recurring_error)) {
      if (IsLogLevelEnabled(log.level)) WriteLogLine(log.level, log.text);
    }
  }

  const Repository& repository_;
  const MachineHost host_;
  std::array<LogThrottle, 4> log_throttles_;

  mutable Mutex mutex_;
  std::condition_variable_any changed_;
  State state_ ABSL_GUARDED_BY(mutex_);
  MonotonicTime wake_time_ ABSL_GUARDED_BY(mutex_) = MonotonicTime::max();
  bool is_stopped_ ABSL_GUARDED_BY(mutex_) = false;

  ThreadPool record_pool_{"record", /*max_threads=*/1};
  ThreadPool task_pool_{"replication", /*max_threads=*/2};
  // Requests that a query has abandoned run until their timeout.
  ThreadPool request_pool_{"status", /*max_threads=*/256};
  std::jthread timer_thread_;
};

}  // namespace zenith
