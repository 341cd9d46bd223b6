#include "worker/fuse/job_watches.h"

#include "base/process.h"
#include "base/text.h"
#include "worker/fuse/thread_inspection.h"

namespace zenith {
namespace {

constexpr int kMaxWatchesPerUser = 256;
constexpr size_t kMaxWatchCount = 1024;
constexpr size_t kMaxAncestorCount = 64;

// The parent first.
std::vector<uint32_t> ListAncestors(uint32_t thread_id) {
  std::vector<uint32_t> ids;
  while (ids.size() < kMaxAncestorCount) {
    const std::string status = ReadProcessFile(ids.empty() ? thread_id : ids.back(), "status");
    const uint64_t parent_id = ParseUint64(GetProcessStatusField(status, "PPid")).value_or(0);
    if (parent_id == 0) break;
    ids.push_back(parent_id);
  }
  return ids;
}

}  // namespace

StatusOr<uint64_t> JobWatches::BeginWatch(uint32_t process_id, uint32_t user_id) {
  if (process_id == 0) return FailedPreconditionError("the job is outside its PID namespace");
  const MutexLock lock(mutex_);
  const auto is_own = [user_id](const auto& item) { return item.second.user_id == user_id; };
  if (watches_.size() >= kMaxWatchCount ||
      std::ranges::count_if(watches_, is_own) >= kMaxWatchesPerUser) {
    return ResourceExhaustedError("it records at most {} jobs, and {} of one user", kMaxWatchCount,
                                  kMaxWatchesPerUser);
  }
  watches_.emplace(++next_watch_id_, Watch{process_id, user_id});
  has_watches_ = true;
  return next_watch_id_;
}

StatusOr<std::string> JobWatches::EndWatch(uint64_t watch_id, uint32_t user_id) {
  const MutexLock lock(mutex_);
  const auto found = watches_.find(watch_id);
  if (found == watches_.end() || found->second.user_id != user_id)
    return NotFoundError("its daemon was replaced while the job ran");
  std::string text = found->second.record.Finish(GetMonotonicTime());
  watches_.erase(found);
  has_watches_ = !watches_.empty();
  return text;
}

void JobWatches::RemoveAbandonedWatches() {
  const MutexLock lock(mutex_);
  std::erase_if(watches_, [](const auto& item) { return HasExited(item.second.process_id); });
  has_watches_ = !watches_.empty();
  watch_ids_by_thread_.Clear();  // Thread IDs are reused.
}

uint64_t JobWatches::FindWatch(const fuse_in_header& header) {
  if (!has_watches_ || header.pid == 0) return 0;
  MutexLock lock(mutex_);
  if (watch_ids_by_thread_.Find(header.pid) == nullptr) {
    lock.unlock();
    const std::vector<uint32_t> ancestor_ids = ListAncestors(header.pid);
    lock.lock();
    uint64_t watch_id = 0;
    for (const auto& [id, watch] : watches_) {
      if (std::ranges::count(ancestor_ids, watch.process_id) > 0) watch_id = id;
    }
    watch_ids_by_thread_.InsertOrAssign(header.pid, watch_id);
  }
  const auto found = watches_.find(*watch_ids_by_thread_.Find(header.pid));
  if (found == watches_.end()) return 0;
  return found->second.user_id == header.uid || found->second.user_id == 0 ? found->first : 0;
}

void JobWatches::BeginWait(uint64_t watch_id, uint64_t request_id, SlowJobLog::Cause cause,
                           std::string path) {
  const MutexLock lock(mutex_);
  if (const auto found = watches_.find(watch_id); found != watches_.end())
    found->second.record.BeginWait(request_id, cause, std::move(path), GetMonotonicTime());
}

void JobWatches::EndWait(uint64_t watch_id, uint64_t request_id,
                         std::optional<SlowJobLog::Cause> cause) {
  const MutexLock lock(mutex_);
  if (const auto found = watches_.find(watch_id); found != watches_.end())
    found->second.record.EndWait(request_id, cause, GetMonotonicTime());
}

}  // namespace zenith
