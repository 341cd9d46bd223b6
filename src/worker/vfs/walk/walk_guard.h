#pragma once

#include <thread>

#include "worker/vfs/mount_context.h"
#include "worker/vfs/switch_plan.h"
#include "worker/vfs/walk/directory_gate.h"
#include "worker/vfs/walk/reply_barrier.h"
#include "worker/vfs/walk/walk_monitor.h"

namespace zenith {

inline constexpr Duration kWalkRetryDelay = std::chrono::milliseconds(1);

// Keeps each path walk on the live tree within one revision (journal/walk-restart.md). It owns the
// other classes of this directory.
//
// A walk that may have begun before a switch gets ESTALE when it reaches anything that the switch
// changed, and the kernel then resolves the whole path again. While such a walk may exist, the
// changed entries stay out of the kernel's caches, so that it cannot pass them without a request.
// A caller whose walks cannot be tracked (IsAnonymousRequest, IsHiddenThread) may look up no
// symlink. Thread-safe.
class WalkGuard {
 public:
  WalkGuard(MountContext* context, bool allows_other_users, bool may_have_anonymous_callers,
            const PendingRequestLister& list_pending_requests)
      : context_(*context),
        list_pending_requests_(list_pending_requests),
        may_cache_links_(!may_have_anonymous_callers),
        tracker_(&context->table()),
        monitor_(&tracker_, list_pending_requests, allows_other_users),
        barrier_(list_pending_requests) {
    context_.SetErrorObserver(std::bind_front(&WalkTracker::RecordError, &tracker_));
  }
  ~WalkGuard() { context_.SetErrorObserver(nullptr); }

  // Destroy the returned thread before `list_pending_requests` becomes invalid.
  [[nodiscard]] std::jthread StartMonitor() {
    return std::jthread(std::bind_front(&WalkMonitor::Run, &monitor_));
  }
  // Returns true while a running walk may have begun before the last switch.
  bool HasOldWalks() const { return tracker_.GetOldestSequence() < context_.table().GetSequence(); }

  // Call for every request before answering it. Idempotent.
  void ObserveRequest(const Request& request) {
    tracker_.ObserveRequest(request);
    barrier_.ObserveRequest(request);
  }

  // These answer a LOOKUP, and a GETATTR of a directory. If they return false, they have sent
  // nothing, and the request must be handled from the start after kWalkRetryDelay.
  //
  // `directory` is the result of TreeView::FindDirectoryOrObstacle for the node of `request`, and
  // `entry` is the child that the LOOKUP names, or null.
  StatusOr<bool> TrySendLookupReply(const Request& request, const Node& parent,
                                    const EntryPtr& directory, const EntryPtr& entry);
  StatusOr<bool> TrySendDirectoryAttributes(const Request& request, const Node& node,
                                            const EntryPtr& directory, const RequestContext& call);

  // Call before any other answer that describes the directory `node`, with `directory` as above.
  // After kRetry, the request must be handled from the start after kWalkRetryDelay.
  enum class Verdict {
    kAnswer,
    kAnswerWatch,  // An old walk, whose system call the kernel would not repeat.
    kRestarted,    // The reply is sent.
    kRetry,
  };
  Verdict CheckDirectoryWalk(const Request& request, const Node& node, const EntryPtr& directory) {
    return CheckWalk(request, node, FindDirectoryChanges(node, directory));
  }

  // Counts a lookup of `entry`, a child of `parent`, and returns its part of a READDIRPLUS reply.
  // The node ID is 0 if the inode table is full.
  fuse_entry_out AddEntryLookup(const Node& parent, const Entry& entry, const NodeKey& key) {
    return AddLookup(parent, entry, key, FindChildChanges(parent, entry.name, &entry));
  }

  // The steps of a switch to `next`, in this order. All but EndSwitch block, and fail with kAborted
  // once they have waited kSwitchWaitTimeout for other threads. Call EndSwitch also after a
  // failure. `on_waiting` may be empty. It runs repeatedly during those waits, while no request is
  // held.
  Status BeginSwitch(const Revision& next, const std::function<void()>& on_waiting);
  // Returns once the kernel has stored the replies to earlier lookups and listings in
  // `directory_ids`, if InvalidationBatch::AddBarrier does not ensure that. Needs no switch.
  Status WaitForReplies(std::span<const NodeId> directory_ids,
                        const std::function<void()>& on_waiting = {});
  // Makes `next` the live revision. ApplySwitchPlan must have succeeded for `plan`.
  Status CommitSwitch(const Revision& next, const SwitchPlan& plan,
                      const std::function<void()>& on_waiting);
  void EndSwitch();

  // Makes the present and future waits of switches fail with kCancelled.
  void CancelWaits() { is_cancelled_ = true; }

 private:
  // The sequence numbers of the last switches that changed an entry, or 0 if no running walk
  // precedes such a switch.
  struct EntryChanges {
    uint32_t inode_sequence = 0;  // The name may have led to another inode, or to none.
    // That, or the directory got new attributes or a subdirectory.
    uint32_t attribute_sequence = 0;
    uint32_t addition_sequence = 0;  // The entry is a directory, and provably was none before.
  };

  TreeView GetMemoryTree(const Revision& revision) const;
  EntryChanges FindChanges(const Node& node, std::string_view path, const Entry* entry) const;
  EntryChanges FindChildChanges(const Node& parent, std::string_view name,
                                const Entry* entry) const;
  EntryChanges FindDirectoryChanges(const Node& node, const EntryPtr& directory) const;
  Verdict CheckWalk(const Request& request, const Node& node, const EntryChanges& changes);
  fuse_entry_out AddLookup(const Node& parent, const Entry& entry, const NodeKey& key,
                           const EntryChanges& changes);
  void RestartWalk(const Request& request);
  void RefuseWalk(const Request& request, const Node& parent);
  void SendRemovedDirectoryError(const Request& request, const EntryPtr& obstacle);
  void SendDirectoryAttributes(const Request& request, const Node& node, const Entry& directory,
                               bool may_cache);
  StatusOr<bool> TrySendRemovedAttributes(const Request& request, const Node& node,
                                          const EntryPtr& obstacle, const RequestContext& call);
  bool IsUntrackedOldWalk(const Request& request, const Node& parent);
  bool MaySwitchAddSubdirectory(const std::string& path) const;
  std::optional<absl::flat_hash_set<ThreadId>> ListGuardedLookupSenders(
      absl::FunctionRef<void()> action);
  Status WaitForThreads(MonotonicTime deadline, const std::function<void()>& on_waiting,
                        BlockingThreadFinder find_thread) const;

  MountContext& context_;
  const PendingRequestLister list_pending_requests_;
  const bool may_cache_links_;  // A cached link would be followed without a request.
  WalkTracker tracker_;
  WalkMonitor monitor_;
  DirectoryGate gate_{std::bind_front(&WalkGuard::MaySwitchAddSubdirectory, this),
                      std::bind_front(&WalkGuard::ListGuardedLookupSenders, this)};
  ReplyBarrier barrier_;
  std::atomic<bool> is_cancelled_ = false;
  mutable Mutex mutex_;
  std::optional<Revision> next_revision_ ABSL_GUARDED_BY(mutex_);  // Of the running switch.
};

}  // namespace zenith
