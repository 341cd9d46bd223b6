#include "worker/vfs/walk/link_gate.h"

#include <thread>

#include "worker/vfs/tuning.h"
#include "worker/vfs/walk/walk_tracker.h"

namespace zenith {
namespace {

bool IsAnonymousWalkRequest(const fuse_in_header& header) {
  return IsWalkRequest(header) && IsAnonymousRequest(header);
}

}  // namespace

void LinkGate::ObserveRequest(const Request& request) {
  if (!IsAnonymousWalkRequest(request.header())) return;
  const MutexLock lock(mutex_);
  last_unique_ = std::max<uint64_t>(last_unique_, request.header().unique);
}

void LinkGate::BeginSwitch(const Revision& next) {
  const MutexLock lock(mutex_);
  next_revision_ = next;
}

void LinkGate::DrainWalks(std::span<const ChangedLink> cached_links) {
  for (int stage_count = AssignStages(cached_links); stage_count > 0; --stage_count) {
    WaitUntilQuiescent();
    const MutexLock lock(mutex_);
    ++closed_stage_;
  }
}

void LinkGate::EndSwitch() {
  const MutexLock lock(mutex_);
  next_revision_.reset();
  passed_targets_by_path_.clear();
  stages_by_path_.clear();
  held_uniques_.clear();
  closed_stage_ = -1;
}

std::optional<Revision> LinkGate::GetNextRevision() const {
  const MutexLock lock(mutex_);
  return next_revision_;
}

bool LinkGate::TryPass(const Request& request, ChangedLink link) {
  const MutexLock lock(mutex_);
  if (closed_stage_ < 0) {
    if (next_revision_) passed_targets_by_path_[std::move(link.path)] = std::move(link.target);
    return true;
  }
  const auto found = stages_by_path_.find(link.path);
  if (found != stages_by_path_.end() && found->second > closed_stage_) return true;
  held_uniques_.insert(request.header().unique);
  return false;
}

int LinkGate::AssignStages(std::span<const ChangedLink> cached_links) {
  const MutexLock lock(mutex_);
  for (const ChangedLink& link : cached_links) passed_targets_by_path_[link.path] = link.target;
  std::vector<ChangedLink> links;
  for (const auto& [path, target] : passed_targets_by_path_) links.push_back({path, target});
  const std::vector<int> stages = AssignLinkStages(links, mount_point_);
  for (size_t index = 0; index < links.size(); ++index)
    stages_by_path_[links[index].path] = stages[index];
  closed_stage_ = 0;
  return stages.empty() ? 0 : std::ranges::max(stages) + 1;
}

void LinkGate::WaitUntilQuiescent() const {
  const MonotonicTime deadline = GetMonotonicTime() + vfs_tuning::kMaxGateStageTime;
  const Duration round_time = drain_time_ / vfs_tuning::kMaxGateRoundCount;
  for (int round = 0; round < vfs_tuning::kMaxGateRoundCount && GetMonotonicTime() < deadline;
       ++round) {
    const uint64_t unique = last_unique_;
    PollUntil([&] { return !HasPendingRequest(unique); }, deadline - GetMonotonicTime());
    std::this_thread::sleep_for(round_time);
    if (!PollUntil([&] { return last_unique_ != unique; }, drain_time_)) return;
  }
}

bool LinkGate::HasPendingRequest(uint64_t max_unique) const {
  const std::optional<std::vector<fuse_in_header>> requests = list_pending_requests_();
  const MutexLock lock(mutex_);
  return !requests || std::ranges::any_of(*requests, [&](const fuse_in_header& header) {
    mutex_.AssumeHeld();
    return IsAnonymousWalkRequest(header) && header.unique <= max_unique &&
           !held_uniques_.contains(header.unique);
  });
}

}  // namespace zenith
