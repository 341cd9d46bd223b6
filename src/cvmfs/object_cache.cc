#include "cvmfs/object_cache.h"

#include <sys/mman.h>

#include <cerrno>

#include "base/text.h"
#include "publish/spool_file.h"

namespace zenith::cvmfs {
namespace {

// Twice what a publish reads ahead, and more than a chunk of any default setting.
constexpr uint64_t kMemoryCapacityBytes = 256 * kMiB;
constexpr uint64_t kMaxMemoryObjectBytes = 32 * kMiB;
constexpr uint64_t kMemoryOverheadBytes = kKiB;
constexpr uint64_t kDiskCapacityBytes = 4 * kGiB;
constexpr uint64_t kMaxDatabaseBytes = 64 * kGiB;
constexpr uint64_t kDatabaseCompressionRatio = 4;
constexpr uint64_t kMinDatabaseCost = 256 * kKiB;  // Bounds the number of mappings.

// `owner` keeps `bytes` valid.
ObjectContent ShareBytes(std::shared_ptr<const void> owner, std::string_view bytes) {
  const auto pair = std::make_shared<std::pair<std::shared_ptr<const void>, std::string_view>>(
      std::move(owner), bytes);
  return {pair, &pair->second};
}

StatusOr<ObjectContent> DownloadToMemory(const ObjectClient& client, const ObjectName& name,
                                         uint64_t max_size) {
  ZENITH_ASSIGN_OR_RETURN(std::string bytes, client.FetchObject(name, max_size));
  bytes.shrink_to_fit();
  const auto owner = std::make_shared<const std::string>(std::move(bytes));
  return ShareBytes(owner, *owner);
}

StatusOr<ObjectContent> DownloadToDisk(const ObjectClient& client, const ObjectName& name,
                                       uint64_t max_size) {
  ZENITH_ASSIGN_OR_RETURN(const std::unique_ptr<File> file, CreateSpoolFile());
  ZENITH_ASSIGN_OR_RETURN(
      const uint64_t size,
      client.DownloadObject(name, max_size, std::bind_front(&File::WriteAt, file.get())));
  if (size == 0) return ShareBytes(nullptr, "");
  void* const address = mmap(nullptr, size, PROT_READ, MAP_SHARED, file->descriptor(), 0);
  if (address == MAP_FAILED) return ErrnoError(errno, "map " + name.GetPath());
  return ShareBytes(std::shared_ptr<void>(address, [size](void* start) { munmap(start, size); }),
                    {static_cast<const char*>(address), size});
}

}  // namespace

ObjectCache::ObjectCache(const ObjectClient& client, int connection_count)
    : client_(client),
      small_files_(kMemoryCapacityBytes),
      large_files_(kDiskCapacityBytes),
      databases_(kDiskCapacityBytes),
      pool_("download", connection_count) {}

ObjectCache::~ObjectCache() { is_stopping_ = true; }

ObjectCache::Download ObjectCache::RequestFile(const ObjectName& name, uint64_t size) {
  const bool is_small = size <= kMaxMemoryObjectBytes;
  return RequestObject(is_small ? small_files_ : large_files_, name, size + kMemoryOverheadBytes,
                       [this, name, size, is_small] {
                         return (is_small ? DownloadToMemory : DownloadToDisk)(client_, name, size);
                       });
}

ObjectCache::Download ObjectCache::RequestDatabase(const ObjectName& name, uint64_t stored_size) {
  const uint64_t cost = std::max(
      kMinDatabaseCost, kDatabaseCompressionRatio * std::min(stored_size, kMaxDatabaseBytes));
  return RequestObject(databases_, name, cost,
                       [this, name] { return DownloadToDisk(client_, name, kMaxDatabaseBytes); });
}

ObjectCache::Download ObjectCache::RequestObject(
    DownloadCache& cache, const ObjectName& name, uint64_t cost,
    std::function<StatusOr<ObjectContent>()> download) {
  // One object can be the compressed form of one file, and the plain form of another.
  const std::string key = name.GetPath() + (name.is_compressed ? "" : " plain");
  const auto promise = std::make_shared<std::promise<StatusOr<ObjectContent>>>();
  Download result = promise->get_future();
  {
    const MutexLock lock(mutex_);
    if (std::optional<Download> known = cache.Find(key)) return *std::move(known);
    cache.Insert(key, result, cost);
  }
  pool_.Submit([this, promise, download = std::move(download)] {
    promise->set_value(is_stopping_ ? CancelledError("the import has stopped") : download());
  });
  return result;
}

}  // namespace zenith::cvmfs
