#include "worker/vfs/used_file_renewer.h"

#include <absl/cleanup/cleanup.h>
#include <sys/inotify.h>
#include <sys/mman.h>
#include <unistd.h>

#include <fstream>

#include "base/metrics.h"

namespace zenith {
namespace {

// A block is renewed after half of its lifetime, so a file that is used in every round has slack.
constexpr uint64_t kRoundsPerTurnover = 8;
// Bounds the writes for a set of used files that nearly fills the cache.
constexpr uint64_t kMaxRenewedBytesPerNewByte = 2;

size_t ReadWatchLimit() {
  size_t limit = 0;
  std::ifstream("/proc/sys/fs/inotify/max_user_watches") >> limit;
  return limit;
}

}  // namespace

bool UsedFileRenewer::IsRoundDue() const {
  const DiskCacheUsage usage = context_.client().GetDiskCacheUsage();
  return usage.used_bytes > usage.capacity_bytes / 4 &&
         usage.written_bytes - round_start_bytes_ > usage.capacity_bytes / kRoundsPerTurnover;
}

bool UsedFileRenewer::EndRound() {
  if (!watcher_.is_valid()) return false;
  static Counter& renewed_bytes =
      GetCounter("zenith_mount_renewed_bytes_total",
                 "Blocks of used files that were copied to the newest part of the disk cache.");
  const uint64_t written_bytes = context_.client().GetDiskCacheUsage().written_bytes;
  const uint64_t max_bytes = kMaxRenewedBytesPerNewByte * (written_bytes - round_start_bytes_);
  // A watch that has fired no longer exists. Unlike its event, that survives a full queue.
  std::erase_if(watches_, [&](const Watch& watch) {
    return inotify_rm_watch(watcher_.get(), watch.id) == 0;
  });
  watcher_ = {};
  uint64_t byte_count = 0;
  for (const Watch& watch : std::exchange(watches_, {})) {
    if (byte_count < max_bytes) byte_count += RenewFile(watch.key, max_bytes - byte_count);
  }
  renewed_bytes.Increment(static_cast<double>(byte_count));
  return true;
}

Status UsedFileRenewer::BeginRound(const StatusOr<FileDescriptor>& mount_root,
                                   std::vector<HeldFile> files, std::atomic<pid_t>& holder_pid) {
  static Counter& watch_count =
      GetCounter("zenith_mount_renewal_watches_total",
                 "Watches whose file's next use renews its cached blocks.");
  round_start_bytes_ = context_.client().GetDiskCacheUsage().written_bytes;
  ZENITH_RETURN_IF_ERROR(mount_root.status());
  files.resize(std::min(files.size(), ReadWatchLimit() / 4));
  if (files.empty()) return OkStatus();
  watcher_ = FileDescriptor(inotify_init1(IN_CLOEXEC));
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
                                     IN_OPEN | IN_ACCESS | IN_ONESHOT | IN_DONT_FOLLOW);
    }
  };
  ZENITH_RETURN_IF_ERROR(RunWithChildProcess({mount_root->get(), watcher_.get()}, holder_pid,
                                             add_watches, [] { return OkStatus(); }));
  for (size_t index = 0; index < files.size(); ++index) {
    if (ids[index] > 0) watches_.push_back({files[index].key, ids[index]});
  }
  watch_count.Increment(static_cast<double>(watches_.size()));
  return OkStatus();
}

uint64_t UsedFileRenewer::RenewFile(const NodeKey& key, uint64_t max_bytes) const {
  const std::optional<Node> node = context_.table().GetNodeByKey(key);
  if (!node) return 0;
  const TreeReader& reader = context_.client().GetLocalReader();
  const EntryPtr file = context_.GetTreeView(reader, node->revision, node->is_live())
                            .FindEntry(node->path)
                            .value_or(nullptr);
  if (file == nullptr) return 0;
  const auto extents = reader.GetExtents(*file, 0, file->size);
  if (!extents.ok()) return 0;
  uint64_t byte_count = 0;
  for (const auto& [offset, extent] : *extents) {
    if (extent.block && byte_count < max_bytes)
      byte_count += context_.client().RenewBlock(*extent.block);
  }
  return byte_count;
}

}  // namespace zenith
