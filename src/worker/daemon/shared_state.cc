#include "worker/daemon/shared_state.h"

#include <sys/mman.h>
#include <unistd.h>

#include <cerrno>

namespace zenith {

StatusOr<SharedStateFile> SharedStateFile::Create() {
  FileDescriptor descriptor(memfd_create("zenith-mount-state", MFD_CLOEXEC));
  if (!descriptor.is_valid() || ftruncate(descriptor.get(), sizeof(SharedState)) != 0 ||
      pwrite(descriptor.get(), &kSharedStateVersion, sizeof(kSharedStateVersion), 0) < 0) {
    return ErrnoError(errno, "create the shared memory of the mount");
  }
  return Open(std::move(descriptor));
}

StatusOr<SharedStateFile> SharedStateFile::Open(FileDescriptor descriptor) {
  uint64_t version = 0;
  if (pread(descriptor.get(), &version, sizeof(version), 0) < 0) {
    return ErrnoError(errno, "read the shared memory of the mount");
  }
  if (version != kSharedStateVersion) {
    return FailedPreconditionError(
        "the mount's state has version {} and this program needs {}; unmount and mount again",
        version, kSharedStateVersion);
  }
  void* address = mmap(nullptr, sizeof(SharedState), PROT_READ | PROT_WRITE,
                       MAP_SHARED | MAP_NORESERVE, descriptor.get(), 0);
  if (address == MAP_FAILED) return ErrnoError(errno, "map the shared memory of the mount");
  // A core dump would allocate every page of the sparse file.
  madvise(address, sizeof(SharedState), MADV_DONTDUMP);
  return SharedStateFile(std::move(descriptor), static_cast<SharedState*>(address));
}

void SharedStateFile::Unmapper::operator()(SharedState* state) const {
  munmap(state, sizeof(SharedState));
}

}  // namespace zenith
