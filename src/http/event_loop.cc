#include "http/event_loop.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/timerfd.h>

#include <array>
#include <csignal>

#include "base/poll_policy.h"
#include "base/process.h"
#include "http/tuning.h"

namespace zenith {
namespace {

thread_local const EventLoop* current_loop = nullptr;

Status AddToEpoll(int epoll, int descriptor, uint32_t events) {
  epoll_event event{.events = events | EPOLLET, .data = {.fd = descriptor}};
  if (epoll_ctl(epoll, EPOLL_CTL_ADD, descriptor, &event) == 0) return OkStatus();
  return UnavailableError("{}", ErrnoError(errno, "cannot watch a descriptor"));
}

}  // namespace

StatusOr<std::shared_ptr<EventLoop>> EventLoop::Start(Duration max_poll_time) {
  auto loop = std::make_shared<EventLoop>();
  loop->epoll_.Reset(epoll_create1(EPOLL_CLOEXEC));
  loop->wakeup_event_.Reset(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  loop->timer_.Reset(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC | TFD_NONBLOCK));
  if (!loop->epoll_.is_valid() || !loop->wakeup_event_.is_valid() || !loop->timer_.is_valid()) {
    return ErrnoError(errno, "cannot create an event loop");
  }
  // Both are edge-triggered, so neither is ever read.
  ZENITH_RETURN_IF_ERROR(AddToEpoll(loop->epoll_.get(), loop->wakeup_event_.get(), EPOLLIN));
  ZENITH_RETURN_IF_ERROR(AddToEpoll(loop->epoll_.get(), loop->timer_.get(), EPOLLIN));
  loop->thread_ = std::thread(&EventLoop::Run, loop.get(), max_poll_time);
  return loop;
}

bool EventLoop::Post(Task task) {
  MutexLock lock(queue_mutex_);
  if (is_stopping_) return false;
  tasks_.push_back(std::move(task));
  const bool had_tasks = has_tasks_.exchange(true);
  lock.unlock();
  if (!had_tasks && !IsCurrent()) Wake();
  return true;
}

bool EventLoop::Dispatch(Task task) {
  if (current_loop != nullptr) return Post(std::move(task));
  MutexLock lock(run_mutex_, std::try_to_lock);
  if (!lock || has_tasks_ || is_stopping_) return Post(std::move(task));
  current_loop = this;
  std::exchange(task, nullptr)();
  current_loop = nullptr;
  lock.unlock();
  if (GetMonotonicTime() < next_poll_time_.load()) return true;
  // The thread's wake-up overlaps with the round trip of a request that `task` has sent.
  expects_response_ = true;
  Wake();
  return true;
}

void EventLoop::Schedule(Duration delay, Task task) {
  if (delay <= Duration(0)) {
    Post(std::move(task));
    return;
  }
  const MonotonicTime due_time = GetMonotonicTime() + delay;
  const MutexLock lock(queue_mutex_);
  if (is_stopping_) return;
  const auto timer = timers_.emplace(due_time, std::move(task));
  if (timer == timers_.begin()) ArmTimer(due_time);
}

void EventLoop::Stop(Task last_task) {
  {
    const MutexLock lock(queue_mutex_);
    tasks_.push_back(std::move(last_task));
    has_tasks_ = true;
    is_stopping_ = true;
  }
  Wake();
  thread_.join();
}

bool EventLoop::IsCurrent() const { return current_loop == this; }

Status EventLoop::Watch(int descriptor, Task handler) {
  run_mutex_.AssumeHeld();
  if (!handlers_.insert_or_assign(descriptor, std::move(handler)).second) return OkStatus();
  return AddToEpoll(epoll_.get(), descriptor, EPOLLIN | EPOLLOUT);
}

void EventLoop::Unwatch(int descriptor) {
  run_mutex_.AssumeHeld();
  if (handlers_.erase(descriptor) > 0) epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, descriptor, nullptr);
}

void EventLoop::Run(Duration max_poll_time) {
  pthread_setname_np(pthread_self(), "http-client");
  BlockSignals({SIGPIPE});  // OpenSSL writes to sockets without MSG_NOSIGNAL.
  current_loop = this;
  PollPolicy poll_policy(max_poll_time, [] { return HasIdleCore(0); });
  std::array<epoll_event, 256> events;
  while (true) {
    int event_count = 0;
    const auto wait_for_events = [&](int timeout_ms) {
      event_count = epoll_wait(epoll_.get(), events.data(), events.size(), timeout_ms);
      return event_count > 0;
    };
    if (expects_response_.exchange(false) && !has_tasks_) {
      poll_policy.PollUntil([&] { return wait_for_events(0); });
      if (event_count <= 0) next_poll_time_ = GetMonotonicTime() + http_tuning::kPollBackoff;
    }
    if (event_count <= 0) wait_for_events(has_tasks_ ? 0 : -1);
    const MutexLock lock(run_mutex_);
    bool is_timer_due = false;
    for (int index = 0; index < event_count; ++index) {
      const int descriptor = events[index].data.fd;
      is_timer_due |= descriptor == timer_.get();
      const auto found = handlers_.find(descriptor);
      if (found == handlers_.end()) continue;
      const Task handler = found->second;  // It may replace itself.
      handler();
    }
    if (!RunPostedTasks()) return DiscardTimers();
    // Timers come last, so that a pause of this process does not look like a pause of a server.
    if (is_timer_due) RunDueTimers();
  }
}

void EventLoop::Wake() const { eventfd_write(wakeup_event_.get(), 1); }

bool EventLoop::RunPostedTasks() {
  if (!has_tasks_) return true;
  MutexLock lock(queue_mutex_);
  std::vector<Task> tasks = std::exchange(tasks_, {});
  has_tasks_ = false;
  const bool is_last_batch = is_stopping_;
  lock.unlock();
  for (Task& task : tasks) std::exchange(task, nullptr)();
  return !is_last_batch;
}

void EventLoop::RunDueTimers() {
  const MonotonicTime now = GetMonotonicTime();
  while (true) {
    MutexLock lock(queue_mutex_);
    if (timers_.empty() || is_stopping_) return;
    if (timers_.begin()->first > now) return ArmTimer(timers_.begin()->first);
    const auto timer = timers_.extract(timers_.begin());
    lock.unlock();
    timer.mapped()();
  }
}

void EventLoop::DiscardTimers() {
  decltype(timers_) timers;  // Destroyed outside the lock, because a destructor may call Post.
  const MutexLock lock(queue_mutex_);
  timers.swap(timers_);
}

void EventLoop::ArmTimer(MonotonicTime due_time) {
  const int64_t nanoseconds = Duration(due_time.time_since_epoch()).count();
  const itimerspec setting{.it_value = {nanoseconds / 1'000'000'000, nanoseconds % 1'000'000'000}};
  timerfd_settime(timer_.get(), TFD_TIMER_ABSTIME, &setting, nullptr);
}

}  // namespace zenith
