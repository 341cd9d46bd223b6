#include "proxy/proxy_cache.h"

#include <bit>

#include "base/logging.h"

namespace zenith {

std::optional<HttpBody> ProxyCache::Find(const Hash& hash) {
  std::optional<CacheExtent> extent = disk_->FindVerified(hash);
  if (!extent) return memory_.Find(hash);
  return HttpBody::FromDescriptor(extent->descriptor, {extent->offset, extent->size},
                                  std::move(extent->owner));
}

std::optional<HttpBody> ProxyCache::Load(const Hash& hash) {
  std::optional<std::string> bytes = disk_->Get(hash);
  if (!bytes) return memory_.Find(hash);
  return MakeBody(hash, *std::move(bytes));
}

HttpBody ProxyCache::Store(const Hash& hash, std::string bytes) {
  const Status status = disk_->Put(hash, bytes);
  if (status.ok()) return MakeBody(hash, std::move(bytes));
  if (const uint64_t count = GetStatistics().failed_write_count; std::has_single_bit(count)) {
    LogWarning("{} ({} objects so far were kept in memory only)", status, count);
  }
  constexpr uint64_t kEntryOverheadBytes = 512;
  HttpBody body = HttpBody::FromString(std::move(bytes));
  memory_.Insert(hash, body, body.size() + kEntryOverheadBytes);
  return body;
}

// Prefers the file, so that slow readers hold no memory.
HttpBody ProxyCache::MakeBody(const Hash& hash, std::string bytes) {
  std::optional<HttpBody> body = Find(hash);
  return body ? *std::move(body) : HttpBody::FromString(std::move(bytes));
}

}  // namespace zenith
