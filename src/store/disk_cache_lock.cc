#include "store/disk_cache_lock.h"

#include <fcntl.h>

#include <algorithm>

namespace zenith {
namespace {

// A holder's limit is the offset of a byte on which it has a read lock, which ends with the
// process.
constexpr uint64_t kMaxOffset = uint64_t{1} << 62;

struct flock MakeRangeLock(short type, uint64_t offset, off_t size) {
  return {.l_type = type,
          .l_whence = SEEK_SET,
          .l_start = static_cast<off_t>(std::min(offset, kMaxOffset)),
          .l_len = size};
}

}  // namespace

Status DiskCacheLock::AcquireLock(Duration timeout) {
  if (IsHeld()) return OkStatus();
  ZENITH_RETURN_IF_ERROR(file_system_.CreateDirectories(directory_));
  StatusOr<FileDescriptor> file = WaitForFileLock(
      GetPath(), timeout, file_system_, is_shared_ ? LockMode::kShared : LockMode::kExclusive);
  if (absl::IsFailedPrecondition(file.status())) {
    return FailedPreconditionError(
        "cache directory {} is in use by another process; give each process its own", directory_);
  }
  ZENITH_ASSIGN_OR_RETURN(file_, std::move(file));
  struct flock lock = MakeRangeLock(F_RDLCK, max_bytes_, 1);
  if (is_shared_) fcntl(file_.get(), F_OFD_SETLK, &lock);
  return OkStatus();
}

uint64_t DiskCacheLock::FindLargestLimit() const {
  uint64_t max_bytes = max_bytes_;
  while (is_shared_ && max_bytes < kMaxOffset) {
    struct flock lock = MakeRangeLock(F_WRLCK, max_bytes + 1, /*size=*/0);
    // NFS reports a flock as a lock of the whole file.
    if (fcntl(file_.get(), F_OFD_GETLK, &lock) != 0 || lock.l_type == F_UNLCK || lock.l_len != 1)
      break;
    max_bytes = lock.l_start;
  }
  return max_bytes;
}

bool DiskCacheLock::IsHeld() const {
  if (!file_.is_valid()) return false;
  const StatusOr<FileDescriptor> current_file = file_system_.OpenDescriptor(GetPath(), O_RDONLY, 0);
  struct stat held {};
  struct stat current {};
  return current_file.ok() && fstat(file_.get(), &held) == 0 &&
         fstat(current_file->get(), &current) == 0 && held.st_dev == current.st_dev &&
         held.st_ino == current.st_ino;
}

}  // namespace zenith
