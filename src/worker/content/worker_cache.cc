#include "worker/content/worker_cache.h"

#include <algorithm>
#include <vector>

#include "base/logging.h"
#include "base/mutex.h"
#include "base/text.h"
#include "worker/content/memory_budget.h"
#include "worker/privilege/broker_client.h"

namespace zenith {
namespace {

constexpr int kMaxSubdirectoryCount = 16;
constexpr uint64_t kMaxIndexBytesPerEntry = 76;
// Usually long enough for the daemon of a mount that was just unmounted to exit.
constexpr std::chrono::milliseconds kLockTimeout{1000};
// Longer than another mount of the directory is without a daemon, in a reload or after a crash.
constexpr std::chrono::seconds kLimitGracePeriod{60};
// Unused layers shrink only as new entries arrive. So an outage evicts nothing, and another mount
// of the directory loses little while it starts.
constexpr int64_t kEvictedBytesPerNewByte = 2;

// At most the first layer is writable, and there may be none. A read copies an entry of another
// layer into it.
class LayeredCache final : public DiskCache {
 public:
  LayeredCache(std::unique_ptr<FileSystem> file_system,
               std::vector<std::unique_ptr<DiskCache>> layers, uint64_t max_bytes)
      : file_system_(std::move(file_system)), layers_(std::move(layers)), max_bytes_(max_bytes) {}

  Status PutAll(std::span<const CacheEntry> entries, CacheWriteMode mode) override {
    if (layers_.empty()) return FailedPreconditionError("the cache directory is unusable");
    ZENITH_RETURN_IF_ERROR(layers_.front()->PutAll(entries, mode));
    ShrinkUnusedLayers(entries);
    return OkStatus();
  }

  std::optional<std::string> Get(const Hash& hash) override {
    for (const auto& layer : layers_) {
      std::optional<std::string> bytes = layer->Get(hash);
      if (!bytes) continue;
      if (layer != layers_.front()) layers_.front()->Put(hash, *bytes).IgnoreError();
      return bytes;
    }
    return std::nullopt;
  }

  std::optional<std::string> ReadRange(const Hash& hash, uint64_t offset, uint64_t size) override {
    for (const auto& layer : layers_) {
      std::optional<std::string> bytes = layer->ReadRange(hash, offset, size);
      if (!bytes) continue;
      if (layer != layers_.front() && IsWritable()) Get(hash);
      return bytes;
    }
    return std::nullopt;
  }

  uint64_t Renew(const Hash& hash) override {
    return layers_.empty() ? 0 : layers_.front()->Renew(hash);
  }

  bool Contains(const Hash& hash) const override {
    return std::ranges::any_of(layers_, [&](const auto& layer) { return layer->Contains(hash); });
  }

  std::optional<CacheExtent> FindVerified(const Hash& hash) override {
    return layers_.empty() ? std::nullopt : layers_.front()->FindVerified(hash);
  }

  void LoadForeignEntries() override {
    if (!layers_.empty()) layers_.front()->LoadForeignEntries();
  }

  Status DropRemovedEntries() override {
    Status status;
    for (const auto& layer : layers_) status.Update(layer->DropRemovedEntries());
    return status;
  }

  Status SyncAllEntries() override {
    return layers_.empty() ? OkStatus() : layers_.front()->SyncAllEntries();
  }
  Status SyncNewestEntries() override {
    return layers_.empty() ? OkStatus() : layers_.front()->SyncNewestEntries();
  }

  DiskCacheStatistics GetStatistics() const override {
    return layers_.empty() ? DiskCacheStatistics() : layers_.front()->GetStatistics();
  }

 private:
  bool IsWritable() const {
    const DiskCacheStatistics statistics = GetStatistics();
    return statistics.capacity_bytes > 0 && statistics.failed_write_count == 0;
  }

