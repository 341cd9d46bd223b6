#include "proxy/suspect_objects.h"

#include "base/file_system.h"
#include "base/text.h"
#include "catalog/purge_list.h"

namespace zenith {

SuspectObjects::SuspectObjects(const std::string& cache_directory)
    : directory_(cache_directory + "/purge-suspects") {
  FileSystem& file_system = GetRealFileSystem();
  for (const std::string& name :
       file_system.ListDirectory(directory_).value_or(std::vector<std::string>())) {
    const StatusOr<Hash> hash = Hash::FromHex(name);
    if (!hash.ok()) continue;
    suspects_[GetHashPrefix(*hash)] = {
        *hash, ReadFile(file_system, GetRecordPath(*hash), 64 * kKiB).value_or(""),
        GetMonotonicTime(), /*is_saved=*/true};
  }
}

void SuspectObjects::SetPurgedUpstreams(const std::set<std::string>& urls) {
  const MutexLock lock(mutex_);
  if (!purge_times_) purge_times_.emplace();
  std::erase_if(*purge_times_, [&](const auto& item) { return !urls.contains(item.first); });
  for (const std::string& url : urls) purge_times_->try_emplace(url, GetMonotonicTime());
}

bool SuspectObjects::HasPurged(const std::string& url, MonotonicTime time) const {
  if (!purge_times_) return true;
  const auto found = purge_times_->find(url);
  return found != purge_times_->end() && found->second <= time;
}

bool SuspectObjects::AdmitFromUpstream(const ObjectRef& object, std::string_view bytes,
                                       const std::string& url, MonotonicTime start_time) {
  const HashPrefix prefix = GetHashPrefix(object.hash);
  if (const MutexLock lock(mutex_); HasPurged(url, start_time)) {
    unstored_objects_.Erase(prefix);
    return true;
  }
  if (!MayHoldPurgedData(bytes)) return true;
  const MutexLock lock(mutex_);
  if (IsRejected(prefix)) return false;
  if (suspects_.size() >= kMaxObjectCount && !suspects_.contains(prefix)) {
    unstored_objects_.Insert(prefix, false, 1);
    return false;
  }
  unstored_objects_.Erase(prefix);
  Suspect& suspect = suspects_[prefix];
  suspect = {object.hash, url, GetMonotonicTime(), suspect.is_saved, object.size};
  return true;
}

bool SuspectObjects::AdmitFromSibling(const Hash& hash, bool is_suspect) {
  const HashPrefix prefix = GetHashPrefix(hash);
  const MutexLock lock(mutex_);
  if (!is_suspect) {
    unstored_objects_.Erase(prefix);
  } else if (!unstored_objects_.Contains(prefix)) {
    unstored_objects_.Insert(prefix, false, 1);
  }
  return !is_suspect;
}

Status SuspectObjects::Save(HashPrefix prefix) {
  const auto find_unsaved = [&]() -> std::optional<Suspect> {
    const MutexLock lock(mutex_);
    const auto found = suspects_.find(prefix);
    if (found == suspects_.end() || found->second.is_saved) return std::nullopt;
    return found->second;
  };
  if (!find_unsaved()) return OkStatus();
  const MutexLock file_lock(file_mutex_);
  const std::optional<Suspect> suspect = find_unsaved();
  if (!suspect) return OkStatus();
  FileSystem& file_system = GetRealFileSystem();
  if (!file_system.GetFileInfo(directory_).ok()) {
    ZENITH_RETURN_IF_ERROR(file_system.CreateDirectories(directory_));
    ZENITH_RETURN_IF_ERROR(file_system.SyncDirectory(GetParentPath(directory_)));
  }
  ZENITH_RETURN_IF_ERROR(
      WriteFileDurably(file_system, GetRecordPath(suspect->hash), suspect->upstream_url));
  const MutexLock lock(mutex_);
  suspects_.at(prefix).is_saved = true;
  return OkStatus();
}

bool SuspectObjects::IsSuspect(const Hash& hash) const {
  const MutexLock lock(mutex_);
  return suspects_.contains(GetHashPrefix(hash)) || unstored_objects_.Contains(GetHashPrefix(hash));
}

bool SuspectObjects::IsEmpty() const {
  const MutexLock lock(mutex_);
  return suspects_.empty();
}

std::vector<SuspectObjects::Suspect> SuspectObjects::ListSuspects() const {
  std::vector<Suspect> suspects;
  const MutexLock lock(mutex_);
  suspects.reserve(suspects_.size());
  for (const auto& [prefix, suspect] : suspects_) suspects.push_back(suspect);
  return suspects;
}

void SuspectObjects::Remove(const Hash& hash, MonotonicTime max_delivery_time) {
  const MutexLock file_lock(file_mutex_);
  MutexLock lock(mutex_);
  const auto found = suspects_.find(GetHashPrefix(hash));
  if (found == suspects_.end() || found->second.delivery_time > max_delivery_time) return;
  suspects_.erase(found);
  lock.unlock();
  // A record that stays only repeats the work after a restart.
  GetRealFileSystem().RemoveFile(GetRecordPath(hash)).IgnoreError();
}

}  // namespace zenith
