#include "worker/job/cache_warmer.h"

#include <fcntl.h>

#include <atomic>
#include <semaphore>

#include "base/file_system.h"
#include "base/first_error.h"
#include "base/mutex.h"
#include "base/recent_map.h"
#include "worker/fuse/request.h"

namespace zenith {
namespace {

constexpr ptrdiff_t kMaxPacksInFlight = 256;

// Returns the number of bytes read. A file that the caller may not read counts as empty. O_DIRECT
// bypasses the page cache, which may hold data that the disk cache has evicted.
StatusOr<uint64_t> ReadAndDiscard(const std::string& path, uint64_t offset, uint64_t size) {
  const auto file = GetRealFileSystem().OpenDescriptor(path, O_RDONLY | kCacheWarmingOpenFlags, 0);
  if (absl::IsPermissionDenied(file.status())) return 0;
  ZENITH_RETURN_IF_ERROR(file.status());
  std::string buffer(std::min(size, kMiB), '\0');
  uint64_t total_count = 0;
  while (total_count < size) {
    const size_t part_size = std::min<uint64_t>(buffer.size(), size - total_count);
    const ssize_t count =
        TEMP_FAILURE_RETRY(pread(file->get(), buffer.data(), part_size, offset + total_count));
    if (count < 0) return PathError("read", path);
    if (count == 0) break;
    total_count += count;
  }
  return total_count;
}

}  // namespace

CacheWarmer::CacheWarmer(Fetcher& fetcher)
    : fetcher_(fetcher), reader_([this](const ObjectRef& object) {
        MutexLock lock(loaded_mutex_);
        loaded_objects_.insert(object.hash);
        lock.unlock();
        return fetcher_.GetObject(object);
      }) {}

std::vector<Hash> CacheWarmer::ListLoadedObjects() const {
  const MutexLock lock(loaded_mutex_);
  return {loaded_objects_.begin(), loaded_objects_.end()};
}

Status CacheWarmer::WarmProxies(const WarmingTarget& target) {
  Mutex mutex;  // Guards `requested_packs` and `result_`.
  RecentSet<Hash> requested_packs(1 << 20);
  FirstError error;
  // Shared, because a callback may still be inside release() when the last acquire() returns.
  const auto free_slots = std::make_shared<std::counting_semaphore<>>(kMaxPacksInFlight);
  const auto request_pack = [&](const BlockRef& block) {
    {
      const MutexLock lock(mutex);
      if (!requested_packs.Insert(block.pack.hash)) return;
      ++result_.pack_count;
      result_.pack_bytes += block.pack.size;
    }
    free_slots->acquire();
    fetcher_.FetchBlocks(block.pack, {{block.pack_offset, block.stored_size, block.hash}},
                         FetchPriority::kDemand,
                         [&error, free_slots](const StatusOr<FetchedBytes>& fetched) {
                           error.Update(fetched.status());
                           free_slots->release();
                         });
  };
  error.Update(VisitTarget(
      fetcher_, reader_, target,
      [&](const std::string&, const Entry& file, uint64_t offset, uint64_t size) -> Status {
        return VisitBlocks(reader_, file, offset, size, [&](const BlockRef& block) {
          request_pack(block);
          return error.GetStatus();
        });
      }));
  for (ptrdiff_t slot = 0; slot < kMaxPacksInFlight; ++slot) free_slots->acquire();
  return error.GetStatus();
}

Status CacheWarmer::WarmMount(const WarmingTarget& target, const std::string& mount_point) {
  std::atomic<uint64_t> read_bytes = 0;
  const Status status = VisitTarget(
      fetcher_, reader_, target,
      [&](const std::string& path, const Entry&, uint64_t offset, uint64_t size) -> Status {
        ZENITH_ASSIGN_OR_RETURN(const uint64_t count,
                                ReadAndDiscard(mount_point + "/" + path, offset, size));
        read_bytes += count;
        return OkStatus();
      });
  result_.read_bytes += read_bytes;
  return status;
}

}  // namespace zenith
