#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/file_system.h"
#include "base/mutex.h"
#include "cvmfs/catalog.h"
#include "cvmfs/purge_filter.h"
#include "publish/source.h"

namespace zenith::cvmfs {

// A file of a CernVM-FS repository. A publish reads consecutive files on one thread, so a read also
// requests the next few. `cache` and `filter` must outlive it.
class RemoteContent : public FileContent {
 public:
  RemoteContent(ObjectCache& cache, PurgeFilter& filter, std::string path,
                std::vector<FilePart> parts)
      : cache_(cache), filter_(filter), path_(std::move(path)), parts_(std::move(parts)) {}

  void SetSuccessor(const std::shared_ptr<const RemoteContent>& successor);

  // May download the whole file, once.
  StatusOr<bool> IsPurged() const;

  // Fails if the file is purged, so that none of its bytes are uploaded.
  Status Read(uint64_t offset, std::span<char> buffer) const override;
  std::string GetPath() const override { return path_; }

 private:
  using PartDownloads = std::vector<std::pair<const FilePart*, ObjectCache::Download>>;

  uint64_t GetSize() const {
    return parts_.empty() ? 0 : parts_.back().offset + parts_.back().size;
  }
  PartDownloads RequestParts(uint64_t offset, uint64_t end_offset) const;
  std::shared_ptr<const RemoteContent> GetSuccessor() const;
  void RequestSuccessors() const;
  Status ReadParts(uint64_t offset, std::span<char> buffer) const;

  ObjectCache& cache_;
  PurgeFilter& filter_;
  const std::string path_;
  const std::vector<FilePart> parts_;
  mutable Mutex mutex_;
  std::weak_ptr<const RemoteContent> successor_ ABSL_GUARDED_BY(mutex_);
  mutable Mutex check_mutex_;  // Is held during the downloads of IsPurged.
  mutable std::optional<StatusOr<bool>> is_purged_ ABSL_GUARDED_BY(check_mutex_);
  // IsPurged's copy of a large file, until Read has returned as many bytes as the file has.
  mutable std::shared_ptr<File> spool_ ABSL_GUARDED_BY(check_mutex_);
  mutable uint64_t read_byte_count_ ABSL_GUARDED_BY(check_mutex_) = 0;
  mutable std::atomic<bool> is_requested_ = false;
};

}  // namespace zenith::cvmfs
