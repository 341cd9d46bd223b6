#include "worker/preload/preload_process.h"

#include <fcntl.h>
#include <linux/close_range.h>
#include <malloc.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <algorithm>
#include <thread>

#include "base/descriptor_passing.h"
#include "base/process.h"
#include "base/resource_limits.h"
#include "base/thread_pool.h"
#include "base/thread_shortage.h"
#include "worker/content/memory_budget.h"
#include "worker/preload/lookup_task.h"
#include "worker/preload/store_task.h"
#include "worker/privilege/credentials.h"

namespace zenith {
namespace {

constexpr int kMaxThreadsPerKind = 8;
// What a thread needs for its slot and its decoder.
constexpr uint64_t kBytesPerThread = 3 * kMiB / 4;
// Tasks queued beyond the thread count, to keep the threads busy.
constexpr size_t kSpareSlotCount = 2;

int GetThreadCount(PreloadTaskKind kind) {
  static const int kCoreCount = GetCoreCount();
  // A lookup thread mostly waits. With several requests queued, the daemon does not sleep between
  // them.
  const int thread_count =
      std::min(kind == PreloadTaskKind::kStore ? kCoreCount : 2 * kCoreCount, kMaxThreadsPerKind);
  return std::clamp(static_cast<int>(GetShareBytes(kPreloadBlockMemory) / kBytesPerThread), 1,
                    thread_count);
}

// The pool holds the blocks of both windows. It is a file that is mapped twice, so `ulimit`
// applies.
uint64_t GetBufferPoolBytes() {
  return std::min({GetShareBytes(kFetchedBlockMemory) + GetShareBytes(kPrefetchWindowMemory),
                   GetResourceLimit(RLIMIT_FSIZE), GetResourceLimit(RLIMIT_AS) / 32});
}

void CloseOtherDescriptors(std::array<int, 4> kept_descriptors) {
  std::ranges::sort(kept_descriptors);
  int first = 0;
  for (const int kept : kept_descriptors) {
    if (kept > first) close_range(first, kept - 1, 0);
    first = kept + 1;
  }
  close_range(first, ~0U, 0);
}

}  // namespace

struct PreloadProcess::SharedMemory {
  std::array<std::atomic<uint32_t>, kMaxThreadsPerKind> lookup_thread_ids;
  std::array<std::atomic<uint64_t>, kMaxThreadsPerKind> listed_inode_counts;  // By thread.
  std::atomic<size_t> lookup_thread_count;
  std::array<std::array<PreloadSlot, kMaxThreadsPerKind + kSpareSlotCount>,
             kPreloadTaskKinds.size()>
      slots;
};

StatusOr<std::unique_ptr<PreloadProcess>> PreloadProcess::Start(
    int device_descriptor, const std::function<Status()>& drop_privileges) {
  std::unique_ptr<PreloadProcess> process(new PreloadProcess());
  void* address = mmap(nullptr, sizeof(SharedMemory), PROT_READ | PROT_WRITE,
                       MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (address == MAP_FAILED) return ErrnoError(errno, "map the memory of the preload process");
  process->memory_ = static_cast<SharedMemory*>(address);
  ZENITH_ASSIGN_OR_RETURN(process->buffer_pool_, BufferPool::Create(GetBufferPoolBytes()));
  std::array<FileDescriptor, kPreloadTaskKinds.size()> child_sockets;
  for (size_t index = 0; index < child_sockets.size(); ++index) {
    std::array<int, 2> sockets{};
    if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, sockets.data()) != 0) {
      return ErrnoError(errno, "create a socket pair");
    }
    process->sockets_[index].Reset(sockets[0]);
    child_sockets[index].Reset(sockets[1]);
  }
  const pid_t process_id = fork();
  if (process_id < 0) return ErrnoError(errno, "fork the preload process");
  if (process_id == 0) {
    // With the daemon's PR_SET_IO_FLUSHER, reclaim could not free the inodes that lookups create.
    prctl(PR_SET_IO_FLUSHER, 0L, 0L, 0L, 0L);
    // Only root can open this file of a process that has changed its user. If the opener has
    // CAP_SYS_ADMIN, the descriptor shows physical addresses to any later reader.
    if (DropAdminCapability().ok())
      process->page_map_.Reset(open("/proc/self/pagemap", O_RDONLY | O_CLOEXEC));
    if (drop_privileges && !drop_privileges().ok()) _exit(1);
    process->RunChild(device_descriptor, child_sockets[0].get(), child_sockets[1].get());
  }
  process->process_id_ = process_id;
  SetResponseBufferPool(process->buffer_pool_);
  return process;
}

PreloadProcess::~PreloadProcess() {
  if (process_id_ != 0) {
    kill(process_id_, SIGKILL);
    // kill fails while the child is still root, so also close `sockets_`, which makes it exit.
    for (FileDescriptor& socket : sockets_) socket.Reset();
    WaitForProcess(process_id_).IgnoreError();
  }
  if (memory_ != nullptr) munmap(memory_, sizeof(SharedMemory));
}

