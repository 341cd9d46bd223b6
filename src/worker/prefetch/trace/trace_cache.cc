#include "worker/prefetch/trace/trace_cache.h"

namespace zenith {
namespace {

// Of a TraceReplay: the state of each unit and its index in a chunk, and the ranking and cursors.
constexpr uint64_t kReplayBytesPerUnit = 8;
constexpr uint64_t kReplayOverheadBytes = 2 * kKiB;

}  // namespace

ReleaseTracesPtr TraceCache::Find(size_t key) {
  const MutexLock lock(mutex_);
  const auto found = used_traces_.find(key);
  return found != used_traces_.end() ? found->second.traces
                                     : unused_traces_.Find(key).value_or(nullptr);
}

void TraceCache::Insert(size_t key, ReleaseTracesPtr traces) {
  const uint64_t cost_bytes = traces->memory_bytes;
  unused_traces_.Insert(key, std::move(traces), cost_bytes);
}

uint64_t TraceCache::GetChargedBytes(const UsedTraces& used) const {
  if (used.job_count == 0) return 0;
  // Cap the charge, so that traces larger than `capacity_bytes_` leave room for further jobs of
  // their release.
  return std::min(used.traces->memory_bytes, capacity_bytes_ / 2) +
         used.job_count *
             (kReplayOverheadBytes + kReplayBytesPerUnit * used.traces->model.units().size());
}

ReleaseTracesPtr TraceCache::Acquire(size_t key, const ReleaseTracesPtr& traces) {
  const MutexLock lock(mutex_);
  const auto found = used_traces_.find(key);
  UsedTraces used = found != used_traces_.end() ? found->second : UsedTraces{traces};
  uint64_t total_bytes = used_bytes_ - GetChargedBytes(used);
  ++used.job_count;
  total_bytes += GetChargedBytes(used);
  if (used_bytes_ > 0 && total_bytes > capacity_bytes_) return nullptr;
  used_traces_[key] = used;
  used_bytes_ = total_bytes;
  unused_traces_.Erase(key);
  unused_traces_.SetCapacity(capacity_bytes_ - std::min(capacity_bytes_, used_bytes_));
  return {used.traces.get(),
          [self = shared_from_this(), key](const ReleaseTraces*) { self->Release(key); }};
}

void TraceCache::Release(size_t key) {
  const MutexLock lock(mutex_);
  UsedTraces& used = used_traces_.at(key);
  used_bytes_ -= GetChargedBytes(used);
  --used.job_count;
  used_bytes_ += GetChargedBytes(used);
  unused_traces_.SetCapacity(capacity_bytes_ - std::min(capacity_bytes_, used_bytes_));
  if (used.job_count > 0) return;
  ReleaseTracesPtr traces = std::move(used_traces_.extract(key).mapped().traces);
  if (!traces->is_live) Insert(key, std::move(traces));
}

}  // namespace zenith
