#include "worker/fuse/pending_requests.h"

#include <pthread.h>

#include <algorithm>
#include <cerrno>

#include "base/logging.h"
#include "base/metrics.h"
#include "worker/fuse/thread_inspection.h"
#include "worker/fuse/tuning.h"

namespace zenith {
namespace {

void SetPendingCountMetric(size_t request_count) {
  static Gauge& gauge = GetGauge("zenith_mount_pending_requests", "Requests that are waiting.");
  gauge.Set(static_cast<double>(request_count));
}

SlowJobLog::Cause GetWaitCause(const fuse_in_header& header) {
  using enum SlowJobLog::Cause;
  if (header.opcode == FUSE_IOCTL) return kRevision;
  return header.opcode == FUSE_READ ? kContent : kCatalog;
}

}  // namespace

PendingRequests::PendingRequests(const Channel& channel, RequestJournal& journal, Client& client,
                                 RequestHandler& handler)
    : channel_(channel),
      journal_(journal),
      client_(client),
      handler_(handler),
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
  RequestContext call(client_, pool_, request.header().uid);
  Admission admission = DecideAdmission(request.header(), /*is_attempted=*/false);
  if (admission == Admission::kAttempt) {
    const Status result = handler_.HandleRequest(request, call);
    if (result.ok()) return;
    if (!IsPending(result)) return handler_.FailRequest(request, result);
    call.EndAttempt();
    admission = DecideAdmission(request.header(), /*is_attempted=*/true);
  }
  const std::optional<size_t> slot_index =
      admission == Admission::kRefuse ? std::nullopt : journal_.StoreRequest(request);
  if (!slot_index) {
    if (call.TryCancelTasks()) RefuseRequest(request);  // Otherwise the task replies.
    return;
  }
  const uint64_t watch_id = BeginWatchedWait(request, admission == Admission::kQueue);
  if (admission == Admission::kQueue) return QueueRead(*slot_index, std::move(call), watch_id);
  MutexLock lock(mutex_);
  const PendingPtr pending = AddRequest(*slot_index, std::move(call), State::kRunning);
  pending->watch_id = watch_id;
  lock.unlock();
  HandleResult(pending, MakePendingError());
}

void PendingRequests::ReplayRequest(size_t slot_index, std::function<void()> on_done) {
  const fuse_in_header header = journal_.GetRequest(slot_index).header();
  RequestContext call(client_, pool_, header.uid);
  call.EndAttempt();
  MutexLock lock(mutex_);
  // A daemon that was killed right after StoreRequest has also left the request in its buffer.
  const PendingPtr pending = requests_.contains(header.unique)
                                 ? nullptr
                                 : AddRequest(slot_index, std::move(call), State::kRunning);
  lock.unlock();
  if (pending == nullptr) {
    journal_.ReleaseSlot(slot_index);
    if (on_done) on_done();
    return;
  }
  pending->on_done = std::move(on_done);
  HandleResult(pending, handler_.HandleRequest(pending->request, pending->call));
}

// The attempt of a READ, LOOKUP or IOCTL can start work that outlasts a refusal, so the limits
// apply before it. Other requests, such as FORGET, are always attempted.
PendingRequests::Admission PendingRequests::DecideAdmission(const fuse_in_header& header,
                                                            bool is_attempted) {
  const bool is_limited_early =
      header.opcode == FUSE_READ || header.opcode == FUSE_LOOKUP || header.opcode == FUSE_IOCTL;
  if (request_count_ < UserBacklog::GetMaxActiveReadCount() || is_attempted == is_limited_early)
    return Admission::kAttempt;
  const MutexLock lock(mutex_);
  const auto backlog = backlogs_.find(header.uid);
  if (backlog == backlogs_.end()) return Admission::kAttempt;
  if (backlog->second.IsFull(requests_.size())) return Admission::kRefuse;
  return header.opcode == FUSE_READ && backlog->second.MustQueueReads(read_count_)
             ? Admission::kQueue
             : Admission::kAttempt;
}

