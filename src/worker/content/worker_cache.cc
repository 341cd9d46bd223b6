#include "worker/content/worker_cache.h"

#include <algorithm>
#include <vector>

#include "base/logging.h"
#include "base/text.h"
#include "worker/content/memory_budget.h"
#include "worker/privilege/broker_client.h"

namespace zenith {
namespace {

constexpr int kMaxSubdirectoryCount = 16;
constexpr uint64_t kMaxIndexBytesPerEntry = 76;
// Usually long enough for the daemon of a mount that was just unmounted to exit.
constexpr std::chrono::milliseconds kLockTimeout{1000};

// At most the first layer is writable, and there may be none. Get copies an entry of another layer
// into it.
class LayeredCache final : public DiskCache {
 public:
  LayeredCache(std::unique_ptr<FileSystem> file_system,
               std::vector<std::unique_ptr<DiskCache>> layers)
      : file_system_(std::move(file_system)), layers_(std::move(layers)) {}

  Status PutAll(std::span<const CacheEntry> entries, CacheWriteMode mode) override {
    if (layers_.empty()) return FailedPreconditionError("the cache directory is unusable");
    return layers_.front()->PutAll(entries, mode);
  }

  std::optional<std::string> Get(const Hash& hash) override {
    for (const auto& layer : layers_) {
      std::optional<std::string> bytes = layer->Get(hash);
      if (!bytes) continue;
      if (layer != layers_.front()) Put(hash, *bytes).IgnoreError();
      return bytes;
    }
    return std::nullopt;
  }

  std::optional<std::string> ReadRange(const Hash& hash, uint64_t offset, uint64_t size) override {
    for (const auto& layer : layers_) {
      if (auto bytes = layer->ReadRange(hash, offset, size)) return bytes;
    }
    return std::nullopt;
  }

  bool Contains(const Hash& hash) const override {
    return std::ranges::any_of(layers_, [&](const auto& layer) { return layer->Contains(hash); });
  }

  std::optional<CacheExtent> FindVerified(const Hash& hash) override {
    return layers_.empty() ? std::nullopt : layers_.front()->FindVerified(hash);
  }

  Status SyncNewestEntries() override {
    return layers_.empty() ? OkStatus() : layers_.front()->SyncNewestEntries();
  }

  DiskCacheStatistics GetStatistics() const override {
    return layers_.empty() ? DiskCacheStatistics() : layers_.front()->GetStatistics();
  }

 private:
  const std::unique_ptr<FileSystem> file_system_;  // Of every layer.
  const std::vector<std::unique_ptr<DiskCache>> layers_;
};

}  // namespace

StatusOr<std::unique_ptr<DiskCache>> OpenWorkerCache(const std::string& directory,
                                                     uint64_t max_bytes, bool allows_direct_writes,
                                                     bool may_be_read_only) {
  std::unique_ptr<FileSystem> file_system = MakeCacheFileSystem(directory);
  const auto get_name = [](int index) { return fmt::format("data-{}", index); };
  const auto get_path = [&](int index) { return directory + "/" + get_name(index); };
  const auto open_writable_layer = [&](int index, std::chrono::milliseconds lock_timeout) {
    return DiskCache::Open(
        {.directory = get_path(index),
         .max_bytes = max_bytes,
         .max_entries = GetShareBytes(kCacheIndexMemory) / kMaxIndexBytesPerEntry,
         .lock_timeout = lock_timeout,
         .allows_direct_writes = allows_direct_writes,
         .file_system = file_system.get()});
  };
  int own_index = 0;
  auto own = open_writable_layer(own_index, kLockTimeout);
  while (absl::IsFailedPrecondition(own.status()) && own_index + 1 < kMaxSubdirectoryCount) {
    LogWarning("another process uses {}; trying the next directory, which has its own size limit",
               Quote(get_path(own_index)));
    own = open_writable_layer(++own_index, {});
  }
  if (!own.ok() && !may_be_read_only) return own.status();
  std::vector<std::unique_ptr<DiskCache>> layers;
  if (own.ok()) {
    layers.push_back(*std::move(own));
  } else {
    LogError("nothing is written to the cache until a reload: {}", own.status());
    own_index = -1;
  }
  const auto names = file_system->ListDirectory(directory).value_or(std::vector<std::string>());
  for (int index = 0; index < kMaxSubdirectoryCount; ++index) {
    if (index == own_index || std::ranges::count(names, get_name(index)) == 0) continue;
    auto other = DiskCache::Open(
        {.directory = get_path(index), .is_read_only = true, .file_system = file_system.get()});
    if (other.ok()) layers.push_back(*std::move(other));
  }
  return std::make_unique<LayeredCache>(std::move(file_system), std::move(layers));
}

}  // namespace zenith
