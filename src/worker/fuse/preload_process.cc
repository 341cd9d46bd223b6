#include "worker/fuse/preload_process.h"

#include <dirent.h>
#include <fcntl.h>
#include <linux/openat2.h>
#include <poll.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>

#include "worker/fuse/preload_message.h"
#include "worker/prefetch/preload_list.h"

namespace zenith {
namespace {

// The job has probably overtaken an older message. This also bounds the work after an unmount.
constexpr std::chrono::milliseconds kMaxMessageAge{500};
// The most that one POSIX_FADV_WILLNEED reads with the kernel's default settings.
constexpr uint64_t kReadBytes = 128 * kKiB;
// A job's request queues behind the pending reads, so a process has at most two batches of them.
constexpr size_t kReadsPerBatch = 12;
// A directory is listed first if this many ranges in a row are in it.
constexpr uint64_t kMinRangesForListing = 4;

// A switch may have replaced any directory of `path` by a link, which could lead out of the mount.
FileDescriptor OpenBeneath(const FileDescriptor& directory, const char* path, uint64_t flags) {
  open_how options = {.flags = flags,
                      .resolve = RESOLVE_BENEATH | RESOLVE_NO_SYMLINKS | RESOLVE_NO_XDEV};
  return FileDescriptor(
      static_cast<int>(syscall(SYS_openat2, directory.get(), path, &options, sizeof(options))));
}

uint64_t CountLeadingRanges(std::string_view records) {
  uint64_t range_count = 0;
  while (!TakePreloadRecord(records).value_or(PreloadRecord()).is_directory()) ++range_count;
  return range_count;
}

// Makes the kernel cache the first `entry_count` entries of `directory`, or somewhat more.
void ListDirectory(const FileDescriptor& directory, uint64_t entry_count) {
  alignas(dirent64) std::array<char, 32 * kKiB> buffer;
  for (uint64_t listed_count = 0; listed_count < entry_count + 2;) {  // With "." and "..".
    const ssize_t size = getdents64(directory.get(), buffer.data(), buffer.size());
    const dirent64* last = nullptr;
    for (ssize_t offset = 0; offset < size; offset += last->d_reclen, ++listed_count) {
      last = reinterpret_cast<const dirent64*>(buffer.data() + offset);
    }
    if (last == nullptr) return;
    // The kernel continues with READDIRPLUS only if an entry of the last reply was used.
    OpenBeneath(directory, last->d_name, O_PATH | O_NOFOLLOW);
  }
}

// Every error is ignored: the job then makes the request itself.
class PreloadProcess {
 public:
  void Run(int socket);

 private:
  void HandleMessage(PreloadMessage& message);
  void StartRead(const FileDescriptor& file, uint64_t offset, uint64_t length);

  FileDescriptor mount_;
  size_t read_count_ = 0;
  // The last read of the previous batch.
  FileDescriptor awaited_file_;
  off_t awaited_offset_ = 0;
};

void PreloadProcess::Run(int socket) {
  PreloadMessage message;
  for (pollfd event = {socket, POLLIN, 0}; (event.revents & ~POLLIN) == 0;) {
    if (ReceivePreloadMessage(socket, message, mount_)) HandleMessage(message);
    const int timeout_ms = mount_.is_valid() ? static_cast<int>(kPreloadIdleTimeout.count()) : -1;
    if (poll(&event, 1, timeout_ms) != 0) continue;
    awaited_file_.Reset();
    mount_.Reset();
  }
}

void PreloadProcess::HandleMessage(PreloadMessage& message) {
  const FileDescriptor tree = OpenBeneath(mount_, message.header.tree_path.data(), O_PATH);
  FileDescriptor directory;
  while (const std::optional<PreloadRecord> record = TakePreloadRecord(message.records)) {
    if (GetMonotonicTime() - message.header.send_time > kMaxMessageAge) return;
    if (record->is_directory()) {
      directory = OpenBeneath(tree, record->name, O_RDONLY | O_DIRECTORY);
      const uint64_t range_count = CountLeadingRanges(message.records);
      if (range_count == 0) ListDirectory(directory, record->offset);
      if (range_count >= kMinRangesForListing) ListDirectory(directory, range_count);
      continue;
    }
    const FileDescriptor file = OpenBeneath(directory, record->name, O_RDONLY);
    for (uint64_t size = 0; size < record->length; size += kReadBytes) {
      StartRead(file, record->offset + size, std::min(kReadBytes, record->length - size));
    }
  }
}

void PreloadProcess::StartRead(const FileDescriptor& file, uint64_t offset, uint64_t length) {
  posix_fadvise(file.get(), static_cast<off_t>(offset), static_cast<off_t>(length),
                POSIX_FADV_WILLNEED);
  if (++read_count_ % kReadsPerBatch != 0) return;
  // Without the advice, this read could start the kernel's read-ahead beyond the range.
  posix_fadvise(awaited_file_.get(), 0, 0, POSIX_FADV_RANDOM);
  char byte = 0;
  std::ignore = pread(awaited_file_.get(), &byte, 1, awaited_offset_);
  awaited_file_.Reset(dup(file.get()));
  awaited_offset_ = static_cast<off_t>(offset);
}

}  // namespace

void RunPreloadProcess(int socket) { PreloadProcess().Run(socket); }

}  // namespace zenith