  void ShrinkUnusedLayers(std::span<const CacheEntry> new_entries) {
    uint64_t total_bytes = 0;
    for (const auto& layer : layers_) total_bytes += layer->GetStatistics().used_bytes;
    if (total_bytes <= max_bytes_) return;
    const MutexLock lock(mutex_);
    for (const CacheEntry& entry : new_entries)
      evictable_bytes_ += kEvictedBytesPerNewByte * std::ssize(entry.bytes);
    uint64_t free_bytes = max_bytes_ - std::min(max_bytes_, GetStatistics().used_bytes);
    for (const auto& layer : std::span(layers_).subspan(1)) {
      const uint64_t old_bytes = layer->GetStatistics().used_bytes;
      if (old_bytes == 0 || evictable_bytes_ <= 0) continue;
      const uint64_t min_bytes = old_bytes - std::min<uint64_t>(old_bytes, evictable_bytes_);
      if (!layer->ShrinkIfUnused(std::max(free_bytes, min_bytes))) continue;
      const uint64_t new_bytes = layer->GetStatistics().used_bytes;
      evictable_bytes_ -= static_cast<int64_t>(old_bytes - new_bytes);
      free_bytes -= std::min(free_bytes, new_bytes);
    }
    evictable_bytes_ = std::min<int64_t>(evictable_bytes_, 0);
  }

  const std::unique_ptr<FileSystem> file_system_;  // Of every layer.
  const std::vector<std::unique_ptr<DiskCache>> layers_;
  const uint64_t max_bytes_;
  Mutex mutex_;
  // Negative after the eviction of a segment that exceeded it.
  int64_t evictable_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
};

std::string GetSubdirectoryName(int index) { return fmt::format("data-{}", index); }

}  // namespace

StatusOr<std::unique_ptr<DiskCache>> OpenWorkerCache(const std::string& directory,
                                                     uint64_t max_bytes, bool allows_direct_writes,
                                                     bool is_restart, bool waits_for_lock) {
  std::unique_ptr<FileSystem> file_system = MakeCacheFileSystem(directory);
  const auto get_path = [&](int index) { return directory + "/" + GetSubdirectoryName(index); };
  const auto open_writable_layer = [&](int index, std::chrono::milliseconds lock_timeout) {
    return DiskCache::Open(
        {.directory = get_path(index),
         .max_bytes = max_bytes,
         .max_entries = GetShareBytes(kCacheIndexMemory) / kMaxIndexBytesPerEntry,
         .lock_timeout = lock_timeout,
         .is_shared = true,
         .limit_grace_period = kLimitGracePeriod,
         .is_restart = is_restart,
         .allows_direct_writes = allows_direct_writes,
         .file_system = file_system.get()});
  };
  int own_index = 0;
  auto own =
      open_writable_layer(own_index, waits_for_lock ? kLockTimeout : std::chrono::milliseconds(0));
  while (absl::IsFailedPrecondition(own.status()) && own_index + 1 < kMaxSubdirectoryCount) {
    LogWarning(
        "a mount of an older version uses {}; trying the next directory, which has its own size "
        "limit",
        Quote(get_path(own_index)));
    own = open_writable_layer(++own_index, {});
  }
  if (!own.ok() && !is_restart) return own.status();
  std::vector<std::unique_ptr<DiskCache>> layers;
  if (own.ok()) {
    layers.push_back(*std::move(own));
  } else {
    LogError("nothing is written to the cache until a reload: {}", own.status());
    own_index = -1;
  }
  const auto names = file_system->ListDirectory(directory).value_or(std::vector<std::string>());
  for (int index = 0; index < kMaxSubdirectoryCount; ++index) {
    if (index == own_index || std::ranges::count(names, GetSubdirectoryName(index)) == 0) continue;
    auto other = DiskCache::Open(
        {.directory = get_path(index), .is_read_only = true, .file_system = file_system.get()});
    if (other.ok()) layers.push_back(*std::move(other));
  }
  return std::make_unique<LayeredCache>(std::move(file_system), std::move(layers), max_bytes);
}

bool IsInWorkerCache(const std::string& directory, const Hash& hash) {
  const std::unique_ptr<FileSystem> file_system = MakeCacheFileSystem(directory);
  for (int index = 0; index < kMaxSubdirectoryCount; ++index) {
    if (IsEntryOnDisk(*file_system, directory + "/" + GetSubdirectoryName(index), hash))
      return true;
  }
  return false;
}

}  // namespace zenith
