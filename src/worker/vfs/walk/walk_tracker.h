#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include <atomic>
#include <condition_variable>
#include <optional>
#include <vector>

#include "base/mutex.h"
#include "worker/fuse/request.h"
#include "worker/fuse/thread_inspection.h"
#include "worker/inode/inode_table.h"

namespace zenith {

// Returns true for the requests that the kernel sends while it resolves a path, and for those whose
// answer describes the end of that walk.
inline bool IsWalkRequest(const fuse_in_header& header) {
  return header.opcode == FUSE_LOOKUP || header.opcode == FUSE_GETATTR ||
         header.opcode == FUSE_READLINK || header.opcode == FUSE_GETXATTR ||
         header.opcode == FUSE_LISTXATTR;
}

// One observation of a thread. WalkTracker sets the first three fields, and WalkMonitor the rest.
struct ThreadSample {
  enum class Sleep { kOutsideWalk, kInWalk, kUnknown };

  bool IsOutsideWalk() const {
    return state.activity != SchedulerState::Activity::kRunnable && sleep == Sleep::kOutsideWalk;
  }

  ThreadId thread_id = 0;
  uint32_t sequence = 0;
  uint64_t generation = 0;
  SchedulerState state;  // kRunnable if the thread may be waiting for this mount.
  Sleep sleep = Sleep::kOutsideWalk;
  Duration cpu_time{};
};

// A thread that waits for a reply sleeps like an idle one. Makes `sample` runnable unless its
// thread is not among `sender_ids`, which had a request unanswered while the sample was taken.
void ConfirmSleep(const std::optional<absl::flat_hash_set<ThreadId>>& sender_ids,
                  ThreadSample& sample);

// Keeps, for each thread, the oldest switch sequence number in which its current path walk may have
// begun, and whether that walk has used the one restart that the kernel allows. The kernel reports
// neither, so both are inferred from the order of the thread's requests and from samples of its
// scheduler state (journal/walk-restart.md). Once every walk is known to have begun in the live
// revision, the tracker is inactive and costs a request one atomic load.
//
// The state survives the process. Anonymous requests are ignored. Thread-safe.
class WalkTracker {
 public:
  // A thread that has used this much CPU time without a request has left the walk that it was in.
  static constexpr Duration kMaxWalkCpuTime = std::chrono::milliseconds(20);

  explicit WalkTracker(InodeTable* table);

  // No running walk began before this sequence number. It never decreases.
  uint32_t GetOldestSequence() const { return oldest_sequence_; }

  // Call for every request, before the two methods below. Idempotent.
  void ObserveRequest(const Request& request);
  // Returns true if the walk that sent `request` may have begun before `sequence`.
  bool MayPrecede(const Request& request, uint32_t sequence);
  // Like MayPrecede, but also requires that the walk got no reply since the switch to `sequence`.
  bool HasNoReplySince(const Request& request, uint32_t sequence);

  enum class Reply {
    kIntermediate,  // The walk may continue.
    kFinal,         // A regular file or an absent name.
    kRestart,       // ESTALE.
    kFailure,       // Any other error. Only for RecordError.
  };
  // Call before sending the reply to a LOOKUP or GETATTR.
  void RecordReply(const Request& request, Reply reply);
  // Call before answering any request with `error_number`. A restarted walk whose step fails has
  // ended once its thread sends another request. It keeps its age: the kernel discards the error of
  // a revalidation, and the walk continues if another thread's LOOKUP of that name succeeds.
  void RecordError(const Request& request, int error_number);

  // Returns true if the kernel must not cache the attributes of `directory_id`, because a request
  // for it was answered with kRestart. The kernel discards an error in the revalidation of a dentry
  // and repeats the LOOKUP, whereas a restarted walk first checks the directory's permissions.
  // Only that GETATTR tells the two apart.
  bool IsRestartDirectory(NodeId directory_id) const;

  // Calls `commit`, which increments the table's sequence number and returns true if a running walk
  // may have passed an entry that the switch changes. Returns false without
  // calling it while a restarted walk is running.
  bool TryCommitSwitch(absl::FunctionRef<bool()> commit);

  // The rest is for WalkMonitor.
  //
  // Returns false if a stop is requested.
  bool WaitUntilActive(const std::stop_token& stop_token);
  // Returns the sequence number for AddThreads, or nullopt if no listing is needed.
  std::optional<uint32_t> BeginThreadListing() const;
  void AddThreads(uint32_t sequence, const std::vector<ThreadId>& thread_ids);
  std::vector<ThreadSample> BeginSamples(bool only_restarted) const;
  void ApplySamples(const std::vector<ThreadSample>& samples);

 private:
  struct Walk {
    uint32_t first_sequence = 0;
    bool is_restarted = false;
    // The last request that RecordReply was called for.
    Reply last_reply = Reply::kIntermediate;
    uint32_t last_sequence = 0;
    uint64_t last_unique = 0;
    uint64_t last_fingerprint = 0;
    uint32_t reply_count = 0;
    uint64_t generation = 0;  // Changes when earlier samples become invalid.
    std::optional<ThreadSample> first_sample;
  };

  // FindWalk returns null if the sender needs no tracking.
  Walk* FindWalk(const Request& request) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void EndWalk(ThreadId thread_id, Walk& walk, uint32_t sequence)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void ApplySample(const ThreadSample& sample, Walk& walk) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void UpdateOldestSequence() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  InodeTable& table_;
  mutable Mutex mutex_;  // Changes of the atomics require it too.
  std::condition_variable_any activated_;
  std::atomic<bool> is_active_ = false;
  uint32_t sequence_ ABSL_GUARDED_BY(mutex_);
  std::atomic<uint32_t> oldest_sequence_;
  uint32_t unlisted_sequence_
      ABSL_GUARDED_BY(mutex_);  // The first_sequence of the threads that walks_ lacks.
  uint64_t next_generation_ ABSL_GUARDED_BY(mutex_) = 1;
  absl::flat_hash_map<ThreadId, Walk> walks_ ABSL_GUARDED_BY(mutex_);
  absl::flat_hash_set<NodeId> restart_directory_ids_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace zenith
