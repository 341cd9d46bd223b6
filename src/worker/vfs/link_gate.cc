#include "worker/vfs/link_gate.h"

#include <thread>

namespace zenith {

void LinkGate::BeginSwitch(const Revision& next) {
  const std::lock_guard lock(mutex_);
  next_revision_ = next;
}

void LinkGate::DrainWalks(std::span<const ChangedLink> cached_links) {
  std::unique_lock lock(mutex_);
  for (const ChangedLink& link : cached_links) passed_targets_by_path_[link.path] = link.target;
  std::vector<ChangedLink> links;
  for (const auto& [path, target] : passed_targets_by_path_) links.push_back({path, target});
  const std::vector<int> stages = AssignLinkStages(links, mount_point_);
  int last_stage = -1;
  for (size_t index = 0; index < links.size(); ++index) {
    stages_by_path_[links[index].path] = stages[index];
    last_stage = std::max(last_stage, stages[index]);
  }
  for (closed_stage_ = 0; closed_stage_ <= last_stage; ++closed_stage_) {
    lock.unlock();
    std::this_thread::sleep_for(drain_time_);
    lock.lock();
  }
}

void LinkGate::EndSwitch() {
  const std::lock_guard lock(mutex_);
  next_revision_.reset();
  passed_targets_by_path_.clear();
  stages_by_path_.clear();
  closed_stage_ = -1;
  opened_.notify_all();
}

std::optional<Revision> LinkGate::GetNextRevision() const {
  const std::lock_guard lock(mutex_);
  return next_revision_;
}

bool LinkGate::TryPass(ChangedLink link) {
  const std::lock_guard lock(mutex_);
  if (closed_stage_ < 0) {
    if (next_revision_) passed_targets_by_path_[std::move(link.path)] = std::move(link.target);
    return true;
  }
  const auto found = stages_by_path_.find(link.path);
  return found != stages_by_path_.end() && found->second > closed_stage_;
}

void LinkGate::WaitUntilOpen() {
  std::unique_lock lock(mutex_);
  opened_.wait(lock, [this] { return closed_stage_ < 0; });
}

}  // namespace zenith
