#include "cvmfs/object_cache.h"

#include <sys/mman.h>

#include <cerrno>

#include "base/text.h"
#include "publish/spool_file.h"

namespace zenith::cvmfs {
namespace {

// What a publish reads ahead, with a chunk at either end and the requested successors.
constexpr uint64_t kMemoryCapacityBytes = 224 * kMiB;
constexpr uint64_t kMaxMemoryObjectBytes = 32 * kMiB;
constexpr uint64_t kMemoryOverheadBytes = kKiB;
constexpr uint64_t kDatabaseCapacityBytes = 4 * kGiB;
// Up to six files can be within the read-ahead, whatever their sizes.
constexpr uint64_t kLargeFileCapacity = 8;
constexpr uint64_t kMaxDatabaseBytes = 64 * kGiB;
constexpr uint64_t kDatabaseCompressionRatio = 4;
constexpr uint64_t kMinDatabaseCost = 256 * kKiB;  // Bounds the number of mappings.

StatusOr<ObjectContent> DownloadToMemory(const ObjectClient& client, const ObjectName& name,
                                         uint64_t max_size) {
  ZENITH_ASSIGN_OR_RETURN(std::string bytes, client.FetchObject(name, max_size));
  const auto owner = std::make_shared<const std::string>(std::move(bytes));
  return std::make_shared<ObjectBytes>(ObjectBytes{*owner, false, owner});
}

StatusOr<ObjectContent> DownloadToDisk(const ObjectClient& client, const ObjectName& name,
                                       uint64_t max_size) {
  ZENITH_ASSIGN_OR_RETURN(const std::unique_ptr<File> file, CreateSpoolFile());
  ZENITH_ASSIGN_OR_RETURN(
      const uint64_t size,
      client.DownloadObject(name, max_size, std::bind_front(&File::WriteAt, file.get())));
  if (size == 0) return std::make_shared<ObjectBytes>(ObjectBytes{""});
  void* const address = mmap(nullptr, size, PROT_READ, MAP_SHARED, file->descriptor(), 0);
  if (address == MAP_FAILED) return ErrnoError(errno, "map " + name.GetPath());
  const std::shared_ptr<void> mapping(address, [size](void* start) { munmap(start, size); });
  return std::make_shared<ObjectBytes>(
      ObjectBytes{{static_cast<const char*>(address), size}, true, mapping});
}

}  // namespace

void ObjectBytes::ReleasePages() const {
  if (is_mapped) madvise(const_cast<char*>(bytes.data()), bytes.size(), MADV_DONTNEED);
}

ObjectCache::ObjectCache(const ObjectClient& client, int connection_count)
    : client_(client),
      small_files_(kMemoryCapacityBytes),
      large_files_(kLargeFileCapacity),
      databases_(kDatabaseCapacityBytes),
      pool_("download", connection_count) {}

ObjectCache::~ObjectCache() { is_stopping_ = true; }

ObjectCache::Download ObjectCache::RequestFile(const ObjectName& name, uint64_t size) {
  const bool is_small = size <= kMaxMemoryObjectBytes;
  return RequestObject(is_small ? small_files_ : large_files_, name,
                       is_small ? size + kMemoryOverheadBytes : 1, [this, name, size, is_small] {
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
