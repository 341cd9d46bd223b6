#include "worker/preload/access_watcher.h"

#include <poll.h>
#include <pthread.h>
#include <sys/eventfd.h>
#include <sys/inotify.h>

#include <cstring>

#include "base/logging.h"
#include "worker/content/memory_budget.h"
#include "worker/prefetch/prefetch_activity.h"

namespace zenith {
namespace {

// Events accumulate for this long, so that a job's read seldom has to wake the watcher.
constexpr std::chrono::milliseconds kBatchInterval{2};
constexpr std::chrono::milliseconds kIdleTimeout{15'000};
constexpr std::chrono::seconds kRetryInterval{10};
// With the overhead of the maps; for a watch, with the kernel's memory.
constexpr uint64_t kBytesPerItem = 96;
constexpr uint64_t kBytesPerWatch = 512;
// Other programs of the user need watches too.
constexpr uint64_t kMaxWatchCount = 32'768;

}  // namespace

AccessWatcher::AccessWatcher(const InodeTable& table)
    : table_(table),
      stop_event_(eventfd(0, EFD_CLOEXEC)),
      watches_(std::min(GetShareBytes(kWatchMemory) / kBytesPerWatch, kMaxWatchCount),
               GetShareBytes(kWatchMemory) / kBytesPerItem),
      thread_(&AccessWatcher::RunWatcher, this) {}

AccessWatcher::~AccessWatcher() {
  if (const MutexLock lock(mutex_); !std::exchange(is_stopping_, true)) state_changed_.notify_one();
  eventfd_write(stop_event_.get(), 1);
  thread_.join();
}

AccessWatcher::Instance AccessWatcher::GetInstance() {
  const MutexLock lock(mutex_);
  const MonotonicTime now = GetMonotonicTime();
  if (now < retry_time_) return nullptr;
  last_use_time_ = now;
  if (instance_ != nullptr) return instance_;
  if (FileDescriptor descriptor(inotify_init1(IN_CLOEXEC | IN_NONBLOCK)); descriptor.is_valid()) {
    instance_ = std::make_shared<const FileDescriptor>(std::move(descriptor));
    state_changed_.notify_one();
  } else if (std::exchange(retry_time_, now + kRetryInterval) == MonotonicTime()) {
    LogInfo("preloading is slower: {}",
            ErrnoError(errno, "inotify_init1; see fs.inotify.max_user_instances"));
  }
  return instance_;
}

void AccessWatcher::AddItems(const Instance& instance, int watch_id, Directory directory,
                             std::span<const WatchRequest::Item> items) {
  const auto shared_directory = std::make_shared<const Directory>(std::move(directory));
  MutexLock lock(mutex_);
  // EBADF stands for a directory that could not be opened, and EACCES for a private one.
  if (watch_id < 0 && watch_id != -EBADF && watch_id != -EACCES &&
      std::exchange(retry_time_, GetMonotonicTime() + kRetryInterval) == MonotonicTime()) {
    LogInfo("preloading is slower: {}",
            ErrnoError(-watch_id, "inotify_add_watch; see fs.inotify.max_user_watches"));
  }
  if (watch_id < 0 || instance != instance_) return;
  for (const auto& [step, proven_blocks] : items) {
    watches_.AddItem(
        watch_id, step->GetName(),
        {shared_directory, proven_blocks, step->entry ? step->entry->size : 0, step->trace_unit});
  }
  const std::vector<WatchTable::Eviction> evictions = watches_.EnforceLimits();
  lock.unlock();
  for (const auto& [evicted_id, unentered] : evictions) {
    inotify_rm_watch(instance->get(), evicted_id);
    const HiddenAccess loss{.is_lost = true};
    if (unentered != nullptr) (*unentered->on_accesses)(*unentered->directory, {&loss, 1}, {});
  }
}

AccessWatcher::Instance AccessWatcher::WaitForInstance() {
  MutexLock lock(mutex_);
  state_changed_.wait(lock, [this] {
    mutex_.AssumeHeld();
    return is_stopping_ || instance_ != nullptr;
  });
  return is_stopping_ ? nullptr : instance_;
}

void AccessWatcher::RunWatcher() {
  pthread_setname_np(pthread_self(), "access-watcher");
  std::string buffer(64 * kKiB, '\0');
  std::optional<PrefetchActivity> activity;  // Empty only while this thread waits for an event.
  size_t size = 0;
  while (const Instance instance = WaitForInstance()) {
    std::array<pollfd, 2> events = {{{instance->get(), POLLIN}, {stop_event_.get(), POLLIN}}};
    if (size == 0) {
      activity.reset();
      poll(events.data(), events.size(), kIdleTimeout.count());
      activity.emplace();
    }
    size = std::max<ssize_t>(read(instance->get(), buffer.data(), buffer.size()), 0);
    for (const auto& [watched, accesses, proven_blocks] : MatchEvents({buffer.data(), size})) {
      // After a switch, a name in the live tree may stand for another file.
      if (!watched->tree.is_live || watched->tree.revision == table_.GetLiveRevision())
        (*watched->on_accesses)(*watched->directory, accesses, proven_blocks);
    }
    if (size > 0 && size < buffer.size() / 2) std::this_thread::sleep_for(kBatchInterval);
    const MutexLock lock(mutex_);
    if (GetMonotonicTime() - last_use_time_ < kIdleTimeout) continue;
    activity.reset();
    size = 0;
    instance_ = nullptr;
    watches_.Clear();
  }
}

std::vector<AccessWatcher::Notification> AccessWatcher::MatchEvents(std::string_view events) {
  std::vector<Notification> notifications;
  const MutexLock lock(mutex_);
  for (inotify_event event{}; !events.empty(); events.remove_prefix(sizeof(event) + event.len)) {
    std::memcpy(&event, events.data(), sizeof(event));
    const std::string_view name = event.len > 0 ? events.data() + sizeof(event) : "";
    const bool is_read = (event.mask & IN_ACCESS) != 0;
    WatchTable::Item* item = is_read || !name.empty() ? watches_.UseItem(event.wd, name) : nullptr;
    if (item == nullptr || (!is_read && !item->directory->includes_opens)) continue;
    if (notifications.empty() || notifications.back().directory != item->directory)
      notifications.push_back({item->directory});
    Notification& notification = notifications.back();
    if (!std::exchange(item->is_reported, true))
      notification.accesses.push_back({name, item->file_size, item->trace_unit});
    if (!is_read) continue;
    std::ranges::copy(item->proven_blocks, std::back_inserter(notification.proven_blocks));
    watches_.RemoveItem(event.wd, name);
  }
  if (!notifications.empty()) last_use_time_ = GetMonotonicTime();
  return notifications;
}

}  // namespace zenith
