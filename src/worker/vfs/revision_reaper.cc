#include "worker/vfs/revision_reaper.h"

#include <filesystem>

#include "base/file_system.h"
#include "base/logging.h"
#include "worker/fuse/mount_table.h"

namespace zenith {
namespace {

void AddRevisionOfPath(std::string_view path, std::set<uint64_t>& numbers) {
  const std::string marker = fmt::format("/{}/", kRevisionsDirectoryPath);
  const size_t position = path.find(marker);
  if (position == std::string_view::npos) return;
  path.remove_prefix(position + marker.size());
  if (const std::optional<uint64_t> number = ParseUint64(path.substr(0, path.find('/'))))
    numbers.insert(*number);
}

StatusOr<std::set<uint64_t>> FindRevisionsInUse(dev_t device_number) {
  ZENITH_ASSIGN_OR_RETURN(const std::vector<std::string> names,
                          GetRealFileSystem().ListDirectory("/proc"));
  std::set<uint64_t> numbers;
  std::set<std::string> seen_namespaces;
  for (const std::string& pid : names) {
    if (!ParseUint64(pid)) continue;
    std::error_code error;
    AddRevisionOfPath(std::filesystem::read_symlink("/proc/" + pid + "/cwd", error).string(),
                      numbers);
    const std::string name_space = std::filesystem::read_symlink("/proc/" + pid + "/ns/mnt", error);
    if (seen_namespaces.contains(name_space)) continue;
    const StatusOr<std::vector<MountInfo>> mounts = ListMounts(pid);
    if (!mounts.ok() || mounts->empty()) continue;
    if (!error) seen_namespaces.insert(name_space);
    for (const MountInfo& mount : *mounts) {
      if (mount.device_number == device_number) AddRevisionOfPath(mount.root, numbers);
    }
  }
  return numbers;
}

}  // namespace

RevisionReaper::RevisionReaper(MountContext* context, dev_t device_number, Duration min_idle_time)
    : context_(*context), device_number_(device_number), min_idle_time_(min_idle_time) {
  for (const Revision& revision : context_.table.ListRevisions()) RecordUse(revision.number);
}

void RevisionReaper::RecordUse(uint64_t revision_number) {
  const std::lock_guard lock(mutex_);
  use_times_by_number_[revision_number] = GetMonotonicTime();
}

void RevisionReaper::ReserveTree(uint64_t revision_number) {
  const std::lock_guard lock(reap_mutex_);
  RecordUse(revision_number);
}

bool RevisionReaper::HasExcessTrees() const { return !ListExcessTrees().empty(); }

std::vector<uint64_t> RevisionReaper::ListExcessTrees() const {
  const std::lock_guard lock(mutex_);
  if (use_times_by_number_.size() <= kRetainedTreeCount) return {};
  std::vector<std::pair<MonotonicTime, uint64_t>> uses;
  for (const auto& [number, use_time] : use_times_by_number_) uses.emplace_back(use_time, number);
  std::ranges::sort(uses);
  uses.resize(uses.size() - kRetainedTreeCount);
  std::vector<uint64_t> numbers;
  for (const auto& [use_time, number] : uses) {
    if (GetMonotonicTime() - use_time >= min_idle_time_) numbers.push_back(number);
  }
  return numbers;
}

void RevisionReaper::ReapTrees() {
  const StatusOr<std::set<uint64_t>> numbers_in_use = FindRevisionsInUse(device_number_);
  if (!numbers_in_use.ok()) return;
  for (const uint64_t number : *numbers_in_use) RecordUse(number);
  const std::lock_guard reap_lock(reap_mutex_);
  const NodeId parent_id =
      context_.table.FindNode(ComputeDirectoryKey(kRevisionsDirectoryPath, {}, /*is_live=*/true));
  InvalidationBatch batch;
  for (const uint64_t number : ListExcessTrees()) {
    if (numbers_in_use->contains(number)) continue;
    if (parent_id != 0) batch.AddEntry(parent_id, std::to_string(number));
    const std::lock_guard lock(mutex_);
    use_times_by_number_.erase(number);
  }
  if (const Status status = context_.channel.ApplyInvalidations(batch); !status.ok()) {
    LogWarning("cannot drop unused pinned revisions: {}", status);
  }
}

}  // namespace zenith
