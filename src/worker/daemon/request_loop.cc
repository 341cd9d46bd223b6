#include "worker/daemon/request_loop.h"

#include <fcntl.h>
#include <poll.h>
#include <pthread.h>
#include <sys/eventfd.h>

#include <array>
#include <cerrno>

#include "base/logging.h"
#include "base/thread_shortage.h"
#include "worker/daemon/control_message.h"
#include "worker/fuse/tuning.h"

namespace zenith {

RequestLoop::RequestLoop(const Channel& channel, const Preloader& preloader,
                         JournalStorage* journal, Duration max_poll_time, Client& client,
                         RequestHandler& handler, std::function<void()> on_disconnect)
    : channel_(channel),
      preloader_(preloader),
      journal_(journal),
      on_disconnect_(std::move(on_disconnect)),
      core_count_(GetCoreCount()),
      poll_policy_(max_poll_time, [] { return HasIdleCore(0); }),
      stop_event_(eventfd(0, EFD_CLOEXEC)),
      pending_requests_(channel, journal_, client, handler) {}

RequestLoop::~RequestLoop() {
  MutexLock lock(mutex_);
  is_stopping_ = true;
  std::vector<std::jthread> readers = std::move(readers_);
  reader_needed_.NotifyAll();
  lock.unlock();
  eventfd_write(stop_event_.get(), 1);
  for (std::jthread& reader : readers) reader.join();
}

void RequestLoop::Start(InodeTable& table, bool fail_pending_requests) {
  fcntl(channel_.descriptor(), F_SETFL, O_NONBLOCK);
  for (const size_t slot_index : journal_.RecoverRequests()) {
    const Request request = journal_.GetRequest(slot_index);
    // Its sender has moved on, and WalkTracker would take it for a step of the current path walk.
    if (channel_.IsAnswered(request)) {
      journal_.ReleaseSlot(slot_index);
      continue;
    }
    if (!fail_pending_requests) {
      ReplaySlot(slot_index, table);
      continue;
    }
    LogError(
        "EIO for FUSE opcode {} on node {}: the mount daemon crashed repeatedly while it was "
        "pending",
        request.header().opcode, request.header().nodeid);
    channel_.SendError(request, EIO);
    journal_.ReleaseSlot(slot_index);
  }
  // On a new mount this is INIT, before whose reply the kernel refuses notifications.
  const std::span<char> buffer = journal_.PrepareReceiveBuffer(0);
  if (const size_t size = TryReadRequest(buffer); size > 0) {
    pending_requests_.HandleRequest(Request(buffer.first(size)));
    RequestJournal::ClearBuffer(buffer);
  }
  ActivateReader(/*max_reader_count=*/1);
}

void RequestLoop::RunReader(size_t reader_index) {
  pthread_setname_np(pthread_self(), "fuse-reader");
  const std::span<char> buffer = journal_.PrepareReceiveBuffer(reader_index);
  int backlog_count = 0;
  uint32_t last_thread_id = 0;
  bool has_replied = false;  // The job is running, so its next request may come soon.
  while (!is_stopping_) {
    size_t size = TryReadRequest(buffer);
    if (size == 0) backlog_count = 0;
    if (size == 0 && has_replied) size = PollForRequest(buffer);
    if (size == 0) size = SleepUntilRequest(buffer);
    has_replied = size > 0;
    if (size == 0) continue;
    const Request request(buffer.first(size));
    const bool is_own = preloader_.IsOwnRequest(request);
    const bool is_read = request.header().opcode == FUSE_READ;
    if (std::exchange(last_thread_id, request.header().pid) != request.header().pid ||
        (is_own && is_read))
      ++backlog_count;
    if (backlog_count >= fuse_tuning::kBacklogRequestCount) {
      backlog_count = 0;
      if (!has_poller_ && sleeper_count_ == 0) {
        ActivateReader(is_own && !is_read ? fuse_tuning::kMaxPreloadReaderCount
                                          : fuse_tuning::kMaxActiveReaderCount);
      }
    }
    pending_requests_.HandleRequest(request);
    RequestJournal::ClearBuffer(buffer);
  }
}

size_t RequestLoop::TryReadRequest(std::span<char> buffer) {
  const ssize_t size = journal_.ReceiveRequest(channel_.descriptor(), buffer);
  if (size >= static_cast<ssize_t>(sizeof(fuse_in_header))) return size;
  if (size < 0 && (errno == ENODEV || errno == ECONNABORTED)) {
    if (!is_stopping_.exchange(true)) on_disconnect_();
  } else if (size >= 0 || (errno != EAGAIN && errno != EINTR && errno != ENOENT)) {
    LogError("{}", ErrnoError(errno, "read /dev/fuse"));
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
  }
  return 0;
}

size_t RequestLoop::PollForRequest(std::span<char> buffer) {
  if (has_poller_.exchange(true)) return 0;
  size_t size = 0;
  poll_policy_.PollUntil([&] { return (size = TryReadRequest(buffer)) > 0 || is_stopping_; });
  has_poller_ = false;
  return size;
}

size_t RequestLoop::SleepUntilRequest(std::span<char> buffer) {
  // The kernel wakes every sleeper for each request, so there should be one only when none polls.
  if ((has_poller_ || sleeper_count_ > 0) && TryParkReader()) return 0;
  std::array<pollfd, 2> events = {
      {{channel_.descriptor(), POLLIN, 0}, {stop_event_.get(), POLLIN, 0}}};
  ++sleeper_count_;
  poll(events.data(), events.size(), /*timeout=*/-1);
  --sleeper_count_;
  const size_t size = TryReadRequest(buffer);
  if (size == 0) TryParkReader();
  return size;
}

bool RequestLoop::TryParkReader() {
  MutexLock lock(mutex_);
  if (active_reader_count_ == 1) return false;
  --active_reader_count_;
  while (pending_wakeup_count_ == 0 && !is_stopping_) reader_needed_.Wait(lock);
  if (pending_wakeup_count_ > 0) --pending_wakeup_count_;
  return true;
}

void RequestLoop::ActivateReader(size_t max_reader_count) {
  const MutexLock lock(mutex_);
  if (is_stopping_ || active_reader_count_ >= std::min(max_reader_count, core_count_)) return;
  if (active_reader_count_ < readers_.size()) {
    ++pending_wakeup_count_;
    reader_needed_.NotifyOne();
  } else {
    const auto run_reader = [this, index = readers_.size()] { RunReader(index); };
    std::jthread reader = readers_.empty() ? std::jthread(run_reader) : TryStartThread(run_reader);
    if (!reader.joinable()) return;
    readers_.push_back(std::move(reader));
  }
  ++active_reader_count_;
}

// The kernel holds a request's node only until the reply, which the previous mount daemon may have
// sent.
void RequestLoop::ReplaySlot(size_t slot_index, InodeTable& table) {
  const Request request = journal_.GetRequest(slot_index);
  const auto node_id = static_cast<NodeId>(request.header().nodeid);
  // A command such as "switch" must not run after its caller has returned. A caller that still
  // waits sends it again on ESTALE.
  const bool is_control_command = request.header().opcode == FUSE_IOCTL &&
                                  request.GetArgument<fuse_ioctl_in>().cmd == kControlIoctl;
  if (node_id == 0) {
    pending_requests_.ReplayRequest(slot_index);
  } else if (!is_control_command && table.RetainNode(node_id)) {
    pending_requests_.ReplayRequest(slot_index,
                                    [&table, node_id] { table.ForgetLookups(node_id, 1); });
  } else {
    channel_.SendError(request, ESTALE);
    journal_.ReleaseSlot(slot_index);
  }
}

}  // namespace zenith
