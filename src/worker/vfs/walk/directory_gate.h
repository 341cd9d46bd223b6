#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include <atomic>
#include <functional>
#include <optional>
#include <string>

#include "base/mutex.h"
#include "worker/fuse/thread_inspection.h"

namespace zenith {

// A path walk that has the attributes of a directory takes its next step from the kernel's cache,
// without a request that could restart it. If a switch came between the two, the walk could end at
// an added subdirectory. So just before a switch, the gate holds the GETATTR requests for the
// parents of added directories until the earlier senders have taken that step. Thread-safe.
class DirectoryGate {
 public:
  // Returns true if the running switch may add a subdirectory to the live directory `path`.
  using PathFilter = std::function<bool(const std::string& path)>;
  // Runs `action`, and returns the threads that had a LOOKUP in such a directory unanswered during
  // it, or nullopt if they are unknown.
  using LookupSenderLister =
      std::function<std::optional<absl::flat_hash_set<ThreadId>>(absl::FunctionRef<void()> action)>;

  DirectoryGate(PathFilter is_guarded, LookupSenderLister list_lookup_senders)
      : is_guarded_(std::move(is_guarded)), list_lookup_senders_(std::move(list_lookup_senders)) {}

  // Returns false if the GETATTR of `path` by `thread_id` is held. Otherwise returns the result of
  // `try_send_reply`, which does not overlap SetClosed.
  bool TryPass(ThreadId thread_id, const std::string& path,
               absl::FunctionRef<bool()> try_send_reply);
  // Records that `thread_id` uses the live tree. TryPass does that too.
  void AddReader(ThreadId thread_id);
  // Assumes that each reader has passed a guarded directory without a request. Other threads are
  // left to WalkGuard's refusal, so that a starved thread of another program delays no switch.
  void MarkReadersPassed();

  void SetClosed(bool is_closed);
  // Returns a thread that passed a guarded directory before the last SetClosed and may not have
  // taken its next step, or nullopt. Call it repeatedly, from one thread.
  std::optional<ThreadId> FindBlockingThread();
  // Opens the gate and forgets all passes.
  void Reset();

 private:
  struct Pass {
    uint64_t generation = 0;
    std::optional<Duration> cpu_deadline;  // Set by the first sample.
  };

  const PathFilter is_guarded_;
  const LookupSenderLister list_lookup_senders_;
  std::atomic<bool> has_waiting_writer_ = false;  // Overlapping readers would starve it.
  SharedMutex reply_mutex_;
  bool is_closed_ ABSL_GUARDED_BY(reply_mutex_) = false;
  Mutex mutex_;
  uint64_t generation_ ABSL_GUARDED_BY(mutex_) = 0;  // Counts the calls of SetClosed.
  absl::flat_hash_map<ThreadId, Pass> passes_ ABSL_GUARDED_BY(mutex_);
  absl::flat_hash_set<ThreadId> reader_ids_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace zenith
