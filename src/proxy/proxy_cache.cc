#include "proxy/proxy_cache.h"

#include <future>

#include "base/logging.h"

namespace zenith {
namespace {

constexpr uint64_t kEntryOverheadBytes = 512;
constexpr std::chrono::milliseconds kDiskStallTime{500};

}  // namespace

std::optional<HttpBody> ProxyCache::Find(const Hash& hash, ByteRange range) {
  std::optional<CacheExtent> extent = disk_->FindVerifiedForRange(hash, range.offset, range.size);
  if (!extent) return memory_.Find(hash);
  return HttpBody::FromDescriptor(extent->descriptor, {extent->offset, extent->size},
                                  std::move(extent->owner));
}

std::optional<HttpBody> ProxyCache::Load(const Hash& hash) {
  std::optional<std::string> bytes = disk_->Get(hash);
  if (!bytes) return memory_.Find(hash);
  // As in Store, prefer the cache file to `bytes`, so that slow readers hold no memory.
  return Find(hash).value_or(HttpBody::FromString(*std::move(bytes)));
}

std::optional<std::string> ProxyCache::LoadBytes(const Hash& hash) {
  if (const std::optional<HttpBody> body = memory_.Find(hash)) return std::string(body->bytes());
  return disk_->Get(hash);
}

HttpBody ProxyCache::Store(const Hash& hash, std::string bytes, uint64_t inventory_count,
                           bool is_demand) {
  HttpBody body = HttpBody::FromString(std::move(bytes));
  if (MayBePurged(hash, inventory_count)) return body;
  const Status status = WriteToDisk(hash, body, inventory_count, is_demand);
  if (status.ok()) return Find(hash).value_or(body);
  if (const uint64_t count = ++memory_only_count_; log_throttle_.ShouldLog()) {
    LogWarning("{} ({} objects so far were kept in memory only)", status, count);
  }
  const MutexLock lock(insertion_mutex_);
  memory_.Insert(hash, body, body.size() + kEntryOverheadBytes);
  if (MayBePurged(hash, inventory_count)) memory_.Erase(hash);
  return body;
}

Status ProxyCache::SetPurgedPacks(std::span<const Hash> packs) {
  absl::flat_hash_set<HashPrefix> prefixes;
  for (const Hash& hash : packs) prefixes.insert(GetHashPrefix(hash));
  {
    const MutexLock lock(mutex_);
    purged_packs_ = prefixes;
  }
  return EraseIf([&](HashPrefix prefix) { return prefixes.contains(prefix); });
}

Status ProxyCache::ApplyInventory(const absl::flat_hash_set<HashPrefix>& inventory,
                                  bool is_repetition) {
  const auto is_omitted = [&](HashPrefix prefix) { return !inventory.contains(prefix); };
  if (!is_repetition) ++inventory_count_;
  ZENITH_RETURN_IF_ERROR(is_repetition ? disk_->EraseIf(is_omitted) : EraseIf(is_omitted));
  ++applied_inventory_count_;
  return OkStatus();
}

Status ProxyCache::EraseIf(const std::function<bool(HashPrefix)>& should_erase) {
  for (const Hash& hash : memory_.ListKeys()) {
    if (should_erase(GetHashPrefix(hash))) memory_.Erase(hash);
  }
  MutexLock lock(mutex_);
  const uint64_t end_id = next_write_id_;
  while (!running_write_ids_.empty() && *running_write_ids_.begin() < end_id)
    write_end_condition_.wait(lock);
  lock.unlock();
  return disk_->EraseIf(should_erase);
}

Status ProxyCache::RunWrite(absl::FunctionRef<Status()> write) {
  MutexLock lock(mutex_);
  const uint64_t write_id = next_write_id_++;
  running_write_ids_.insert(write_id);
  lock.unlock();
  Status status = write();
  lock.lock();
  running_write_ids_.erase(write_id);
  write_end_condition_.notify_all();
  return status;
}

Status ProxyCache::PutUnlessPurged(const Hash& hash, std::string_view bytes,
                                   uint64_t inventory_count) {
  return RunWrite([&] {
    ZENITH_RETURN_IF_ERROR(suspects_.Save(GetHashPrefix(hash)));
    // A purge may have begun since Store.
    return MayBePurged(hash, inventory_count) ? OkStatus() : disk_->Put(hash, bytes);
  });
}

bool ProxyCache::EnsureOnDisk(const Hash& hash) {
  if (disk_->Contains(hash)) return true;
  // A purge erases the memory before it waits for writes, so the lookup is a part of the write.
  RunWrite([&] {
    MutexLock lock(insertion_mutex_);
    const std::optional<HttpBody> body = memory_.Find(hash);
    lock.unlock();
    return body ? PutUnlessPurged(hash, body->bytes(), inventory_count_) : OkStatus();
  }).IgnoreError();
  return disk_->Contains(hash);
}

bool ProxyCache::MayBePurged(const Hash& hash, uint64_t inventory_count) {
  if (suspects_.IsRejected(GetHashPrefix(hash))) return true;
  const MutexLock lock(mutex_);
  return inventory_count != inventory_count_ || purged_packs_.contains(GetHashPrefix(hash));
}

Status ProxyCache::WriteToDisk(const Hash& hash, const HttpBody& body, uint64_t inventory_count,
                               bool is_demand) {
  const auto make_stall_error = [] {
    return DeadlineExceededError("the cache disk has completed no write for {} ms",
                                 kDiskStallTime.count());
  };
  const uint64_t size = body.size() + kEntryOverheadBytes;
  {
    const MutexLock lock(mutex_);
    const MonotonicTime now = GetMonotonicTime();
    if (unwritten_bytes_ == 0) write_progress_time_ = now;
    if (unwritten_bytes_ > kMemoryBytes && now - write_progress_time_ >= kDiskStallTime)
      return make_stall_error();
    unwritten_bytes_ += size;
  }
  const auto promise = std::make_shared<std::promise<Status>>();
  std::future<Status> result = promise->get_future();
  ThreadPool& pool = is_demand ? demand_write_pool_ : write_pool_;
  pool.Submit([this, hash, body, size, promise, inventory_count] {
    promise->set_value(PutUnlessPurged(hash, body.bytes(), inventory_count));
    const MutexLock lock(mutex_);
    unwritten_bytes_ -= size;
    write_progress_time_ = GetMonotonicTime();
  });
  while (result.wait_until(GetStallDeadline()) != std::future_status::ready) {
    if (GetMonotonicTime() >= GetStallDeadline()) return make_stall_error();
  }
  return result.get();
}

MonotonicTime ProxyCache::GetStallDeadline() {
  const MutexLock lock(mutex_);
  return write_progress_time_ + kDiskStallTime;
}

}  // namespace zenith
