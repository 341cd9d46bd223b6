#include "store/disk_cache_lock.h"

#include <fcntl.h>

namespace zenith {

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
  return OkStatus();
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
