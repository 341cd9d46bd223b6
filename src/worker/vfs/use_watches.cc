#include "worker/vfs/use_watches.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_set.h>
#include <sys/inotify.h>
#include <sys/mman.h>
#include <unistd.h>

#include <fstream>

namespace zenith {
namespace {

constexpr uint32_t kUseEvents = IN_OPEN | IN_ACCESS;

size_t ReadWatchLimit() {
  size_t limit = 0;
  std::ifstream("/proc/sys/fs/inotify/max_user_watches") >> limit;
  return limit;
}

}  // namespace

StatusOr<size_t> UseWatches::AddWatches(const StatusOr<FileDescriptor>& mount_root,
                                        std::vector<HeldFile> files, FileHolder& holder) {
  ZENITH_RETURN_IF_ERROR(mount_root.status());
  files.resize(std::min(files.size(), ReadWatchLimit() / 4));
  if (files.empty()) return 0;
  watcher_ = FileDescriptor(inotify_init1(IN_CLOEXEC | IN_NONBLOCK));
  if (!watcher_.is_valid()) return ErrnoError(errno, "cannot create an inotify instance");
  const size_t size = files.size() * sizeof(int);
  void* memory = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) return ErrnoError(errno, "cannot map the watch IDs");
  const absl::Cleanup unmap = [&] { munmap(memory, size); };
  int* const ids = static_cast<int*>(memory);
  const auto add_watches = [&] {
    if (fchdir(mount_root->get()) != 0) return;
    for (size_t index = 0; index < files.size(); ++index) {
      ids[index] = inotify_add_watch(watcher_.get(), files[index].path.c_str(),
                                     kUseEvents | IN_ONESHOT | IN_DONT_FOLLOW);
    }
  };
  ZENITH_RETURN_IF_ERROR(RunWithChildProcess({mount_root->get(), watcher_.get()}, holder,
                                             add_watches, [] { return OkStatus(); }));
  for (size_t index = 0; index < files.size(); ++index) {
    if (ids[index] > 0) watches_.emplace_back(ids[index], std::move(files[index]));
  }
  return watches_.size();
}

std::vector<HeldFile> UseWatches::RemoveWatches() {
  const FileDescriptor watcher = std::exchange(watcher_, {});
  absl::flat_hash_set<int> used_ids;
  bool has_overflow = false;
  // The events of a watched file carry no name.
  std::vector<inotify_event> events(1024);
  for (ssize_t size = 0;
       (size = read(watcher.get(), events.data(), events.size() * sizeof(inotify_event))) > 0;) {
    for (const inotify_event& event : std::span(events).first(size / sizeof(inotify_event))) {
      if ((event.mask & kUseEvents) != 0) used_ids.insert(event.wd);
      has_overflow |= (event.mask & IN_Q_OVERFLOW) != 0;
    }
  }
  std::vector<HeldFile> files;
  for (auto& [id, file] : std::exchange(watches_, {})) {
    // A watch that has fired no longer exists. Unlike its event, that survives a full queue.
    if (used_ids.contains(id) || (has_overflow && inotify_rm_watch(watcher.get(), id) != 0))
      files.push_back(std::move(file));
  }
  return files;
}

}  // namespace zenith
