#include "worker/vfs/walk/reply_barrier.h"

#include "worker/vfs/tuning.h"
#include "worker/vfs/walk/walk_tracker.h"

namespace zenith {
namespace {

constexpr size_t kMaxThreadCount = 65536;

bool LocksDirectory(const fuse_in_header& header) {
  return header.opcode == FUSE_LOOKUP || header.opcode == FUSE_READDIR ||
         header.opcode == FUSE_READDIRPLUS;
}

ThreadId GetSenderId(const fuse_in_header& header) {
  return IsAnonymousRequest(header) ? 0 : header.pid;
}

}  // namespace

ReplyBarrier::ReplyBarrier(PendingRequestLister list_pending_requests,
                           const std::string& kernel_release)
    : is_enabled_(InvalidatesOnlyPositiveEntries(kernel_release)),
      list_pending_requests_(std::move(list_pending_requests)) {}

void ReplyBarrier::ObserveRequest(const Request& request) {
  const fuse_in_header& header = request.header();
  if (!is_enabled_) return;
  const ThreadId thread_id = GetSenderId(header);
  const MutexLock lock(mutex_);
  if (!LocksDirectory(header)) {
    const auto found = last_requests_.find(thread_id);
    if (thread_id != 0 && found != last_requests_.end() && found->second.unique < header.unique)
      last_requests_.erase(found);
    return;
  }
  last_requests_[thread_id] = header;
  if (last_requests_.size() <= kMaxThreadCount) return;
  absl::erase_if(last_requests_, [&](const auto& item) {
    return item.second.unique + kMaxThreadCount / 2 < header.unique;
  });
}

Status ReplyBarrier::WaitForReplies(std::span<const NodeId> directory_ids, ThreadWaiter wait) {
  if (!is_enabled_) return OkStatus();
  const absl::flat_hash_set<uint64_t> ids(directory_ids.begin(), directory_ids.end());
  std::vector<fuse_in_header> headers;
  uint64_t max_unique = 0;
  {
    const MutexLock lock(mutex_);
    for (const auto& [thread_id, header] : last_requests_) {
      max_unique = std::max<uint64_t>(max_unique, header.unique);
      if (thread_id == 0 || ids.contains(header.nodeid)) headers.push_back(header);
    }
  }
  const auto are_answered = [&] {
    const std::optional<std::vector<fuse_in_header>> pending = list_pending_requests_([] {});
    return pending && std::ranges::none_of(*pending, [&](const fuse_in_header& header) {
             return LocksDirectory(header) && header.unique <= max_unique &&
                    ids.contains(header.nodeid);
           });
  };
  // Each request has a timeout of its own.
  PollUntil(are_answered, Duration::max(), vfs_tuning::kSwitchPollInterval);
  for (const fuse_in_header& header : headers)
    ZENITH_RETURN_IF_ERROR(WaitUntilStored(header, wait));
  return OkStatus();
}

// The reply has woken the thread, which stores it before it next sleeps or sends a request.
Status ReplyBarrier::WaitUntilStored(const fuse_in_header& header, ThreadWaiter wait) {
  const ThreadId thread_id = GetSenderId(header);
  const auto find_request = [&] {
    mutex_.AssumeHeld();
    const auto found = last_requests_.find(thread_id);
    const bool is_last = found != last_requests_.end() && found->second.unique == header.unique;
    return is_last ? found : last_requests_.end();
  };
  if (thread_id == 0) {
    std::this_thread::sleep_for(vfs_tuning::kAnonymousStoreTime);
  } else {
    const Duration cpu_deadline = ReadCpuTime(thread_id) + WalkTracker::kMaxWalkCpuTime;
    const auto is_stored = [&] {
      if (IsAsleepOrPastCpuTime(thread_id, cpu_deadline)) return true;
      const MutexLock lock(mutex_);
      return find_request() == last_requests_.end();
    };
    ZENITH_RETURN_IF_ERROR(
        wait([&] { return is_stored() ? std::nullopt : std::optional(thread_id); }));
  }
  const MutexLock lock(mutex_);
  if (const auto found = find_request(); found != last_requests_.end()) last_requests_.erase(found);
  return OkStatus();
}

}  // namespace zenith
