#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <condition_variable>
#include <functional>
#include <memory>
#include <thread>

#include "base/mutex.h"
#include "worker/fuse/channel.h"
#include "worker/fuse/job_ledger.h"
#include "worker/fuse/request_context.h"
#include "worker/fuse/request_journal.h"
#include "worker/fuse/tuning.h"
#include "worker/fuse/user_backlog.h"

namespace zenith {

// Thread-safe.
class RequestHandler {
 public:
  virtual ~RequestHandler() = default;

  // Sends the reply unless it returns an error. Never blocks: after a pending error it is called
  // again, once the waits of `call` have ended.
  virtual Status HandleRequest(const Request& request, RequestContext& call) = 0;
  // True if a job sent `request` through a pinned tree. May read /proc.
  virtual bool IsPinnedRequest(const Request& request) = 0;
  // False if the thread IDs of requests may be of another PID namespace than the daemon's.
  virtual bool HasOwnPidNamespace() const { return true; }
  // If true, the loads of `request` are interrupted once it has waited for 2 s. May read /proc.
  virtual bool IsUrgentRequest(const Request& /*request*/) { return false; }
  // Returns the path that the unanswered `request` concerns, or nullopt unless a job sent it.
  virtual std::optional<std::string> GetJobPath(const Request& /*request*/) { return std::nullopt; }
  virtual JobLedger& GetJobLedger() = 0;
  // Sends the reply for `error`.
  virtual void FailRequest(const Request& request, const Status& error) = 0;
};

// Runs the handler on requests, and keeps those that wait in the journal, where they occupy no
// thread. During an outage it repeats the requests of pinned jobs. No call waits: a request beyond
// the limits of its UserBacklog is queued or refused.
//
// The kernel keeps a killed process until its request is answered, so a monitor thread cancels the
// requests of threads that have a fatal signal. FUSE_INTERRUPT cannot tell which those are: it is
// sent for any signal, once per request, and an error for a signal with a handler would fail the
// job. The monitor also fails a request before the kernel's timeout would end the mount, and
// logs slow jobs. Thread-safe.
class PendingRequests {
 public:
  PendingRequests(const Channel& channel, RequestJournal& journal, Client& client,
                  RequestHandler& handler);
  // Waits until every request has ended.
  ~PendingRequests();

  // On return, `request` is answered or has been copied to the journal.
  void HandleRequest(const Request& request);
  // Handles the request in a slot of the journal. `on_done` runs after the reply.
  void ReplayRequest(size_t slot_index, std::function<void()> on_done = nullptr);

 private:
  enum class State {
    kQueued,    // In its UserBacklog, before its first attempt.
    kWaiting,   // For its continuation.
    kRunning,   // Exactly one thread may use the request.
    kFailed,    // It is pinned or has had corrupt replies. The monitor will repeat it.
    kCancelled  // It is answered, but its continuation has yet to run.
  };

  struct Pending {
    size_t slot_index = 0;
    Request request;  // In that slot.
    RequestContext call;
    std::function<void()> on_done;
    MonotonicTime start_time = GetMonotonicTime();
    // The earliest time of a repetition. Guarded by mutex_.
    MonotonicTime retry_time = start_time + fuse_tuning::kRetryInterval;
    State state = State::kRunning;  // Guarded by mutex_.
    uint64_t watch_id = 0;          // See JobWatches.
    bool is_pinned = false;
    bool is_absent = false;  // It last failed with kNotFound. Guarded by mutex_.
  };
  using PendingPtr = std::shared_ptr<Pending>;

  enum class Admission { kAttempt, kQueue, kRefuse };
  enum class CancelCause { kNoCaller, kTimeout, kUserLimit };

  Admission DecideAdmission(const fuse_in_header& header, bool is_attempted);
  void RefuseRequest(const Request& request) const;
  PendingPtr AddRequest(size_t slot_index, RequestContext call, State state)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Returns the ID of the watch that covers `request`, or 0.
  uint64_t BeginWatchedWait(const Request& request, bool is_queued);
  void QueueRead(size_t slot_index, RequestContext call, uint64_t watch_id);
  void ActivateReads(uint32_t user_id) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Returns false unless `pending` was in the state `from`.
  bool ChangeState(Pending& pending, State from, State to);
  // These two take a running request.
  void HandleResult(const PendingPtr& pending, const Status& result);
  void ReleaseRequest(const PendingPtr& pending);
  // Records a failure after corrupt replies. Returns true if a read of the live tree is repeated.
  bool RecordCorruption(MonotonicTime now);
  // These three take a waiting or cancelled request whose waits have ended.
  void ResumeRequest(const PendingPtr& pending);
  void SubmitAttempt(const PendingPtr& pending) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void RunAttempt(const PendingPtr& pending);
  // Does nothing unless `pending` is in one of `states`.
  void CancelRequest(const PendingPtr& pending, std::initializer_list<State> states,
                     CancelCause cause);
  void InspectRequest(const PendingPtr& pending, bool is_killed);
  // Returns the oldest waiting request of each thread, without its job.
  std::vector<SlowJobLog::Wait> ListWaits() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void RunMonitor();

  const Channel& channel_;
  RequestJournal& journal_;
  Client& client_;
  RequestHandler& handler_;

  Mutex mutex_;
  std::condition_variable monitor_needed_;
  absl::flat_hash_map<uint64_t, PendingPtr> requests_ ABSL_GUARDED_BY(mutex_);  // By `unique`.
  std::atomic<size_t> request_count_ = 0;          // The size of `requests_`.
  size_t read_count_ ABSL_GUARDED_BY(mutex_) = 0;  // The READs among `requests_`.
  absl::flat_hash_map<uint32_t, UserBacklog> backlogs_ ABSL_GUARDED_BY(mutex_);  // By user ID.
  MonotonicTime corruption_start_time_ ABSL_GUARDED_BY(mutex_);
  MonotonicTime corruption_expiry_time_ ABSL_GUARDED_BY(mutex_);
  bool is_monitor_idle_ ABSL_GUARDED_BY(mutex_) = false;
  bool is_stopping_ ABSL_GUARDED_BY(mutex_) = false;
  TaskPool pool_;
  std::thread monitor_;
};

}  // namespace zenith