// A refusal is no I/O error of the mount, or one user could make the worker unhealthy. Any error of
// a LOOKUP but ENOMEM and EINTR invalidates the dentry, and detaches the mounts below it.
void PendingRequests::RefuseRequest(const Request& request) const {
  static Counter& refusal_count = GetCounter("zenith_mount_refused_requests_total",
                                             "Requests of users who had too many waiting.");
  refusal_count.Increment();
  channel_.SendError(request, request.header().opcode == FUSE_IOCTL ? EAGAIN : ENOMEM);
}

PendingRequests::PendingPtr PendingRequests::AddRequest(size_t slot_index, RequestContext call,
                                                        State state) {
  auto pending = std::make_shared<Pending>(
      Pending{slot_index, journal_.GetRequest(slot_index), std::move(call)});
  pending->state = state;
  // The kernel's request timeout does not start again with a new daemon.
  pending->start_time = journal_.GetStoreTime(slot_index);
  const fuse_in_header& header = pending->request.header();
  if (state != State::kQueued) backlogs_[header.uid].AddActiveRequest(header);
  requests_[header.unique] = pending;
  if (header.opcode == FUSE_READ) ++read_count_;
  SetPendingCountMetric(request_count_ = requests_.size());
  if (std::exchange(is_monitor_idle_, false)) monitor_needed_.notify_one();
  return pending;
}

uint64_t PendingRequests::BeginWatchedWait(const Request& request, bool is_queued) {
  const fuse_in_header& header = request.header();
  JobWatches& watches = handler_.GetJobLedger().watches();
  // The control commands are those of `zenith run` itself.
  const uint64_t watch_id = header.opcode == FUSE_IOCTL ? 0 : watches.FindWatch(header);
  if (watch_id == 0) return 0;
  const std::string path = handler_.GetJobPath(request).value_or("/");
  watches.BeginWait(watch_id, header.unique,
                    is_queued ? SlowJobLog::Cause::kUserLimit : GetWaitCause(header), path);
  return watch_id;
}

void PendingRequests::QueueRead(size_t slot_index, RequestContext call, uint64_t watch_id) {
  MutexLock lock(mutex_);
  const PendingPtr pending = AddRequest(slot_index, std::move(call), State::kQueued);
  pending->watch_id = watch_id;
  const Request request = pending->request;
  const uint32_t user_id = request.header().uid;
  const std::optional<uint64_t> refused_unique =
      backlogs_[user_id].AddQueuedRead(request, read_count_);
  const PendingPtr refused = refused_unique ? requests_.at(*refused_unique) : nullptr;
  ActivateReads(user_id);  // Active ones may have ended since the admission.
  lock.unlock();
  if (refused != nullptr) CancelRequest(refused, {State::kQueued}, CancelCause::kUserLimit);
}

void PendingRequests::ActivateReads(uint32_t user_id) {
  UserBacklog& backlog = backlogs_[user_id];
  while (const std::optional<uint64_t> unique = backlog.ActivateRead(read_count_)) {
    const PendingPtr& pending = requests_.at(*unique);
    if (pending->state != State::kQueued) continue;
    pending->state = State::kWaiting;
    SubmitAttempt(pending);
  }
  if (backlog.IsEmpty()) backlogs_.erase(user_id);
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
  const RequestContext& call = pending->call;
  const MonotonicTime now = GetMonotonicTime();
  const Duration wait_time = now - pending->start_time;
  const bool is_corrupt = absl::IsDataLoss(result) && call.loads().HasTransientFailure();
  const bool is_pinned_retry =
      wait_time < client_.GetPinnedRetryTime() &&
      (call.is_retry_allowed() ||
       (call.loads().HasTransientFailure() &&
        (pending->is_pinned || handler_.IsPinnedRequest(pending->request))));
  const bool is_live_retry =
      is_corrupt && RecordCorruption(now) && handler_.GetJobPath(pending->request);
  if (is_pinned_retry || is_live_retry) {
    pending->is_pinned |= is_pinned_retry;
    // A revision that no source has is no fault of the mount, and any user can wait for one.
    const bool is_absent = call.is_retry_allowed() && absl::IsNotFound(result);
    if (!is_absent) client_.ReportStall(/*has_failed=*/true);
    const MutexLock lock(mutex_);
    pending->is_absent = is_absent;
    pending->state = State::kFailed;
    // Unlike in an outage, each repetition downloads the object past the site's caches.
    if (is_corrupt) pending->retry_time = std::max(pending->retry_time, now + wait_time / 4);
    return;
  }
  handler_.FailRequest(pending->request, result);
  ReleaseRequest(pending);
}

