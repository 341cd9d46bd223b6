#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/mutex.h"
#include "worker/fuse/request.h"
#include "worker/fuse/request_recorder.h"

namespace zenith {

inline constexpr size_t kMaxReaderCount = 32;
inline constexpr size_t kMaxDeferredRequestCount = 16384;

// The journal's part of the shared state. A buffer holds an unanswered request
// if the `unique` field of its header is not zero.
struct JournalStorage {
  using ReceiveBuffer = std::array<char, FUSE_MIN_READ_BUFFER>;
  using Slot = std::array<char, 4096>;

  uint64_t used_reader_count;
  uint64_t used_slot_count;
  // See request_timeout.h. 0 if unknown, which also stands for no limit.
  uint64_t request_timeout_seconds;
  alignas(4096) std::array<ReceiveBuffer, kMaxReaderCount> receive_buffers;
  // The slots past kMaxDeferredRequestCount take the receive buffers at recovery.
  std::array<Slot, kMaxDeferredRequestCount + 14 * kMaxReaderCount> slots;
};

// Calls RequestJournal::ListRequests.
using PendingRequestLister =
    std::function<std::optional<std::vector<fuse_in_header>>(absl::FunctionRef<void()> action)>;

// Keeps every unanswered request in shared memory, so that the next mount daemon can
// answer those of a killed one. The kernel copies a request straight into a
// receive buffer, so there is no moment at which it could be lost. A request may
// be answered twice; the kernel drops the second reply. Thread-safe.
class RequestJournal {
 public:
  explicit RequestJournal(JournalStorage* storage) : storage_(*storage) {}

  uint64_t request_timeout_seconds() const { return storage_.request_timeout_seconds; }

  // Returns the slots of the requests that the previous mount daemon left unanswered.
  // Call once, before any other method.
  std::vector<size_t> RecoverRequests();

  // Returns the empty receive buffer of a reader thread, with its pages mapped:
  // the kernel fails a request if it has to fault a page in for a killed thread.
  std::span<char> PrepareReceiveBuffer(size_t reader_index);

  // Calls read() on `descriptor`, a non-blocking /dev/fuse, with a receive buffer.
  ssize_t ReceiveRequest(int descriptor, std::span<char> buffer);

  // Runs `action`, and returns at least the requests that were unanswered at some time during it,
  // whether or not they had been received. Of those with the same sender, opcode and node, it
  // returns the oldest. Returns nullopt if the queue of `descriptor` is not read that far in time.
  std::optional<std::vector<fuse_in_header>> ListRequests(int descriptor,
                                                          absl::FunctionRef<void()> action);

  // Marks the request at the start of `buffer` as answered.
  static void ClearBuffer(std::span<char> buffer);

  // Copies `request` to a slot, or returns nullopt if none is free or it does not fit.
  std::optional<size_t> StoreRequest(const Request& request);
  Request GetRequest(size_t slot_index) const;
  // Returns when any daemon stored the request, or the current time if that is not recorded.
  MonotonicTime GetStoreTime(size_t slot_index) const;
  void ReleaseSlot(size_t slot_index);

 private:
  std::optional<size_t> StoreInSlot(const Request& request, size_t max_slot_count);

  JournalStorage& storage_;
  SharedMutex receive_mutex_;  // Shared while the kernel may write to a receive buffer.
  Mutex mutex_;                // Also guards the counts in storage_.
  std::vector<size_t> free_slots_ ABSL_GUARDED_BY(mutex_);
  std::vector<RequestRecorder*> recorders_ ABSL_GUARDED_BY(receive_mutex_);
};

}  // namespace zenith
