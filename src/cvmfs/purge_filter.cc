#include "cvmfs/purge_filter.h"

#include <algorithm>
#include <utility>

#include "catalog/purge_list.h"

namespace zenith::cvmfs {

void PurgeFilter::SetContentIds(uint64_t purge_revision, std::set<Hash> content_ids,
                                IdLister list_restored_ids) {
  const MutexLock lock(mutex_);
  content_ids_ = std::move(content_ids);
  list_restored_ids_ = std::move(list_restored_ids);
  if (std::exchange(purge_revision_, purge_revision) != purge_revision) restored_ids_.reset();
}

StatusOr<bool> PurgeFilter::CheckFile(const std::vector<FilePart>& parts, Reader read) {
  if (IsKnownAsPurged(parts)) return true;
  if (const MutexLock lock(mutex_); content_ids_.empty()) return false;
  const uint64_t size = parts.empty() ? 0 : parts.back().offset + parts.back().size;
  Hasher hasher;
  std::string buffer;
  for (uint64_t offset = 0; offset < size; offset += buffer.size()) {
    buffer.resize(std::min(size - offset, 8 * kMiB));
    ZENITH_RETURN_IF_ERROR(read(offset, buffer));
    hasher.Update(buffer);
  }
  const Hash content_id = ComputePurgedContentId(hasher.Finish());
  const MutexLock lock(mutex_);
  if (!content_ids_.contains(content_id)) return false;
  // Empty files are indistinguishable, so a purged one must not exclude the others.
  if (size == 0) return true;
  if (!restored_ids_) {
    ZENITH_ASSIGN_OR_RETURN(restored_ids_, list_restored_ids_());
  }
  const bool is_restored = restored_ids_->contains(content_id);
  (is_restored ? restored_files_ : purged_files_).push_back(parts);
  return !is_restored;
}

bool PurgeFilter::IsKnownAsRestored(const std::vector<FilePart>& parts) const {
  const MutexLock lock(mutex_);
  return std::ranges::find(restored_files_, parts) != restored_files_.end();
}

bool PurgeFilter::IsKnownAsPurged(const std::vector<FilePart>& parts) const {
  const MutexLock lock(mutex_);
  return std::ranges::find(purged_files_, parts) != purged_files_.end();
}

size_t PurgeFilter::GetPurgedFileCount() const {
  const MutexLock lock(mutex_);
  return purged_files_.size();
}

}  // namespace zenith::cvmfs
