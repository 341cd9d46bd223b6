#include "worker/vfs/walk/walk_tracker.h"

#include <cerrno>

#include "worker/vfs/tuning.h"

namespace zenith {
namespace {

// Persistent state, in the variables of InodeTable. Key 0: `oldest_sequence_` + 1, or 0 if the
// tracker is inactive. Key TID: the fingerprint of the request that got ESTALE until the restart is
// proven, and kRestartProven from then until the walk ends.
constexpr uint32_t kOldestSequenceVariable = 0;
constexpr uint64_t kRestartProven = 1;

// Equal for a LOOKUP and its repetition by the kernel, and for any request and its replay from the
// journal. The node ID is the upper half.
uint64_t ComputeFingerprint(const Request& request) {
  const fuse_in_header& header = request.header();
  const uint64_t detail =
      header.opcode == FUSE_LOOKUP ? ComputeHash(request.GetName()).GetPrefix() : header.unique;
  return header.nodeid << 32 | static_cast<uint32_t>(detail);
}

bool UsesOpenFile(const fuse_in_header& header) {
  return header.opcode == FUSE_READ || header.opcode == FUSE_READDIR ||
         header.opcode == FUSE_READDIRPLUS || header.opcode == FUSE_IOCTL;
}

}  // namespace

void ConfirmSleep(const std::optional<absl::flat_hash_set<ThreadId>>& sender_ids,
                  ThreadSample& sample) {
  if (sample.state.is_asleep() && (!sender_ids || sender_ids->contains(sample.thread_id)))
    sample.state = {};
}

WalkTracker::WalkTracker(InodeTable* table)
    : table_(*table),
      sequence_(table->GetSequence()),
      oldest_sequence_(sequence_),
      unlisted_sequence_(sequence_) {
  absl::flat_hash_map<uint32_t, uint64_t> variables = table_.ListVariables();
  if (const auto oldest = variables.extract(kOldestSequenceVariable)) {
    oldest_sequence_ = unlisted_sequence_ = oldest.mapped() - 1;
    is_active_ = true;
  }
  for (const auto& [thread_id, value] : variables) {
    Walk& walk = walks_[thread_id] = {.first_sequence = sequence_, .is_restarted = true};
    if (value == kRestartProven) continue;
    walk.first_sequence = unlisted_sequence_;
    walk.last_reply = Reply::kRestart;
    walk.last_fingerprint = value;
    restart_directory_ids_.insert(value >> 32);
  }
}

void WalkTracker::ObserveRequest(const Request& request) {
  const fuse_in_header& header = request.header();
  if (!is_active_ || !(IsWalkRequest(header) || UsesOpenFile(header))) return;
  const MutexLock lock(mutex_);
  Walk* walk = FindWalk(request);
  // Read-ahead is asynchronous, so a READ can be older than the walk.
  if (walk == nullptr || header.unique <= walk->last_unique ||
      (header.opcode == FUSE_READ && walk->last_unique == 0) ||
      ComputeFingerprint(request) == walk->last_fingerprint) {
    return;
  }
  if (walk->last_reply == Reply::kFinal || UsesOpenFile(header)) {
    EndWalk(header.pid, *walk, walk->last_sequence);
  } else if (walk->last_reply == Reply::kFailure && walk->is_restarted) {
    EndWalk(header.pid, *walk, walk->first_sequence);
  } else if (walk->last_reply == Reply::kRestart) {
    walk->last_reply = Reply::kIntermediate;
    walk->first_sequence = sequence_;
    table_.SetVariable(header.pid, kRestartProven);
  }
}

bool WalkTracker::MayPrecede(const Request& request, uint32_t sequence) {
  if (sequence <= oldest_sequence_) return false;
  const MutexLock lock(mutex_);
  const Walk* walk = FindWalk(request);
  return walk != nullptr && walk->first_sequence < sequence;
}

bool WalkTracker::HasNoReplySince(const Request& request, uint32_t sequence) {
  if (sequence <= oldest_sequence_) return false;
  const MutexLock lock(mutex_);
  const Walk* walk = FindWalk(request);
  return walk != nullptr && std::max(walk->first_sequence, walk->last_sequence) < sequence &&
         !walk->is_restarted;
}

void WalkTracker::RecordReply(const Request& request, Reply reply) {
  if (!is_active_ && reply != Reply::kRestart) return;
  const fuse_in_header& header = request.header();
  const MutexLock lock(mutex_);
  if (!is_active_ && reply == Reply::kRestart) {  // It was active when MayPrecede was called.
    walks_[header.pid] = {.first_sequence = sequence_, .is_restarted = true};
    UpdateOldestSequence();
  }
  Walk* walk = FindWalk(request);
  if (walk == nullptr || header.unique < walk->last_unique) return;
  walk->last_sequence = sequence_;
  walk->last_unique = header.unique;
  walk->last_fingerprint = ComputeFingerprint(request);
  if (reply == Reply::kRestart) {
    walk->is_restarted = true;
    walk->reply_count = 0;
    restart_directory_ids_.insert(header.nodeid);
    table_.SetVariable(header.pid, walk->last_fingerprint);
  } else if (walk->last_reply == Reply::kRestart) {
    // The kernel discarded the error, and the repeated LOOKUP succeeds.
    walk->is_restarted = false;
    table_.SetVariable(header.pid, 0);
  }
  walk->last_reply = reply;
  if (walk->reply_count == vfs_tuning::kMaxUnmeasuredReplyCount) return;
  ++walk->reply_count;
  walk->generation = next_generation_++;
  walk->first_sample.reset();
}

void WalkTracker::RecordError(const Request& request, int error_number) {
  // The kernel also asks for extended attributes within a walk, and continues without them.
  const uint32_t opcode = request.header().opcode;
  if (!is_active_ || error_number == ESTALE ||
      (opcode != FUSE_LOOKUP && opcode != FUSE_GETATTR && opcode != FUSE_READLINK)) {
    return;
  }
  ObserveRequest(request);  // A request can be refused before it is dispatched.
  MutexLock lock(mutex_);
  const Walk* walk = FindWalk(request);
  const bool is_restarted = walk != nullptr && walk->is_restarted;
  lock.unlock();
  if (is_restarted) RecordReply(request, Reply::kFailure);
}

bool WalkTracker::IsRestartDirectory(NodeId directory_id) const {
  if (!is_active_) return false;
  const MutexLock lock(mutex_);
  return restart_directory_ids_.contains(directory_id);
}

bool WalkTracker::TryCommitSwitch(absl::FunctionRef<bool()> commit) {
  const MutexLock lock(mutex_);
  if (std::ranges::any_of(walks_, [](const auto& item) { return item.second.is_restarted; }))
    return false;
  restart_directory_ids_.clear();
  table_.SetVariable(kOldestSequenceVariable, uint64_t{oldest_sequence_} + 1);
  const bool was_active = is_active_.exchange(true);
  const bool affects_walks = commit();
  ++sequence_;
  if (!was_active && !affects_walks) unlisted_sequence_ = sequence_;
  UpdateOldestSequence();
  return true;
}

bool WalkTracker::WaitUntilActive(const std::stop_token& stop_token) {
  MutexLock lock(mutex_);
  return activated_.wait(lock, stop_token, [this] { return is_active_.load(); }) &&
         !stop_token.stop_requested();
}

std::optional<uint32_t> WalkTracker::BeginThreadListing() const {
  const MutexLock lock(mutex_);
  return unlisted_sequence_ < sequence_ ? std::optional(sequence_) : std::nullopt;
}

void WalkTracker::AddThreads(uint32_t sequence, const std::vector<ThreadId>& thread_ids) {
  const MutexLock lock(mutex_);
  for (const ThreadId thread_id : thread_ids)
    walks_.try_emplace(thread_id, Walk{.first_sequence = unlisted_sequence_});
  unlisted_sequence_ = sequence;
  UpdateOldestSequence();
}

std::vector<ThreadSample> WalkTracker::BeginSamples(bool only_restarted) const {
  const MutexLock lock(mutex_);
  std::vector<ThreadSample> samples;
  for (const auto& [thread_id, walk] : walks_) {
    if (walk.is_restarted || (!only_restarted && walk.first_sequence < sequence_))
      samples.push_back({thread_id, sequence_, walk.generation});
  }
  return samples;
}

void WalkTracker::ApplySamples(const std::vector<ThreadSample>& samples) {
  const MutexLock lock(mutex_);
  for (const ThreadSample& sample : samples) {
    const auto found = walks_.find(sample.thread_id);
    if (found == walks_.end() || found->second.generation != sample.generation) continue;
    ApplySample(sample, found->second);
    if (sample.state.activity == SchedulerState::Activity::kExited) walks_.erase(found);
  }
  UpdateOldestSequence();
}

WalkTracker::Walk* WalkTracker::FindWalk(const Request& request) {
  if (IsAnonymousRequest(request.header())) return nullptr;
  const ThreadId thread_id = request.header().pid;
  if (unlisted_sequence_ == sequence_ && !walks_.contains(thread_id)) return nullptr;
  return &walks_.try_emplace(thread_id, Walk{.first_sequence = unlisted_sequence_}).first->second;
}

void WalkTracker::EndWalk(ThreadId thread_id, Walk& walk, uint32_t sequence) {
  if (walk.is_restarted) table_.SetVariable(thread_id, 0);
  walk = {.first_sequence = std::max(walk.first_sequence, sequence),
          .generation = next_generation_++};
}

void WalkTracker::ApplySample(const ThreadSample& sample, Walk& walk) {
  if (!walk.first_sample && sample.cpu_time > Duration(0)) walk.first_sample = sample;
  if (sample.IsOutsideWalk()) {
    EndWalk(sample.thread_id, walk, sample.sequence);
  } else if (walk.first_sample && sample.cpu_time - walk.first_sample->cpu_time > kMaxWalkCpuTime) {
    EndWalk(sample.thread_id, walk, walk.first_sample->sequence);
  } else if (walk.is_restarted && sample.state.activity == SchedulerState::Activity::kSleeping &&
             sample.sleep == ThreadSample::Sleep::kUnknown) {
    // An idle thread must not postpone every switch. Its walk keeps its age, so if it continues
    // after another switch, it fails with ESTALE.
    EndWalk(sample.thread_id, walk, walk.first_sequence);
  }
}

void WalkTracker::UpdateOldestSequence() {
  uint32_t oldest_sequence = unlisted_sequence_;
  bool has_restarted_walk = false;
  for (const auto& [thread_id, walk] : walks_) {
    oldest_sequence = std::min(oldest_sequence, walk.first_sequence);
    has_restarted_walk |= walk.is_restarted;
  }
  oldest_sequence_ = oldest_sequence;
  is_active_ = has_restarted_walk || oldest_sequence < sequence_;
  table_.SetVariable(kOldestSequenceVariable, is_active_ ? uint64_t{oldest_sequence} + 1 : 0);
  if (!has_restarted_walk) restart_directory_ids_.clear();
  if (!is_active_) walks_.clear();
  activated_.notify_all();
}

}  // namespace zenith
