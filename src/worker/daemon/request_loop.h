#pragma once

#include <atomic>
#include <functional>
#include <span>
#include <thread>
#include <vector>

#include "base/clock.h"
#include "base/file_descriptor.h"
#include "base/poll_policy.h"
#include "base/pool_condition.h"
#include "worker/fuse/channel.h"
#include "worker/fuse/pending_requests.h"
#include "worker/fuse/request_journal.h"
#include "worker/inode/inode_table.h"
#include "worker/preload/preloader.h"

namespace zenith {

// Reads the requests of a mount and runs the handler on them.
//
// A request is handled on the thread that read it, because waking another can cost more than the
// request. No reader waits: a request that has to becomes pending. One reader is active while that
// suffices; more join it while the requests of several threads queue up.
class RequestLoop {
 public:
  // `on_disconnect` is called, on a reader thread, when the file system has been unmounted.
  RequestLoop(const Channel& channel, const Preloader& preloader, JournalStorage* journal,
              Duration max_poll_time, Client& client, RequestHandler& handler,
              std::function<void()> on_disconnect);
  // Waits for the pending requests, so stop the client first.
  ~RequestLoop();

  // Answers the requests that the previous mount daemon left unanswered, with EIO if
  // `fail_pending_requests` is set, and starts to read new ones. `table` must outlive the loop.
  void Start(InodeTable& table, bool fail_pending_requests);

  // A PendingRequestLister.
  std::optional<std::vector<fuse_in_header>> ListPendingRequests(absl::FunctionRef<void()> action) {
    return journal_.ListRequests(channel_.descriptor(), action);
  }

 private:
  void RunReader(size_t reader_index);
  // These return the size of the request read into `buffer`, or 0 if there is none.
  size_t TryReadRequest(std::span<char> buffer);
  size_t PollForRequest(std::span<char> buffer);
  size_t SleepUntilRequest(std::span<char> buffer);
  // Waits until the reader is needed. Returns false at once if it is the only active one.
  bool TryParkReader();
  // Does nothing if `max_reader_count` readers are active, or one for each core.
  void ActivateReader(size_t max_reader_count);
  void ReplaySlot(size_t slot_index, InodeTable& table);

  const Channel& channel_;
  const Preloader& preloader_;
  RequestJournal journal_;
  const std::function<void()> on_disconnect_;
  const size_t core_count_;
  PollPolicy poll_policy_;  // Used by the one reader that has set has_poller_.
  FileDescriptor stop_event_;
  std::atomic<bool> is_stopping_ = false;
  std::atomic<bool> has_poller_ = false;
  std::atomic<int> sleeper_count_ = 0;

  Mutex mutex_;
  PoolCondition reader_needed_;
  // A reader is active or parked. At least one is active.
  std::vector<std::jthread> readers_ ABSL_GUARDED_BY(mutex_);
  size_t active_reader_count_ ABSL_GUARDED_BY(mutex_) = 0;
  size_t pending_wakeup_count_ ABSL_GUARDED_BY(mutex_) = 0;

  PendingRequests pending_requests_;
};

}  // namespace zenith
