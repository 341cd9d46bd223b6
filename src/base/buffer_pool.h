// Memory for downloaded blocks that a child process can read without a copy.
#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <optional>
#include <string_view>

#include "base/mutex.h"
#include "base/status.h"

namespace zenith {

// The pool is mapped twice. The writable mapping exists only in the creating process. A child that
// is forked later inherits only a private, read-only one, so even after mprotect it cannot change
// what the parent has verified. Pages take memory from their first use. Thread-safe.
class BufferPool : public std::enable_shared_from_this<BufferPool> {
 public:
  static StatusOr<std::shared_ptr<BufferPool>> Create(size_t capacity_bytes);
  ~BufferPool();

  // Returns `size` uninitialized bytes, or null if the pool has no free range of that size.
  std::shared_ptr<char[]> Allocate(size_t size);

  // Returns the position of `bytes` in GetReadOnlyBytes(), if they are in this pool.
  std::optional<size_t> FindOffset(std::string_view bytes) const;
  // The only method that a child process may call.
  std::string_view GetReadOnlyBytes() const { return {read_only_bytes_, capacity_bytes_}; }

 private:
  explicit BufferPool(size_t capacity_bytes)
      : capacity_bytes_(capacity_bytes), free_sizes_by_offset_{{0, capacity_bytes}} {}
  void FreeRange(size_t offset, size_t size);

  const size_t capacity_bytes_;
  char* writable_bytes_ = nullptr;
  char* read_only_bytes_ = nullptr;
  Mutex mutex_;
  absl::btree_map<size_t, size_t> free_sizes_by_offset_ ABSL_GUARDED_BY(mutex_);
};

// Makes AllocateResponseBuffer use `pool` for as long as it exists. Thread-safe.
void SetResponseBufferPool(std::weak_ptr<BufferPool> pool);

// Returns `size` uninitialized bytes from that pool, or else from the heap. Thread-safe.
std::shared_ptr<char[]> AllocateResponseBuffer(size_t size);

// Limits the memory of all buffers of AllocateResponseBuffer, whoever holds them. No allocation
// fails beyond it; downloads wait for CountFreeResponseBytes instead. Both are thread-safe.
void SetResponseMemoryLimit(uint64_t limit_bytes);
uint64_t CountFreeResponseBytes();

}  // namespace zenith
