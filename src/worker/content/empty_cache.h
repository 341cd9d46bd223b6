#pragma once

#include "store/disk_cache.h"

namespace zenith {

// The disk cache of a diskless node. It drops what it is given.
class EmptyCache final : public DiskCache {
 public:
  Status PutAll(std::span<const CacheEntry>, CacheWriteMode) override { return OkStatus(); }
  std::optional<std::string> Get(const Hash&) override { return std::nullopt; }
  std::optional<std::string> ReadRange(const Hash&, uint64_t, uint64_t) override {
    return std::nullopt;
  }
  bool Contains(const Hash&) const override { return false; }
  std::optional<CacheExtent> FindVerified(const Hash&) override { return std::nullopt; }
  DiskCacheStatistics GetStatistics() const override { return {}; }
};

}  // namespace zenith
