// The proxy's stored objects, as response bodies.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "base/lru_cache.h"
#include "base/text.h"
#include "http/message.h"
#include "store/disk_cache.h"

namespace zenith {

// A DiskCache, and some memory for the objects that it cannot take. Without that, a full or failed
// disk would turn every range request into a WAN fetch of the whole pack. Thread-safe.
class ProxyCache {
 public:
  explicit ProxyCache(std::unique_ptr<DiskCache> disk) : disk_(std::move(disk)) {}

  // Never blocks. May miss an object that Load would return.
  std::optional<HttpBody> Find(const Hash& hash);

  // Never blocks.
  bool Contains(const Hash& hash) const { return disk_->Contains(hash) || memory_.Contains(hash); }

  // Reads the object and verifies it again.
  std::optional<HttpBody> Load(const Hash& hash);

  // `bytes` must be verified.
  HttpBody Store(const Hash& hash, std::string bytes);

  DiskCacheStatistics GetStatistics() const { return disk_->GetStatistics(); }

 private:
  static constexpr uint64_t kMemoryBytes = 128 * kMiB;

  HttpBody MakeBody(const Hash& hash, std::string bytes);

  const std::unique_ptr<DiskCache> disk_;
  LruCache<Hash, HttpBody> memory_{kMemoryBytes};
};

}  // namespace zenith
