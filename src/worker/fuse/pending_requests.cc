#include "worker/fuse/pending_requests.h"

#include <absl/container/flat_hash_map.h>
#include <pthread.h>

#include <cerrno>

#include "base/metrics.h"
#include "worker/fuse/fatal_signal.h"

namespace zenith {
namespace {

constexpr int kMaxContinuationThreads = 6;
constexpr std::chrono::milliseconds kMonitorInterval{200};
constexpr std::chrono::seconds kRetryInterval{1};

void SetPendingCountMetric(size_t request_count) {
  static Gauge& gauge = GetGauge("zenith_mount_pending_requests", "Requests that are waiting.");
  gauge.Set(static_cast<double>(request_count));
}

}  // namespace

PendingRequests::PendingRequests(const Channel& channel, RequestJournal& journal, Client& client,
                                 RequestHandler& handler)
    : channel_(channel),
      journal_(journal),
      client_(client),
      handler_(handler),
      continuation_pool_("fuse-resume", std::min(GetCoreCount(), kMaxContinuationThreads)),
      monitor_(&PendingRequests::RunMonitor, this) {}

PendingRequests::~PendingRequests() {
  {
    const MutexLock lock(mutex_);
    is_stopping_ = true;
    monitor_needed_.notify_one();
  }
  monitor_.join();
}

void PendingRequests::HandleRequest(const Request& request) {
  RequestContext call(client_);
  const Status result = handler_.HandleRequest(request, call);
  if (result.ok()) return;
  if (!IsPending(result)) return handler_.FailRequest(request, result);
  call.EndAttempt();
  if (const std::optional<size_t> slot_index = journal_.StoreRequest(request)) {
    return HandleResult(AddRequest(*slot_index, std::move(call), nullptr), result);
  }
  // The journal is full, so the request stays with its reader, and further ones in the kernel.
  Status final_result = result;
  for (; IsPending(final_result); final_result = handler_.HandleRequest(request, call)) {
    call.loads().WaitUntilReady();
  }
  if (!final_result.ok()) handler_.FailRequest(request, final_result);
}

void PendingRequests::ReplayRequest(size_t slot_index, std::function<void()> on_done) {
  const PendingPtr pending = AddRequest(slot_index, RequestContext(client_), std::move(on_done));
  pending->call.EndAttempt();
  HandleResult(pending, handler_.HandleRequest(pending->request, pending->call));
}

PendingRequests::PendingPtr PendingRequests::AddRequest(size_t slot_index, RequestContext call,
                                                        std::function<void()> on_done) {
  auto pending = std::make_shared<Pending>(
      Pending{slot_index, journal_.GetRequest(slot_index), std::move(call), std::move(on_done)});
  const MutexLock lock(mutex_);
  requests_.insert(pending);
  SetPendingCountMetric(requests_.size());
  if (std::exchange(is_monitor_idle_, false)) monitor_needed_.notify_one();
  return pending;
}

bool PendingRequests::ChangeState(Pending& pending, State from, State to) {
  const MutexLock lock(mutex_);
  if (pending.state != from) return false;
  pending.state = to;
  return true;
}

void PendingRequests::HandleResult(const PendingPtr& pending, const Status& result) {
  if (IsPending(result)) {
    ChangeState(*pending, State::kRunning, State::kWaiting);
    return pending->call.loads().SetContinuation([this, pending] { ResumeRequest(pending); });
  }
  if (result.ok()) return ReleaseRequest(pending);
  const bool may_retry = pending->call.loads().HasTransientFailure() &&
                         GetMonotonicTime() - pending->start_time < client_.GetPinnedRetryTime();
  if (may_retry && (pending->is_pinned || handler_.IsPinnedRequest(pending->request))) {
    pending->is_pinned = true;
    ChangeState(*pending, State::kRunning, State::kFailed);
    return;
  }
  handler_.FailRequest(pending->request, result);
  ReleaseRequest(pending);
}

void PendingRequests::ResumeRequest(const PendingPtr& pending) {
  const auto run_attempt = [this, pending] {
    if (!ChangeState(*pending, State::kWaiting, State::kRunning)) return ReleaseRequest(pending);
    HandleResult(pending, handler_.HandleRequest(pending->request, pending->call));
  };
  // A lone request delays no other on the thread that has loaded its data, and saves a wake-up.
  if (const MutexLock lock(mutex_);
      requests_.size() > 1 && continuation_pool_.TrySubmit(run_attempt)) {
    return;
  }
  run_attempt();
}

void PendingRequests::RetryIfDue(const PendingPtr& pending) {
  const MonotonicTime now = GetMonotonicTime();
  if (now - pending->retry_time < kRetryInterval) return;
  if (!ChangeState(*pending, State::kFailed, State::kWaiting)) return;
  pending->retry_time = now;
  pending->call.ResetLoads();
  ResumeRequest(pending);
}

void PendingRequests::CancelRequest(const PendingPtr& pending) {
  MutexLock lock(mutex_);
  if (pending->state != State::kWaiting && pending->state != State::kFailed) return;
  // The lock keeps the continuation from releasing the slot before the reply.
  channel_.SendError(pending->request, EINTR);
  const State previous_state = std::exchange(pending->state, State::kCancelled);
  lock.unlock();
  if (previous_state == State::kFailed) ReleaseRequest(pending);
}

void PendingRequests::ReleaseRequest(const PendingPtr& pending) {
  journal_.ReleaseSlot(pending->slot_index);
  if (pending->on_done) pending->on_done();
  const MutexLock lock(mutex_);
  requests_.erase(pending);
  SetPendingCountMetric(requests_.size());
  if (is_stopping_) monitor_needed_.notify_one();
}

void PendingRequests::RunMonitor() {
  pthread_setname_np(pthread_self(), "fuse-pending");
  MutexLock lock(mutex_);
  while (!is_stopping_ || !requests_.empty()) {
    is_monitor_idle_ = requests_.empty();
    if (is_monitor_idle_) {
      monitor_needed_.wait(lock);
      if (is_stopping_) continue;
    }
    monitor_needed_.wait_for(lock, kMonitorInterval);
    const std::vector<PendingPtr> requests(requests_.begin(), requests_.end());
    lock.unlock();
    absl::flat_hash_map<uint32_t, bool> is_killed_by_thread;
    for (const PendingPtr& pending : requests) {
      if (GetMonotonicTime() - pending->start_time < kMonitorInterval) continue;
      const auto [found, is_new] = is_killed_by_thread.try_emplace(pending->request.header().pid);
      if (is_new) found->second = HasFatalSignal(found->first);
      found->second ? CancelRequest(pending) : RetryIfDue(pending);
    }
    lock.lock();
  }
}

}  // namespace zenith
