// How to get past an HTTP cache that holds a corrupt copy or a stale error.
#pragma once

#include "base/signing.h"
#include "base/text.h"
#include "http/client.h"

namespace zenith {

enum class CacheBypass {
  kNone,
  kRevalidate,  // Also repairs the cache, but Varnish and most CDNs ignore it.
  kUniqueUrl,   // Servers ignore the added query, and no cache has seen it.
};

inline bool HasPassedCache(const HttpHeaders& response_headers) {
  return response_headers.Contains("Age") || response_headers.Contains("Via") ||
         response_headers.Contains("X-Cache");
}

inline CacheBypass EscalateCacheBypass(CacheBypass bypass) {
  return bypass == CacheBypass::kNone ? CacheBypass::kRevalidate : CacheBypass::kUniqueUrl;
}

// With kUniqueUrl, the URL must have no query.
inline void ApplyCacheBypass(CacheBypass bypass, HttpClientRequest& request) {
  if (bypass != CacheBypass::kNone) request.headers.Add("Cache-Control", "no-cache");
  if (bypass == CacheBypass::kUniqueUrl)
    request.url += "?unique=" + EncodeHex(GenerateRandomBytes(8));
}

}  // namespace zenith
