#include "worker/vfs/walk/walk_guard.h"

#include <cerrno>

#include "base/logging.h"
#include "base/metrics.h"
#include "worker/vfs/tuning.h"
#include "worker/vfs/walk/system_call.h"

namespace zenith {
namespace {

// Also returns true if `reader` lacks a catalog. Either entry may be null.
bool MayHaveAddedSubdirectory(const TreeReader& reader, const Entry* old_entry,
                              const Entry* new_entry) {
  if (!IsDirectory(old_entry) || !IsDirectory(new_entry) ||
      *old_entry->listing == *new_entry->listing)
    return false;
  if (new_entry->listing->name_count() > vfs_tuning::kMaxComparedNameCount) return true;
  bool is_added = false;
  const Status status = reader.ListDirectory(*new_entry, 0, [&](const Entry& child) {
    is_added = child.is_directory() &&
               !IsDirectory(reader.LookUp(*old_entry, child.name).value_or(nullptr).get());
    return !is_added;
  });
  return is_added || !status.ok();
}

MonotonicTime ComputeWaitDeadline() { return GetMonotonicTime() + vfs_tuning::kSwitchWaitTimeout; }

}  // namespace

TreeView WalkGuard::GetMemoryTree(const Revision& revision) const {
  return context_.GetTreeView(context_.client().GetMemoryReader(), revision, /*is_live=*/true);
}

// Compares `entry`, which is at `path` in the revision of `node` and may be null, with the
// revisions in which a running walk may have begun. Uses only the catalogs in memory.
WalkGuard::EntryChanges WalkGuard::FindChanges(const Node& node, std::string_view path,
                                               const Entry* entry) const {
  EntryChanges changes;
  const uint32_t oldest_sequence = tracker_.GetOldestSequence();
  const size_t separator = path.rfind('/');
  const std::string_view parent_path = separator == path.npos ? "" : path.substr(0, separator);
  for (uint32_t sequence = node.sequence; node.is_live() && sequence > oldest_sequence;
       --sequence) {
    const auto mark_change = [sequence](uint32_t& field) { field = std::max(field, sequence); };
    std::optional<Revision> revision;
    if (node.sequence - sequence < vfs_tuning::kMaxComparedRevisionCount)
      revision = context_.table().FindLiveRevision(sequence - 1);
    StatusOr<EntryPtr> old_entry = absl::UnknownError("");
    if (revision) {
      const TreeView tree = GetMemoryTree(*revision);
      // Skip `path` if `old_parent` is no directory: no walk in the old revision reaches it, so the
      // entries of a new release may be cached.
      const StatusOr<EntryPtr> old_parent = tree.FindEntry(parent_path);
      if (old_parent.ok() && !IsDirectory(old_parent->get())) continue;
      old_entry = tree.FindEntry(path);
    }
    if (old_entry.ok()) {
      const Entry* old = old_entry->get();
      // A walk can end at an added directory without a request for it, so the permission check of
      // the parent has to restart that walk.
      if (MayHaveAddedSubdirectory(context_.client().GetMemoryReader(), old, entry))
        mark_change(changes.attribute_sequence);
      if (IsDirectory(entry) && !IsDirectory(old)) mark_change(changes.addition_sequence);
      if (old && entry ? HaveSameAttributesAndContent(*old, *entry) : old == entry) continue;
    }
    mark_change(changes.attribute_sequence);
    if (!old_entry.ok() || !IsDirectory(old_entry->get()) || !IsDirectory(entry))
      mark_change(changes.inode_sequence);
    if (!revision) break;
  }
  return changes;
}

WalkGuard::EntryChanges WalkGuard::FindChildChanges(const Node& parent, std::string_view name,
                                                    const Entry* entry) const {
  if (!parent.is_live() || parent.sequence <= tracker_.GetOldestSequence()) return {};
  return FindChanges(parent, JoinPath(parent.path, name), entry);
}

WalkGuard::EntryChanges WalkGuard::FindDirectoryChanges(const Node& node,
                                                        const EntryPtr& directory) const {
  if (!IsDirectory(directory.get())) return {node.sequence, node.sequence};
  return FindChanges(node, node.path, directory.get());
}

WalkGuard::Verdict WalkGuard::CheckWalk(const Request& request, const Node& node,
                                        const EntryChanges& changes) {
  if (!tracker_.MayPrecede(request, changes.attribute_sequence)) return Verdict::kAnswer;
  switch (ReadSystemCallKind(request.header().pid, node.inode_number)) {
    case SystemCallKind::kNotBlocked:
      return Verdict::kRetry;
    case SystemCallKind::kDescriptor:
      return Verdict::kAnswer;
    case SystemCallKind::kWatch:
      return Verdict::kAnswerWatch;
    default:  // An unidentified call is restarted too, although the kernel may return that ESTALE.
      RestartWalk(request);
      return Verdict::kRestarted;
  }
}

fuse_entry_out WalkGuard::AddLookup(const Node& parent, const Entry& entry, const NodeKey& key,
                                    const EntryChanges& changes) {
  const NodeKind kind = entry.is_directory() ? NodeKind::kDirectory : NodeKind::kFile;
  LookupResult result =
      context_.table().AddLookup(parent, entry.name, kind, key, entry.is_file(),
                                 ComputeLayoutDigest(entry), entry.is_hard_link());
  if (!entry.is_directory()) {
    result.may_cache_entry &=
        changes.inode_sequence == 0 &&
        (!entry.is_symlink() || !parent.is_live() || (may_cache_links_ && !MayHideThreads()));
  } else if (changes.attribute_sequence != 0 || tracker_.IsRestartDirectory(result.id)) {
    result.may_cache_attributes = false;
    result.may_cache_entry &= changes.addition_sequence == 0;
  }
  return context_.EncodeEntry(entry, key, result);
}

void WalkGuard::RestartWalk(const Request& request) {
  static Counter& restart_count = GetCounter("zenith_mount_walk_restarts_total",
                                             "Replies that made the kernel resolve a path again.");
  restart_count.Increment();
  tracker_.RecordReply(request, WalkTracker::Reply::kRestart);
  context_.channel().InvalidateAttributes(request.header().nodeid);
  context_.channel().SendError(request, ESTALE);
}

// Ends a walk that passed the permission check of `parent` before a switch, and now revalidates the
// dentry of an added directory. It might end there without another request. ENOMEM is the only
// error after which every kernel keeps that dentry, and thus the mounts below it.
void WalkGuard::RefuseWalk(const Request& request, const Node& parent) {
  LogWarning(
      "thread {} gets ENOMEM, because it was stalled in {} throughout a switch that added {}",
      request.header().pid, Quote("/" + parent.path), Quote(request.GetName()));
  tracker_.RecordReply(request, WalkTracker::Reply::kFinal);
  context_.channel().SendError(request, ENOMEM);
}

// Answers a request for a live directory that a switch has removed, given what is in its way now.
// ESTALE makes the kernel repeat the path walk, which then meets that entry.
void WalkGuard::SendRemovedDirectoryError(const Request& request, const EntryPtr& obstacle) {
  tracker_.RecordReply(request, WalkTracker::Reply::kIntermediate);
  context_.channel().SendError(request, obstacle == nullptr ? ENOENT : ESTALE);
}

void WalkGuard::SendDirectoryAttributes(const Request& request, const Node& node,
                                        const Entry& directory, bool may_cache) {
  tracker_.RecordReply(request, WalkTracker::Reply::kIntermediate);
  context_.SendAttributes(request, node, directory, may_cache);
}

// Returns true if a switch has overtaken `request`, and nothing would restart its walk.
bool WalkGuard::IsUntrackedOldWalk(const Request& request, const Node& parent) {
  return parent.is_live() && context_.table().GetSequence() != parent.sequence &&
         !tracker_.MayPrecede(request, parent.sequence + 1);
}

StatusOr<bool> WalkGuard::TrySendLookupReply(const Request& request, const Node& parent,
                                             const EntryPtr& directory, const EntryPtr& entry) {
  if (!IsDirectory(directory.get())) {
    if (tracker_.MayPrecede(request, parent.sequence)) {
      RestartWalk(request);
    } else {
      SendRemovedDirectoryError(request, directory);
    }
    return true;
  }
  if (entry != nullptr && entry->is_symlink() && parent.is_live() &&
      ((!may_cache_links_ && IsAnonymousRequest(request.header())) ||
       IsHiddenThread(request.header().pid))) {
    return absl::UnauthenticatedError(
        "a symlink of the live tree is refused to a process that the mount cannot see in /proc; "
        "run the mount in the host's PID namespace, or the program under `zenith run`");
  }
  if (parent.is_live() && !IsAnonymousRequest(request.header()))
    gate_.AddReader(request.header().pid);
  const std::string_view name = request.GetName();
  NodeKey key = {};  // The absent names of a pinned tree get no node.
  if (entry != nullptr) {
    key = ComputeChildKey(parent, *entry);
  } else if (parent.is_live()) {
    key = ComputeNegativeKey(JoinPath(parent.path, name));
  }
  const EntryChanges changes = FindChildChanges(parent, name, entry.get());
  // An error in the revalidation of a directory's dentry would detach the mounts below it, so the
  // GETATTR that follows restarts the walk instead.
  if (tracker_.MayPrecede(request, changes.inode_sequence) &&
      !(IsDirectory(entry.get()) && context_.table().FindNode(key) != 0)) {
    RestartWalk(request);
    return true;
  }
  if (tracker_.HasNoReplySince(request, changes.addition_sequence)) {
    RefuseWalk(request, parent);
    return true;
  }
  const bool is_final = entry == nullptr || entry->is_file();
  fuse_entry_out reply = AttributeEncoder::EncodeAbsence(/*may_cache=*/false);
  if (entry != nullptr) {
    reply = AddLookup(parent, *entry, key, changes);
    if (reply.nodeid == 0) return ResourceExhaustedError("the inode table is full");
  } else if (changes.inode_sequence == 0) {
    reply = context_.negatives().AddLookup(parent, name, key);
  }
  if (!is_final && IsUntrackedOldWalk(request, parent)) {
    context_.table().ForgetLookups(reply.nodeid, 1);
    return false;
  }
  tracker_.RecordReply(request,
                       is_final ? WalkTracker::Reply::kFinal : WalkTracker::Reply::kIntermediate);
  context_.channel().SendReply(request, GetStructureBytes(reply));
  return true;
}

// An open directory outlives its removal like an open file: opendir(3) is open and then fstat.
StatusOr<bool> WalkGuard::TrySendRemovedAttributes(const Request& request, const Node& node,
                                                   const EntryPtr& obstacle,
                                                   const RequestContext& call) {
  const SystemCallKind kind = node.is_live() && !IsAnonymousRequest(request.header())
                                  ? ReadSystemCallKind(request.header().pid, node.inode_number)
                                  : SystemCallKind::kUnreadable;
  if (kind == SystemCallKind::kNotBlocked) return false;
  const std::optional<Revision> revision =
      kind == SystemCallKind::kDescriptor
          ? context_.table().FindLiveRevision(node.listing_version - 1)
          : std::nullopt;
  if (revision) {
    const StatusOr<EntryPtr> removed =
        context_.GetTreeView(call.reader(), *revision, /*is_live=*/true).FindEntry(node.path);
    if (IsPending(removed.status())) return removed.status();
    if (removed.ok() && IsDirectory(removed->get())) {
      SendDirectoryAttributes(request, node, **removed, /*may_cache=*/false);
      return true;
    }
  }
  SendRemovedDirectoryError(request, obstacle);
  return true;
}

StatusOr<bool> WalkGuard::TrySendDirectoryAttributes(const Request& request, const Node& node,
                                                     const EntryPtr& directory,
                                                     const RequestContext& call) {
  const bool is_removed = !IsDirectory(directory.get());
  const EntryChanges changes = FindDirectoryChanges(node, directory);
  const Verdict verdict = CheckWalk(request, node, changes);
  if (verdict == Verdict::kRetry || verdict == Verdict::kRestarted)
    return verdict == Verdict::kRestarted;
  if (verdict == Verdict::kAnswerWatch && is_removed) {
    // The reply serves only a permission check. A call that ends here succeeds, as in the old
    // revision. One that continues sends a LOOKUP, which restarts it.
    SendDirectoryAttributes(request, node, MakeDirectoryEntry(""), /*may_cache=*/false);
    return true;
  }
  if (is_removed) return TrySendRemovedAttributes(request, node, directory, call);
  const auto try_send_reply = [&] {
    if (node.is_live() && context_.table().GetSequence() != node.sequence) return false;
    const bool may_cache = context_.table().RecordAttributeRequest(node, request.header().pid) &&
                           changes.attribute_sequence == 0 && !tracker_.IsRestartDirectory(node.id);
    SendDirectoryAttributes(request, node, *directory, may_cache);
    return true;
  };
  if (!node.is_live() || IsAnonymousRequest(request.header())) return try_send_reply();
  return gate_.TryPass(request.header().pid, node.path, try_send_reply);
}

bool WalkGuard::MaySwitchAddSubdirectory(const std::string& path) const {
  MutexLock lock(mutex_);
  const std::optional<Revision> next = next_revision_;
  lock.unlock();
  if (!next) return false;
  const StatusOr<EntryPtr> old_entry =
      GetMemoryTree(context_.table().GetLiveRevision()).FindEntry(path);
  const StatusOr<EntryPtr> new_entry = GetMemoryTree(*next).FindEntry(path);
  return !old_entry.ok() || !new_entry.ok() ||
         MayHaveAddedSubdirectory(context_.client().GetMemoryReader(), old_entry->get(),
                                  new_entry->get());
}

std::optional<absl::flat_hash_set<ThreadId>> WalkGuard::ListGuardedLookupSenders(
    absl::FunctionRef<void()> action) {
  const std::optional<std::vector<fuse_in_header>> requests = list_pending_requests_(action);
  if (!requests) return std::nullopt;
  absl::flat_hash_set<ThreadId> sender_ids;
  for (const fuse_in_header& header : *requests) {
    // The request may just have been answered, and its node freed.
    if (header.opcode != FUSE_LOOKUP || !context_.table().RetainNode(header.nodeid)) continue;
    const Node parent = context_.table().GetNode(header.nodeid);
    context_.table().ForgetLookups(parent.id, 1);
    if (parent.is_live() && MaySwitchAddSubdirectory(parent.path)) sender_ids.insert(header.pid);
  }
  return sender_ids;
}

Status WalkGuard::WaitForThreads(MonotonicTime deadline, const std::function<void()>& on_waiting,
                                 BlockingThreadFinder find_thread) const {
  while (const std::optional<ThreadId> thread_id = find_thread()) {
    if (is_cancelled_) return CancelledError("the mount daemon is stopping");
    if (GetMonotonicTime() >= deadline) {
      return AbortedError(
          "the switch is postponed, because thread {} may be resolving a path and is blocked or "
          "gets no CPU time; let that thread run, or end it",
          *thread_id);
    }
    if (on_waiting) on_waiting();
    std::this_thread::sleep_for(vfs_tuning::kSwitchPollInterval);
  }
  return OkStatus();
}

Status WalkGuard::BeginSwitch(const Revision& next, const std::function<void()>& on_waiting) {
  // The kernel restarts a walk only once. Waiting for such walks here, and not only in
  // CommitSwitch, shortens the time for which caching is suspended.
  ZENITH_RETURN_IF_ERROR(WaitForThreads(ComputeWaitDeadline(), on_waiting,
                                        [this] { return monitor_.FindRestartedThread(); }));
  const MutexLock lock(mutex_);
  next_revision_ = next;
  return OkStatus();
}

Status WalkGuard::WaitForReplies(std::span<const NodeId> directory_ids,
                                 const std::function<void()>& on_waiting) {
  return barrier_.WaitForReplies(directory_ids, std::bind_front(&WalkGuard::WaitForThreads, this,
                                                                ComputeWaitDeadline(), on_waiting));
}

Status WalkGuard::CommitSwitch(const Revision& next, const SwitchPlan& plan,
                               const std::function<void()>& on_waiting) {
  const MonotonicTime deadline = ComputeWaitDeadline();
  InodeTable& table = context_.table();
  const auto is_guarded = [&](NodeId id) {
    return MaySwitchAddSubdirectory(table.GetNode(id).path);
  };
  if ((plan.affects_walks || table.HasUnlistedPathNode() || HasOldWalks()) &&
      std::ranges::any_of(plan.changed_directory_ids, is_guarded)) {
    // Until the plan was applied, a thread could pass a link and a directory without a request.
    gate_.MarkReadersPassed();
  }
  const auto commit = [&] {
    return table.CommitSwitch(next, plan.invalidated_ids, plan.changed_directory_ids) ||
           plan.affects_walks;
  };
  while (true) {
    gate_.SetClosed(false);
    ZENITH_RETURN_IF_ERROR(
        WaitForThreads(deadline, on_waiting, [this] { return gate_.FindBlockingThread(); }));
    ZENITH_RETURN_IF_ERROR(
        WaitForThreads(deadline, on_waiting, [this] { return monitor_.FindRestartedThread(); }));
    // Requests are held only for the threads that passed during those waits.
    gate_.SetClosed(true);
    if (PollUntil([this] { return !gate_.FindBlockingThread(); }, vfs_tuning::kDirectoryGateTimeout,
                  vfs_tuning::kSwitchPollInterval) &&
        tracker_.TryCommitSwitch(commit))
      return OkStatus();
  }
}

void WalkGuard::EndSwitch() {
  MutexLock lock(mutex_);
  next_revision_.reset();
  lock.unlock();
  gate_.Reset();
}

}  // namespace zenith
