#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/file_descriptor.h"
#include "base/status.h"
#include "worker/fuse/request.h"

namespace zenith {

// Returns the output of `uname -r`.
std::string GetKernelRelease();

// Returns true for Linux 6.19 to 7.1, which may ignore an entry invalidation unless the name is a
// positive dentry. They keep negative dentries, and a barrier has no effect there.
bool InvalidatesOnlyPositiveEntries(const std::string& kernel_release);

// Returns another open /dev/fuse for the connection of `descriptor`. A killed process that waits in
// a notification keeps its device open. If that is a clone, the kernel still fails the requests
// that were read from the original when that is closed, which normally ends the wait.
StatusOr<FileDescriptor> CloneDevice(int descriptor);

// Kernel cache invalidations, in the order in which they are to be applied.
class InvalidationBatch {
 public:
  // Drops the positive or negative dentry `name` of directory `parent_id`.
  void AddEntry(uint64_t parent_id, std::string_view name);

  // Waits for the lookups and listings that hold the lock of `directory_id`, so
  // that their replies reach the kernel's caches before later invalidations.
  void AddBarrier(uint64_t directory_id);

  // Drops the attributes and the cached listing of `node_id`.
  void AddInode(uint64_t node_id);

  const std::vector<std::string>& messages() const { return messages_; }

 private:
  std::vector<std::string> messages_;
};

// Writes replies and notifications to a /dev/fuse descriptor that it does not
// own. Thread-safe.
class Channel {
 public:
  // Child processes, which may block, write to `clone_descriptor` unless it is -1. See CloneDevice.
  explicit Channel(int descriptor, int clone_descriptor = -1)
      : descriptor_(descriptor),
        child_descriptor_(clone_descriptor >= 0 ? clone_descriptor : descriptor) {}

  int descriptor() const { return descriptor_; }

  // `observer`, unless it is empty, runs before each SendError. Not thread-safe.
  using ErrorObserver = std::function<void(const Request& request, int error_number)>;
  void SetErrorObserver(ErrorObserver observer) { error_observer_ = std::move(observer); }

  // A reply to a request that was aborted or already answered is dropped.
  void SendReply(const Request& request, std::string_view payload) const;
  void SendError(const Request& request, int error_number) const;
  // Returns true if the kernel no longer waits for a reply to `request`. Changes nothing.
  bool IsAnswered(const Request& request) const;

  // Drops the attributes and cached pages of `node_id`. Takes no directory lock.
  void InvalidateInode(uint64_t node_id) const;
  // Drops only the attributes, including those of replies in flight. Never blocks.
  void InvalidateAttributes(uint64_t node_id) const;

  // Applies `batch` and returns once the kernel has done so. This waits for
  // requests in flight, so the caller must not be serving one of them.
  //
  // The writes are made by a child process. They sleep uninterruptibly on
  // directory locks that unanswered requests hold, so a thread that made them
  // would keep a killed mount daemon from exiting, and hence from being replaced.
  Status ApplyInvalidations(const InvalidationBatch& batch) const;
  // Applies and clears `batch` if it has reached a few megabytes.
  Status FlushIfFull(InvalidationBatch& batch) const;
  // Makes the kernel drop those of `node_ids` that no process uses. Unlike an invalidation, it
  // detaches no mount. Needs Linux 6.18, but no privilege. Waits like ApplyInvalidations.
  Status PruneInodes(std::span<const uint32_t> node_ids) const;

 private:
  void WriteReply(const Request& request, int error_number, std::string_view payload) const;

  int descriptor_;
  int child_descriptor_;
  ErrorObserver error_observer_;
};

}  // namespace zenith
