// Keeps the content that a purge has removed out of an import.
#pragma once

#include <absl/functional/function_ref.h>

#include <functional>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "base/mutex.h"
#include "cvmfs/catalog.h"

namespace zenith::cvmfs {

// CernVM-FS has other hashes than the purge list, so a file is known to be purged only once it is
// downloaded. The filter remembers those files by their objects. Thread-safe.
class PurgeFilter {
 public:
  using Reader = absl::FunctionRef<Status(uint64_t offset, std::span<char> buffer)>;
  using IdLister = std::function<StatusOr<std::set<Hash>>()>;

  // `content_ids` are those of ListPurgedContentIds in a manifest with `purge_revision`.
  // `list_restored_ids` is called at the first match, and its results do not count as purged.
  void SetContentIds(uint64_t purge_revision, std::set<Hash> content_ids,
                     IdLister list_restored_ids);

  // Returns whether the file with `parts` is purged. Calls `read` only if any content is.
  StatusOr<bool> CheckFile(const std::vector<FilePart>& parts, Reader read);
  // True if CheckFile has found the file with `parts` to be purged.
  bool IsKnownAsPurged(const std::vector<FilePart>& parts) const;
  // True if CheckFile has found its content to be purged and published again.
  bool IsKnownAsRestored(const std::vector<FilePart>& parts) const;
  size_t GetPurgedFileCount() const;

 private:
  mutable Mutex mutex_;
  std::set<Hash> content_ids_ ABSL_GUARDED_BY(mutex_);
  uint64_t purge_revision_ ABSL_GUARDED_BY(mutex_) = 0;
  IdLister list_restored_ids_ ABSL_GUARDED_BY(mutex_);
  std::optional<std::set<Hash>> restored_ids_ ABSL_GUARDED_BY(mutex_);
  std::vector<std::vector<FilePart>> restored_files_ ABSL_GUARDED_BY(mutex_);
  std::vector<std::vector<FilePart>> purged_files_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace zenith::cvmfs
