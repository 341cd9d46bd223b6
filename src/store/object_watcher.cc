#include "store/object_watcher.h"

#include <sys/inotify.h>

#include <array>
#include <cerrno>
#include <cstdint>

#include "base/text.h"

namespace zenith {
namespace {

constexpr size_t kMaxChangeCount = 100'000;
constexpr uint32_t kNameEvents = IN_DELETE | IN_MOVED_FROM | IN_MOVED_TO | IN_MOVE_SELF | IN_CREATE;
constexpr uint32_t kContentEvents = IN_MODIFY | IN_CLOSE_WRITE;

}  // namespace

Status ObjectWatcher::Start() {
  const MutexLock lock(mutex_);
  inotify_.Reset(inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
  if (!inotify_.is_valid()) return ErrnoError(errno, "cannot create an inotify instance");
  ZENITH_RETURN_IF_ERROR(AddWatch(""));
  for (int bucket = 0; bucket <= UINT8_MAX; ++bucket) {
    Status status = AddWatch(fmt::format("{:02x}", bucket));
    if (!status.ok() && !absl::IsNotFound(status)) return status;
  }
  return OkStatus();
}

ObjectWatcher::Changes ObjectWatcher::TakeChanges() {
  const MutexLock lock(mutex_);
  ReadEvents();
  return std::exchange(changes_, {});
}

bool ObjectWatcher::HasChanged(const Hash& hash) {
  const MutexLock lock(mutex_);
  ReadEvents();
  return changes_.hashes.contains(hash);
}

Status ObjectWatcher::RunUnreported(const Hash& hash, absl::FunctionRef<Status()> change) {
  MutexLock lock(mutex_);
  unreported_hashes_.insert(hash);
  lock.unlock();
  Status status = change();
  lock.lock();
  ReadEvents();
  unreported_hashes_.erase(hash);
  if (status.ok() || absl::IsNotFound(status)) changes_.hashes.erase(hash);
  return status;
}

Status ObjectWatcher::AddWatch(const std::string& bucket_name) {
  const std::string path = objects_directory_ + "/" + bucket_name;
  const uint32_t mask = kNameEvents | (bucket_name.empty() ? 0 : kContentEvents);
  const int descriptor = inotify_add_watch(inotify_.get(), path.c_str(), mask);
  if (descriptor < 0) return ErrnoError(errno, "cannot watch " + Quote(path));
  bucket_names_[descriptor] = bucket_name;
  return OkStatus();
}

void ObjectWatcher::ReadEvents() {
  alignas(inotify_event) std::array<char, 4096> buffer{};
  while (inotify_.is_valid()) {
    const ssize_t size = read(inotify_.get(), buffer.data(), buffer.size());
    if (size <= 0) return;
    for (size_t offset = 0; offset < static_cast<size_t>(size);) {
      const auto& event = *reinterpret_cast<const inotify_event*>(&buffer[offset]);
      RecordEvent(event);
      offset += sizeof(event) + event.len;
    }
  }
}

void ObjectWatcher::RecordEvent(const inotify_event& event) {
  changes_.is_incomplete |= (event.mask & (IN_Q_OVERFLOW | IN_MOVE_SELF | IN_UNMOUNT)) != 0;
  if ((event.mask & IN_IGNORED) != 0) bucket_names_.erase(event.wd);
  const auto bucket = bucket_names_.find(event.wd);
  if (bucket == bucket_names_.end() || event.len == 0) return;
  if (bucket->second.empty()) {
    changes_.is_incomplete |= !AddWatch(event.name).ok() || (event.mask & IN_CREATE) == 0;
  } else if (changes_.hashes.size() >= kMaxChangeCount) {
    changes_.is_incomplete = true;
  } else if (const StatusOr<Hash> hash = Hash::FromHex(bucket->second + event.name);
             hash.ok() && !unreported_hashes_.contains(*hash)) {
    changes_.hashes.insert(*hash);
  }
}

}  // namespace zenith
