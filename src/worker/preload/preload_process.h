#pragma once

#include <sys/types.h>

#include <array>
#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "base/buffer_pool.h"
#include "base/file_descriptor.h"
#include "base/status.h"
#include "worker/preload/preload_slot.h"

namespace zenith {

enum class PreloadTaskKind { kLookup, kStore };
inline constexpr std::array kPreloadTaskKinds = {PreloadTaskKind::kLookup, PreloadTaskKind::kStore};

// The mount daemon's handle of the child process that fills the kernel's caches.
//
// A lookup waits for the daemon's reply, and a store for pages that a READ has locked. Neither wait
// can be killed, so on a thread of the daemon it would keep a killed daemon from being replaced.
// Only the process's store threads have /dev/fuse open, so a waiting lookup does not keep the mount
// connected once every process is killed. It needs no privileges. Thread-safe.
class PreloadProcess {
 public:
  // Call from a thread that outlives the result, and before other threads exist if possible. The
  // child first calls `drop_privileges`, if it is set, and exits if that fails.
  static StatusOr<std::unique_ptr<PreloadProcess>> Start(
      int device_descriptor, const std::function<Status()>& drop_privileges = nullptr);
  // Kills the process. Every request that was read from the mount must have been answered.
  ~PreloadProcess();

  bool HasThread(uint32_t thread_id) const;
  // If `thread_id` is a lookup thread, tells it that its listing creates `inode_count` inodes.
  void CountListedInodes(uint32_t thread_id, uint64_t inode_count) const;

  size_t GetSlotCount(PreloadTaskKind kind) const;
  PreloadSlot& GetSlot(PreloadTaskKind kind, size_t slot_index) const;

  // Holds this daemon's HTTP responses, which the process can read but not change.
  const BufferPool& buffer_pool() const { return *buffer_pool_; }

  // Never blocks. A lookup task needs `mount`, the root of the mount, and for watches
  // `inotify_descriptor`. `input` owns the pooled buffers that the task reads; it is kept until the
  // task or the process has ended, because a reused buffer would hold other, unverified bytes.
  // Returns false if the process has exited.
  bool StartTask(PreloadTaskKind kind, size_t slot_index, const FileDescriptor& mount,
                 std::shared_ptr<const void> input, int inotify_descriptor = -1);
  // Becomes readable when a task has ended or the process has exited.
  int GetSocket(PreloadTaskKind kind) const { return sockets_[static_cast<size_t>(kind)].get(); }
  // Call when the socket is readable. Returns nullopt if the process has exited.
  std::optional<size_t> ReceiveFinishedSlot(PreloadTaskKind kind);

 private:
  struct SharedMemory;

  PreloadProcess() = default;
  // These run in the child.
  [[noreturn]] void RunChild(int device_descriptor, int lookup_socket, int store_socket) const;
  [[noreturn]] void RunTasks(PreloadTaskKind kind, int socket, int device_descriptor) const;

  SharedMemory* memory_ = nullptr;
  std::array<FileDescriptor, kPreloadTaskKinds.size()> sockets_;
  FileDescriptor page_map_;  // Only in the child.
  pid_t process_id_ = 0;
  std::shared_ptr<BufferPool> buffer_pool_;
  Mutex mutex_;
  // By kind and slot index.
  std::map<std::pair<PreloadTaskKind, size_t>, std::shared_ptr<const void>> task_inputs_
      ABSL_GUARDED_BY(mutex_);
};

}  // namespace zenith
