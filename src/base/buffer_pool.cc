#include "base/buffer_pool.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>

#include "base/file_descriptor.h"

namespace zenith {
namespace {

constexpr size_t kCacheLineBytes = 64;
// Smaller buffers would fragment the pool, and are cheap to copy.
constexpr size_t kMinPooledBytes = 4096;

std::atomic<uint64_t> response_limit_bytes = UINT64_MAX;
std::atomic<uint64_t> used_response_bytes = 0;
Mutex response_pool_mutex;
std::weak_ptr<BufferPool> response_pool ABSL_GUARDED_BY(response_pool_mutex);

std::shared_ptr<BufferPool> GetResponseBufferPool() {
  const MutexLock lock(response_pool_mutex);
  return response_pool.lock();
}

StatusOr<char*> MapFile(const FileDescriptor& file, size_t size, int protection, int flags) {
  void* address = mmap(nullptr, size, protection, flags, file.get(), 0);
  if (address == MAP_FAILED) return ErrnoError(errno, "map a buffer pool");
  return static_cast<char*>(address);
}

}  // namespace

StatusOr<std::shared_ptr<BufferPool>> BufferPool::Create(size_t capacity_bytes) {
  const FileDescriptor file(memfd_create("zenith-buffers", MFD_CLOEXEC));
  if (!file.is_valid() || ftruncate(file.get(), static_cast<off_t>(capacity_bytes)) != 0) {
    return ErrnoError(errno, "create a buffer pool");
  }
  std::shared_ptr<BufferPool> pool(new BufferPool(capacity_bytes));
  ZENITH_ASSIGN_OR_RETURN(pool->writable_bytes_,
                          MapFile(file, capacity_bytes, PROT_READ | PROT_WRITE, MAP_SHARED));
  if (madvise(pool->writable_bytes_, capacity_bytes, MADV_DONTFORK) != 0) {
    return ErrnoError(errno, "exclude a buffer pool from child processes");
  }
  // On Linux, a page of a private mapping shows the file's current content until it is written.
  ZENITH_ASSIGN_OR_RETURN(pool->read_only_bytes_,
                          MapFile(file, capacity_bytes, PROT_READ, MAP_PRIVATE));
  return pool;
}

BufferPool::~BufferPool() {
  for (char* address : {writable_bytes_, read_only_bytes_}) {
    if (address != nullptr) munmap(address, capacity_bytes_);
  }
}

std::shared_ptr<char[]> BufferPool::Allocate(size_t size) {
  if (size > capacity_bytes_) return nullptr;
  size = (size / kCacheLineBytes + 1) * kCacheLineBytes;
  const MutexLock lock(mutex_);
  // The first fit keeps the used pages few.
  const auto found = std::ranges::find_if(
      free_sizes_by_offset_, [size](const auto& range) { return range.second >= size; });
  if (found == free_sizes_by_offset_.end()) return nullptr;
  const size_t offset = found->first;
  const size_t remaining_size = found->second - size;
  free_sizes_by_offset_.erase(found);
  if (remaining_size > 0) free_sizes_by_offset_.emplace(offset + size, remaining_size);
  return {writable_bytes_ + offset,
          [self = shared_from_this(), offset, size](char*) { self->FreeRange(offset, size); }};
}

void BufferPool::FreeRange(size_t offset, size_t size) {
  const MutexLock lock(mutex_);
  if (const auto next = free_sizes_by_offset_.extract(offset + size)) size += next.mapped();
  if (auto previous = free_sizes_by_offset_.lower_bound(offset);
      previous != free_sizes_by_offset_.begin()) {
    --previous;
    if (previous->first + previous->second == offset) {
      previous->second += size;
      return;
    }
  }
  free_sizes_by_offset_.emplace(offset, size);
}

std::optional<size_t> BufferPool::FindOffset(std::string_view bytes) const {
  const size_t offset =
      reinterpret_cast<uintptr_t>(bytes.data()) - reinterpret_cast<uintptr_t>(writable_bytes_);
  return offset < capacity_bytes_ ? std::optional(offset) : std::nullopt;
}

void SetResponseBufferPool(std::weak_ptr<BufferPool> pool) {
  const MutexLock lock(response_pool_mutex);
  response_pool = std::move(pool);
}

std::shared_ptr<char[]> AllocateResponseBuffer(size_t size) {
  const auto pool = size >= kMinPooledBytes ? GetResponseBufferPool() : nullptr;
  std::shared_ptr<char[]> buffer = pool ? pool->Allocate(size) : nullptr;
  if (buffer == nullptr) buffer = std::make_unique_for_overwrite<char[]>(size);
  used_response_bytes += size;
  char* const bytes = buffer.get();
  return {bytes, [buffer = std::move(buffer), size](char*) mutable {
            buffer.reset();
            used_response_bytes -= size;
          }};
}

void SetResponseMemoryLimit(uint64_t limit_bytes) { response_limit_bytes = limit_bytes; }

uint64_t CountFreeResponseBytes() {
  const uint64_t limit_bytes = response_limit_bytes;
  return limit_bytes - std::min<uint64_t>(used_response_bytes, limit_bytes);
}

}  // namespace zenith