// A link can recover, and a replica repairs its copy. But the kernel repeats a failed read, and a
// program tries further files, so all reads share one timeout until the corruption has ceased.
bool PendingRequests::RecordCorruption(MonotonicTime now) {
  const MutexLock lock(mutex_);
  if (now >= corruption_expiry_time_) corruption_start_time_ = now;
  corruption_expiry_time_ = now + fuse_tuning::kCorruptionLifetime;
  return now - corruption_start_time_ <
         std::min(client_.GetFetchTimeout(), fuse_tuning::kMaxCorruptionRetryTime);
}

void PendingRequests::ResumeRequest(const PendingPtr& pending) {
  // A lone request delays no other on the thread that has loaded its data, and saves a wake-up.
  if (const MutexLock lock(mutex_); requests_.size() > 1) return SubmitAttempt(pending);
  RunAttempt(pending);
}

void PendingRequests::SubmitAttempt(const PendingPtr& pending) {
  static_assert(TaskPool::kMaxQueuedTasks > std::tuple_size_v<decltype(JournalStorage::slots)>,
                "TrySubmit must not fail");
  pool_.TrySubmit(TaskKind::kAttempt, pending->request.header().uid,
                  [this, pending] { RunAttempt(pending); });
}

void PendingRequests::RunAttempt(const PendingPtr& pending) {
  if (!ChangeState(*pending, State::kWaiting, State::kRunning)) return ReleaseRequest(pending);
  const Status result = handler_.HandleRequest(pending->request, pending->call);
  pending->call.EndAttempt();
  HandleResult(pending, result);
}

void PendingRequests::CancelRequest(const PendingPtr& pending, std::initializer_list<State> states,
                                    CancelCause cause) {
  MutexLock lock(mutex_);
  if (std::ranges::count(states, pending->state) == 0 || !pending->call.TryCancelTasks()) return;
  // The lock keeps the continuation from releasing the slot before the reply.
  if (cause == CancelCause::kTimeout) {
    handler_.FailRequest(pending->request,
                         DeadlineExceededError("the kernel's request timeout is {} s",
                                               journal_.request_timeout_seconds()));
  } else if (cause == CancelCause::kUserLimit) {
    RefuseRequest(pending->request);
  } else {
    channel_.SendError(pending->request, EINTR);
  }
  const State previous_state = std::exchange(pending->state, State::kCancelled);
  lock.unlock();
  if (previous_state != State::kWaiting) ReleaseRequest(pending);
}

void PendingRequests::ReleaseRequest(const PendingPtr& pending) {
  journal_.ReleaseSlot(pending->slot_index);
  if (pending->on_done) pending->on_done();
  const fuse_in_header& header = pending->request.header();
  const MutexLock lock(mutex_);
  if (pending->watch_id != 0) {
    using enum SlowJobLog::Cause;
    const auto cause =
        pending->is_pinned ? std::optional(pending->is_absent ? kRevision : kOutage) : std::nullopt;
    handler_.GetJobLedger().watches().EndWait(pending->watch_id, header.unique, cause);
  }
  requests_.erase(header.unique);
  if (header.opcode == FUSE_READ) --read_count_;
  backlogs_[header.uid].RemoveRequest(header);
  ActivateReads(header.uid);
  SetPendingCountMetric(request_count_ = requests_.size());
  if (is_stopping_) monitor_needed_.notify_one();
}

