#include "worker/content/object_cache.h"

#include <future>

#include "base/logging.h"

namespace zenith {
namespace {

constexpr uint64_t kMaxUnwrittenBytes = 32 * kMiB;
constexpr uint64_t kMaxQueuedWriteBytes = 40 * kMiB;
// Writes are batched, since waking the writer costs more than writing a block.
constexpr uint64_t kWriteBatchBytes = 2 * kMiB;
constexpr std::chrono::milliseconds kWriteBatchDelay{25};
// A use protects an entry only during the last eighth of its time in the disk cache.
constexpr uint64_t kRetentionsPerCacheTurnover = 32;

}  // namespace

ObjectCache::ObjectCache(Fetcher& fetcher, DiskCache& disk, const CatalogCache& decoded_catalogs,
                         ErrorLog& errors)
    : fetcher_(fetcher),
      disk_(disk),
      decoded_catalogs_(decoded_catalogs),
      errors_(errors),
      unwritten_(kMaxUnwrittenBytes) {}

StatusOr<std::string> ObjectCache::Load(const ObjectRef& object, FetchMode mode) {
  if (const auto bytes = unwritten_.Find(object.hash)) {
    WriteObject(object.hash, **bytes);
    return **bytes;
  }
  if (auto bytes = disk_.Get(object.hash)) return *std::move(bytes);
  if (mode == FetchMode::kNonBlocking) {
    StartFetch(object, FetchPriority::kDemand);
    return MakeWouldBlockError();
  }
  LogDebug("waiting for catalog {}", object.hash);
  const auto promise = std::make_shared<std::promise<StatusOr<FetchedBytes>>>();
  auto future = promise->get_future();
  fetcher_.FetchObject(object, FetchPriority::kDemand,
                       [this, object, promise](const StatusOr<FetchedBytes>& fetched) {
                         if (fetched.ok()) Insert(object.hash, fetched->bytes);
                         promise->set_value(fetched);
                       });
  const StatusOr<FetchedBytes> fetched = future.get();
  if (!fetched.ok()) return ConvertFetchError(fetched.status());
  WriteObject(object.hash, *fetched->bytes);
  return *fetched->bytes;
}

void ObjectCache::StartFetch(const ObjectRef& object, FetchPriority priority,
                             std::function<void(const Status&)> on_done) {
  if (Contains(object.hash)) {
    if (on_done) on_done(OkStatus());
    return;
  }
  fetcher_.FetchObject(
      object, priority,
      [this, object, on_done = std::move(on_done)](const StatusOr<FetchedBytes>& fetched) {
        if (fetched.ok()) Insert(object.hash, fetched->bytes);
        if (on_done) on_done(fetched.status());
      });
}

std::optional<std::string> ObjectCache::ReadRange(const Hash& hash, uint64_t offset,
                                                  uint64_t size) {
  if (const auto bytes = unwritten_.Find(hash); bytes && offset <= (*bytes)->size()) {
    return (*bytes)->substr(offset, size);
  }
  return disk_.ReadRange(hash, offset, size);
}

void ObjectCache::Insert(const Hash& hash, const BytesPtr& bytes) {
  if (Contains(hash)) return;
  unwritten_.Insert(hash, bytes, bytes->size());
  SubmitWrite(bytes->size(), [this, hash, bytes] { WriteObject(hash, *bytes); });
}

void ObjectCache::WriteObject(const Hash& hash, std::string_view bytes) {
  if (WriteToDisk(hash, bytes)) unwritten_.Erase(hash);
}

bool ObjectCache::SubmitWrite(uint64_t byte_count, std::function<void()> write) {
  if (queued_write_bytes_ + byte_count > kMaxQueuedWriteBytes) return false;
  queued_write_bytes_ += byte_count;
  std::unique_lock lock(batch_mutex_);
  batch_.push_back(std::move(write));
  batch_bytes_ += byte_count;
  const bool is_full = batch_bytes_ >= kWriteBatchBytes;
  const bool is_first = batch_.size() == 1;
  lock.unlock();
  if (is_full) {
    StartWriteBatch();
  } else if (is_first) {
    fetcher_.Schedule(kWriteBatchDelay, [this] { StartWriteBatch(); });
  }
  return true;
}

void ObjectCache::StartWriteBatch() {
  const std::lock_guard lock(batch_mutex_);
  if (batch_.empty()) return;
  writer_pool_.Submit(
      [this, batch = std::exchange(batch_, {}), byte_count = std::exchange(batch_bytes_, 0)] {
        for (const std::function<void()>& write : batch) write();
        queued_write_bytes_ -= byte_count;
      });
}

void ObjectCache::WaitForWrites() {
  StartWriteBatch();
  writer_pool_.WaitUntilIdle();
}

bool ObjectCache::WriteToDisk(const Hash& hash, std::string_view bytes) {
  const Status status = disk_.Put(hash, bytes);
  if (!status.ok()) errors_.AddWarning(fmt::format("cannot write to the disk cache: {}", status));
  const uint64_t capacity = disk_.GetStatistics().capacity_bytes;
  if ((bytes_since_retention_ += bytes.size()) > capacity / kRetentionsPerCacheTurnover) {
    bytes_since_retention_ = 0;
    RetainDecodedCatalogs(capacity / 8);
  }
  return status.ok();
}

// The disk cache does not see the uses of a decoded catalog. An empty read counts as one.
void ObjectCache::RetainDecodedCatalogs(uint64_t max_bytes) {
  for (const ObjectRef& catalog : decoded_catalogs_.ListKeys()) {
    if (catalog.size > max_bytes) return;
    max_bytes -= catalog.size;
    disk_.ReadRange(catalog.hash, 0, 0);
  }
}

}  // namespace zenith
