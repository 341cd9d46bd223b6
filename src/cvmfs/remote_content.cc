#include "cvmfs/remote_content.h"

#include <algorithm>

#include "base/text.h"
#include "publish/spool_file.h"

namespace zenith::cvmfs {
namespace {

constexpr int kMaxRequestedFileCount = 128;
constexpr uint64_t kMaxRequestedBytes = 4 * kMiB;
// The object cache may evict the parts of a larger file between its check and its reads.
constexpr uint64_t kMaxUnspooledBytes = 16 * kMiB;
constexpr uint64_t kCheckReadAheadBytes = 16 * kMiB;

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
  if (is_purged_) return *is_purged_;
  std::unique_ptr<File> spool;
  is_purged_ = filter_.CheckFile(parts_, [&](uint64_t offset, std::span<char> buffer) -> Status {
    if (offset == 0 && parts_.size() > 1 && GetSize() > kMaxUnspooledBytes)
      spool = CreateSpoolFile().value_or(nullptr);
    RequestParts(offset, offset + buffer.size() + kCheckReadAheadBytes);
    ZENITH_RETURN_IF_ERROR(ReadParts(offset, buffer));
    // Without a spool file, the reads download the parts again.
    if (spool != nullptr && !spool->WriteAt(offset, {buffer.data(), buffer.size()}).ok())
      spool = nullptr;
    return OkStatus();
  });
  spool_ = std::move(spool);
  return *is_purged_;
}

Status RemoteContent::Read(uint64_t offset, std::span<char> buffer) const {
  if (buffer.empty()) return OkStatus();
  ZENITH_ASSIGN_OR_RETURN(const bool is_purged, IsPurged());
  if (is_purged) return FailedPreconditionError("{} has purged content", Quote(path_));
  MutexLock lock(check_mutex_);
  const std::shared_ptr<File> spool = spool_;
  if ((read_byte_count_ += buffer.size()) >= GetSize()) spool_ = nullptr;
  lock.unlock();
  if (spool != nullptr && spool->ReadAt(offset, buffer).value_or(0) == buffer.size())
    return OkStatus();
  return ReadParts(offset, buffer);
}

RemoteContent::PartDownloads RemoteContent::RequestParts(uint64_t offset,
                                                         uint64_t end_offset) const {
  PartDownloads downloads;
  for (auto part = std::ranges::upper_bound(
           parts_, offset, {}, [](const FilePart& other) { return other.offset + other.size; });
       part != parts_.end() && part->offset < end_offset; ++part) {
    downloads.emplace_back(&*part, cache_.RequestFile(part->object, part->size));
  }
  return downloads;
}

Status RemoteContent::ReadParts(uint64_t offset, std::span<char> buffer) const {
  is_requested_ = true;
  const uint64_t end_offset = offset + buffer.size();
  const PartDownloads downloads = RequestParts(offset, end_offset);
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