void PendingRequests::InspectRequest(const PendingPtr& pending, bool is_killed) {
  using enum State;
  const fuse_in_header& header = pending->request.header();
  const MonotonicTime now = GetMonotonicTime();
  const uint64_t timeout_seconds = journal_.request_timeout_seconds();
  if (is_killed)
    return CancelRequest(pending, {kQueued, kWaiting, kFailed}, CancelCause::kNoCaller);
  if (timeout_seconds != 0 &&
      ToSeconds(now - pending->start_time) >=
          static_cast<double>(timeout_seconds - fuse_tuning::kTimeoutMarginSeconds))
    return CancelRequest(pending, {kQueued, kWaiting, kFailed}, CancelCause::kTimeout);
  // Read-ahead outlives its thread. Its running loads may serve others, but it starts no more.
  if (handler_.HasOwnPidNamespace() && HasExited(header.pid))
    return CancelRequest(pending, {kQueued, kFailed}, CancelCause::kNoCaller);
  if (header.opcode != FUSE_IOCTL && now - pending->start_time >= fuse_tuning::kLongWaitTime) {
    MutexLock lock(mutex_);
    const bool is_absent = pending->is_absent;
    lock.unlock();
    if (!is_absent) client_.ReportStall(/*has_failed=*/false);
  }
  if (now - pending->start_time >= fuse_tuning::kUrgentWaitTime &&
      handler_.IsUrgentRequest(pending->request))
    pending->call.loads().Interrupt();
  {
    const MutexLock lock(mutex_);
    if (pending->state != kFailed || now < pending->retry_time) return;
    pending->state = kWaiting;
    pending->retry_time = now + fuse_tuning::kRetryInterval;
  }
  pending->call.ResetLoads();
  ResumeRequest(pending);
}

std::vector<SlowJobLog::Wait> PendingRequests::ListWaits() {
  using enum SlowJobLog::Cause;
  absl::flat_hash_map<uint32_t, const Pending*> oldest_by_thread;
  for (const auto& [unique, pending] : requests_) {
    // In these two states the reply may have been sent, and the node freed.
    if (pending->state == State::kRunning || pending->state == State::kCancelled) continue;
    const Pending*& oldest = oldest_by_thread[pending->request.header().pid];
    if (oldest == nullptr || pending->start_time < oldest->start_time) oldest = pending.get();
  }
  std::vector<SlowJobLog::Wait> waits;
  for (const auto& [thread_id, pending] : oldest_by_thread) {
    if (waits.size() == fuse_tuning::kMaxSampledThreadCount) break;
    std::optional<std::string> path = handler_.GetJobPath(pending->request);
    if (!path) continue;
    const fuse_in_header& header = pending->request.header();
    SlowJobLog::Cause cause = GetWaitCause(header);
    if (pending->is_pinned) cause = kOutage;
    if (header.opcode == FUSE_IOCTL || pending->is_absent) cause = kRevision;
    if (pending->state == State::kQueued) cause = kUserLimit;
    waits.push_back({0, thread_id, header.uid, cause, GetMonotonicTime() - pending->start_time,
                     *std::move(path)});
  }
  return waits;
}

void PendingRequests::RunMonitor() {
  pthread_setname_np(pthread_self(), "fuse-pending");
  MutexLock lock(mutex_);
  JobLedger& jobs = handler_.GetJobLedger();
  while (!is_stopping_ || !requests_.empty()) {
    is_monitor_idle_ = requests_.empty() && !jobs.NeedsSamples();
    if (is_monitor_idle_) {
      monitor_needed_.wait(lock);
      if (is_stopping_) continue;
    }
    monitor_needed_.wait_for(lock, fuse_tuning::kMonitorInterval);
    const auto requests = requests_;
    std::vector<SlowJobLog::Wait> waits = ListWaits();
    lock.unlock();
    jobs.AddSample(std::move(waits), fuse_tuning::kMonitorInterval);
    absl::flat_hash_map<uint32_t, bool> is_killed_by_thread;
    for (const auto& [unique, pending] : requests) {
      if (GetMonotonicTime() - pending->start_time < fuse_tuning::kMonitorInterval) continue;
      const auto [found, is_new] = is_killed_by_thread.try_emplace(pending->request.header().pid);
      if (is_new) found->second = HasFatalSignal(found->first);
      InspectRequest(pending, /*is_killed=*/found->second);
    }
    lock.lock();
  }
}

}  // namespace zenith
