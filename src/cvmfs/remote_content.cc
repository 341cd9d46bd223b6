#include "cvmfs/remote_content.h"

#include <algorithm>

#include "base/text.h"

namespace zenith::cvmfs {
namespace {

constexpr int kMaxRequestedFileCount = 128;
constexpr uint64_t kMaxRequestedBytes = 4 * kMiB;

}  // namespace

void RemoteContent::SetSuccessor(const std::shared_ptr<const RemoteContent>& successor) {
  const MutexLock lock(mutex_);
  successor_ = successor;
}

std::shared_ptr<const RemoteContent> RemoteContent::GetSuccessor() const {
  const MutexLock lock(mutex_);
  return successor_.lock();
}

void RemoteContent::RequestSuccessors() const {
  uint64_t requested_bytes = 0;
  std::shared_ptr<const RemoteContent> file = GetSuccessor();
  for (int count = 0; file != nullptr && count < kMaxRequestedFileCount; ++count) {
    for (const FilePart& part : file->parts_) {
      if ((requested_bytes += part.size) > kMaxRequestedBytes) return;
      if (!file->is_requested_.exchange(true)) cache_.RequestFile(part.object, part.size);
    }
    file = file->GetSuccessor();
  }
}

StatusOr<bool> RemoteContent::IsPurged() const {
  const MutexLock lock(check_mutex_);
  if (!is_purged_)
    is_purged_ = filter_.CheckFile(parts_, std::bind_front(&RemoteContent::ReadParts, this));
  return *is_purged_;
}

Status RemoteContent::Read(uint64_t offset, std::span<char> buffer) const {
  if (buffer.empty()) return OkStatus();
  ZENITH_ASSIGN_OR_RETURN(const bool is_purged, IsPurged());
  if (is_purged) return FailedPreconditionError("{} has purged content", Quote(path_));
  return ReadParts(offset, buffer);
}

Status RemoteContent::ReadParts(uint64_t offset, std::span<char> buffer) const {
  is_requested_ = true;
  const uint64_t end_offset = offset + buffer.size();
  std::vector<std::pair<const FilePart*, ObjectCache::Download>> downloads;
  for (auto part = std::ranges::upper_bound(
           parts_, offset, {}, [](const FilePart& other) { return other.offset + other.size; });
       part != parts_.end() && part->offset < end_offset; ++part) {
    downloads.emplace_back(&*part, cache_.RequestFile(part->object, part->size));
  }
  RequestSuccessors();
  for (const auto& [part, download] : downloads) {
    const StatusOr<ObjectContent>& content = download.get();
    // kNotFound would mean that the origin has lost an object.
    if (!content.ok()) return UnavailableError("{}: {}", Quote(path_), content.status());
    if ((*content)->bytes.size() != part->size) {
      return DataLossError("{}: {} has {} bytes, but its catalog states {}", Quote(path_),
                           part->object.GetPath(), (*content)->bytes.size(), part->size);
    }
    const uint64_t begin_offset = std::max(offset, part->offset);
    (*content)->bytes.copy(&buffer[begin_offset - offset], end_offset - begin_offset,
                           begin_offset - part->offset);
    (*content)->ReleasePages();
  }
  return OkStatus();
}

}  // namespace zenith::cvmfs