void PreloadProcess::RunChild(int device_descriptor, int lookup_socket, int store_socket) const {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  prctl(PR_SET_NAME, "zenith-preload");
  // By default, glibc returns the memory of each decoded block, and the next one faults it in
  // again.
  mallopt(M_MMAP_THRESHOLD, kBytesPerThread);
  mallopt(M_TRIM_THRESHOLD, kBytesPerThread);
  CloseOtherDescriptors({device_descriptor, lookup_socket, store_socket, page_map_.get()});
  const auto run_stores = [=, this] {
    prctl(PR_SET_NAME, "zenith-store");
    RunTasks(PreloadTaskKind::kStore, store_socket, device_descriptor);
  };
  // One thread of each kind suffices.
  while (!TryStartDetachedThread(run_stores)) std::this_thread::sleep_for(kTaskStartRetryInterval);
  for (int index = 1; index < GetThreadCount(PreloadTaskKind::kStore); ++index) {
    TryStartDetachedThread(run_stores);
  }
  // This thread and those that it starts from here on get a descriptor table without the device.
  // The number stays reserved, because ThreadSanitizer assumes that all threads share one table.
  if (close_range(device_descriptor, device_descriptor, CLOSE_RANGE_UNSHARE) != 0) _exit(errno);
  syscall(SYS_dup3, lookup_socket, device_descriptor, 0);
  for (int index = 1; index < GetThreadCount(PreloadTaskKind::kLookup); ++index) {
    TryStartDetachedThread([=, this] { RunTasks(PreloadTaskKind::kLookup, lookup_socket, -1); });
  }
  RunTasks(PreloadTaskKind::kLookup, lookup_socket, -1);
}

void PreloadProcess::RunTasks(PreloadTaskKind kind, int socket, int device_descriptor) const {
  const size_t lookup_index = kind == PreloadTaskKind::kLookup ? memory_->lookup_thread_count++ : 0;
  if (kind == PreloadTaskKind::kLookup) memory_->lookup_thread_ids.at(lookup_index) = gettid();
  static BlockCache cache([] { return GetShareBytes(kPreloadBlockMemory); });
  while (true) {
    size_t slot_index = 0;
    if (TEMP_FAILURE_RETRY(recv(socket, &slot_index, sizeof(slot_index), MSG_PEEK)) <= 0) _exit(0);
    iovec part{&slot_index, sizeof(slot_index)};
    std::array<FileDescriptor, 2> descriptors;  // The mount and the inotify instance.
    // Another thread took the task.
    if (ReceiveWithDescriptors(socket, {&part, 1}, descriptors) <= 0) continue;
    PreloadSlot& slot = GetSlot(kind, slot_index);
    ++slot.handover_count;
    kind == PreloadTaskKind::kStore
        ? RunStoreTask(slot, buffer_pool_->GetReadOnlyBytes(), device_descriptor, cache)
        : RunLookupTask(slot, descriptors[0], descriptors[1], page_map_,
                        memory_->listed_inode_counts[lookup_index]);
    ++slot.handover_count;
    SendWithDescriptor(socket, {&part, 1}, -1);
  }
}

bool PreloadProcess::HasThread(uint32_t thread_id) const {
  const bool is_listed = std::ranges::any_of(memory_->lookup_thread_ids, [&](const auto& id) {
    return id.load(std::memory_order_relaxed) == thread_id;
  });
  // Once the process has died, the IDs of its threads are reused. Its own is not, until it is
  // reaped.
  return thread_id != 0 && is_listed &&
         (syscall(SYS_tgkill, process_id_, thread_id, 0) == 0 || errno != ESRCH);
}

void PreloadProcess::CountListedInodes(uint32_t thread_id, uint64_t inode_count) const {
  for (size_t index = 0; thread_id != 0 && index < kMaxThreadsPerKind; ++index) {
    if (memory_->lookup_thread_ids[index] == thread_id)
      memory_->listed_inode_counts[index] += inode_count;
  }
}

size_t PreloadProcess::GetSlotCount(PreloadTaskKind kind) const {
  return GetThreadCount(kind) + kSpareSlotCount;
}

PreloadSlot& PreloadProcess::GetSlot(PreloadTaskKind kind, size_t slot_index) const {
  return memory_->slots[static_cast<size_t>(kind)].at(slot_index);
}

bool PreloadProcess::StartTask(PreloadTaskKind kind, size_t slot_index, const FileDescriptor& mount,
                               std::shared_ptr<const void> input, int inotify_descriptor) {
  const MutexLock lock(mutex_);
  task_inputs_[{kind, slot_index}] = std::move(input);
  iovec part{&slot_index, sizeof(slot_index)};
  return SendWithDescriptors(
      GetSocket(kind), {&part, 1},
      {{kind == PreloadTaskKind::kLookup ? mount.get() : -1, inotify_descriptor}});
}

std::optional<size_t> PreloadProcess::ReceiveFinishedSlot(PreloadTaskKind kind) {
  size_t slot_index = SIZE_MAX;
  recv(GetSocket(kind), &slot_index, sizeof(slot_index), MSG_DONTWAIT);
  const MutexLock lock(mutex_);
  task_inputs_.erase({kind, slot_index});
  return slot_index < GetSlotCount(kind) ? std::optional(slot_index) : std::nullopt;
}

}  // namespace zenith
