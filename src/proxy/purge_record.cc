#include "proxy/purge_record.h"

#include <algorithm>

#include "base/file_system.h"
#include "base/text.h"

namespace zenith {
namespace {

constexpr uint64_t kMaxRecordBytes = kMiB;

}  // namespace

PurgeRecord::PurgeRecord(const std::string& cache_directory)
    : inventory_file_{cache_directory + "/purge-inventories"},
      revision_file_{cache_directory + "/purge-revisions"} {
  FileSystem& file_system = GetRealFileSystem();
  for (StoredText* file : {&inventory_file_, &revision_file_}) {
    file->text = ReadFile(file_system, file->path, kMaxRecordBytes).value_or("");
  }
  // Up to 0.5.0, this file named the upstreams whose deliveries still had to be erased.
  const std::string lagging_path = inventory_file_.path + "-lagging";
  if (ReadFile(file_system, lagging_path, kMaxRecordBytes).value_or("").empty()) {
    applied_inventory_ids_ = inventory_file_.text;
  } else if (WriteFileDurably(file_system, inventory_file_.path, "").ok()) {
    inventory_file_.text.clear();
    file_system.RemoveFile(lagging_path).IgnoreError();
  }
  for (const std::string_view line : SplitText(revision_file_.text, '\n')) {
    const size_t separator = line.find(' ');
    const StatusOr<Hash> repository_id = Hash::FromHex(line.substr(0, separator));
    const std::optional<uint64_t> revision = ParseUint64(line.substr(separator + 1));
    if (repository_id.ok() && revision) purge_revisions_[*repository_id] = *revision;
  }
}

bool PurgeRecord::HasPurge() const {
  const MutexLock lock(mutex_);
  return !purge_revisions_.empty() || !applied_inventory_ids_.empty();
}

uint64_t PurgeRecord::GetPurgeRevision(const Hash& repository_id) const {
  const MutexLock lock(mutex_);
  const auto found = purge_revisions_.find(repository_id);
  return found == purge_revisions_.end() ? 0 : found->second;
}

void PurgeRecord::SetPurgeRevision(const Hash& repository_id, uint64_t revision) {
  const MutexLock lock(mutex_);
  purge_revisions_[repository_id] = std::max(purge_revisions_[repository_id], revision);
}

bool PurgeRecord::NeedsInventory(const std::string& inventory_id) const {
  return !MeetsRequirement(inventory_id);
}

void PurgeRecord::BeginInventory(const std::string& inventory_id) {
  const MutexLock lock(mutex_);
  current_inventory_id_ = inventory_id;
}

void PurgeRecord::FinishInventory() {
  const MutexLock lock(mutex_);
  applied_inventory_ids_.insert(0, std::exchange(current_inventory_id_, "") + "\n");
  applied_inventory_ids_.resize(std::min<size_t>(applied_inventory_ids_.size(), kMaxRecordBytes));
}

void PurgeRecord::Save() {
  const auto write_file = [](StoredText& file, const std::string& text) {
    if (text != file.text && WriteFileDurably(GetRealFileSystem(), file.path, text).ok()) {
      file.text = text;
    }
    return text == file.text;
  };
  MutexLock lock(mutex_);
  const std::string inventory_ids = applied_inventory_ids_;
  std::string revisions;
  for (const auto& [repository_id, revision] : purge_revisions_) {
    revisions += fmt::format("{} {}\n", repository_id.ToHex(), revision);
  }
  lock.unlock();
  if (write_file(revision_file_, revisions)) write_file(inventory_file_, inventory_ids);
}

std::string PurgeRecord::GetRequirement() const {
  const MutexLock lock(mutex_);
  return !current_inventory_id_.empty()
             ? current_inventory_id_
             : applied_inventory_ids_.substr(0, applied_inventory_ids_.find('\n'));
}

// A sibling of 0.5.0 adds further fields.
bool PurgeRecord::MeetsRequirement(std::string_view requirement) const {
  const MutexLock lock(mutex_);
  return applied_inventory_ids_.find(requirement.substr(0, requirement.find(' '))) !=
         std::string::npos;
}

}  // namespace zenith
