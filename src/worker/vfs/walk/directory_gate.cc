#include "worker/vfs/walk/directory_gate.h"

#include <unistd.h>

#include "worker/vfs/walk/walk_tracker.h"

namespace zenith {
namespace {

constexpr size_t kReaderPruneInterval = 4096;

}  // namespace

bool DirectoryGate::TryPass(ThreadId thread_id, const std::string& path,
                            absl::FunctionRef<bool()> try_send_reply) {
  if (has_waiting_writer_) return false;
  const ReaderLock reply_lock(reply_mutex_);
  AddReader(thread_id);
  MutexLock lock(mutex_);
  passes_.erase(thread_id);
  lock.unlock();
  const bool is_guarded = is_guarded_(path);
  if ((is_closed_ && is_guarded) || !try_send_reply()) return false;
  lock.lock();
  if (is_guarded) passes_[thread_id] = {generation_};
  return true;
}

void DirectoryGate::AddReader(ThreadId thread_id) {
  const MutexLock lock(mutex_);
  if (reader_ids_.insert(thread_id).second && reader_ids_.size() % kReaderPruneInterval == 0)
    absl::erase_if(reader_ids_, HasExited);
}

void DirectoryGate::MarkReadersPassed() {
  const MutexLock lock(mutex_);
  absl::erase_if(reader_ids_, HasExited);
  for (const ThreadId thread_id : reader_ids_) passes_[thread_id] = {generation_};
}

void DirectoryGate::SetClosed(bool is_closed) {
  has_waiting_writer_ = true;
  const WriterLock reply_lock(reply_mutex_);
  has_waiting_writer_ = false;
  is_closed_ = is_closed;
  const MutexLock lock(mutex_);
  ++generation_;
}

// A thread has taken its step if it has used enough CPU time, or was in an interruptible sleep with
// no LOOKUP pending. An uninterruptible sleep may be a wait for the lookup of another thread, so it
// counts only if it outlasts a sample in which no thread blocks the switch.
std::optional<ThreadId> DirectoryGate::FindBlockingThread() {
  using enum SchedulerState::Activity;
  std::vector<ThreadSample> samples;
  MutexLock lock(mutex_);
  passes_.erase(gettid());
  for (const auto& [thread_id, pass] : passes_) {
    if (pass.generation < generation_) samples.push_back({thread_id});
  }
  lock.unlock();
  if (samples.empty()) return std::nullopt;
  const std::optional<absl::flat_hash_set<ThreadId>> sender_ids = list_lookup_senders_([&] {
    for (ThreadSample& sample : samples) sample.state = ReadSchedulerState(sample.thread_id);
  });
  for (ThreadSample& sample : samples) {
    ConfirmSleep(sender_ids, sample);
    if (sample.state.activity == kUninterruptible &&
        ReadSchedulerState(sample.thread_id) != sample.state) {
      sample.state = {};
    }
    if (sample.state.activity == kRunnable) sample.cpu_time = ReadCpuTime(sample.thread_id);
  }

  std::optional<ThreadId> blocking_id;
  lock.lock();
  for (const ThreadSample& sample : samples) {
    const auto found = passes_.find(sample.thread_id);
    if (found == passes_.end() || found->second.generation == generation_) continue;
    std::optional<Duration>& cpu_deadline = found->second.cpu_deadline;
    if (!cpu_deadline && sample.cpu_time > Duration(0))
      cpu_deadline = sample.cpu_time + WalkTracker::kMaxWalkCpuTime;
    if (sample.state.activity == kRunnable && (!cpu_deadline || sample.cpu_time <= *cpu_deadline)) {
      blocking_id = std::min(blocking_id.value_or(sample.thread_id), sample.thread_id);
    } else if (sample.state.activity != kUninterruptible) {
      passes_.erase(found);
    }
  }
  return blocking_id;
}

void DirectoryGate::Reset() {
  SetClosed(false);
  const MutexLock lock(mutex_);
  passes_.clear();
}

}  // namespace zenith
