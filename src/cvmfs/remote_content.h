#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/mutex.h"
#include "cvmfs/catalog.h"
#include "publish/source.h"

namespace zenith::cvmfs {

// A file of a CernVM-FS repository. A publish reads consecutive files on one thread, so a read also
// requests the next few. `cache` must outlive it.
class RemoteContent : public FileContent {
 public:
  RemoteContent(ObjectCache& cache, std::string path, std::vector<FilePart> parts)
      : cache_(cache), path_(std::move(path)), parts_(std::move(parts)) {}

  void SetSuccessor(const std::shared_ptr<const RemoteContent>& successor);

  Status Read(uint64_t offset, std::span<char> buffer) const override;
  std::string GetPath() const override { return path_; }

 private:
  std::shared_ptr<const RemoteContent> GetSuccessor() const;
  void RequestSuccessors() const;

  ObjectCache& cache_;
  const std::string path_;
  const std::vector<FilePart> parts_;
  mutable Mutex mutex_;
  std::weak_ptr<const RemoteContent> successor_ ABSL_GUARDED_BY(mutex_);
  mutable std::atomic<bool> is_requested_ = false;
};

}  // namespace zenith::cvmfs
