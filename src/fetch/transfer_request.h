// What a transfer downloads, and its HTTP request on a route. Internal to the fetch library.
#pragma once

#include <optional>
#include <string>

#include "fetch/route_planner.h"
#include "format/object_ref.h"
#include "http/cache_bypass.h"
#include "http/client.h"

namespace zenith {

// Of probes, hints and other requests for which no reader waits.
inline constexpr std::chrono::seconds kAuxiliaryRequestTimeout{5};

struct TransferRequest {
  bool IsManifest() const { return only_replica.has_value(); }
  // Returns what the body of a response must consist of: `range_blocks`, or the whole object.
  std::vector<ObjectRef> GetExpectedParts(bool is_range) const {
    return is_range ? range_blocks : std::vector<ObjectRef>{{key, max_bytes}};
  }

  std::string url_path;
  Hash key;                        // The hash of an object. Selects the proxy.
  uint64_t max_bytes = 0;          // The size of an object.
  std::optional<ByteRange> range;  // Sent to Zenith proxies only.
  std::vector<ObjectRef> range_blocks;
  Duration timeout{0};  // Of one HTTP request without data.
  CacheBypass cache_bypass = CacheBypass::kNone;
  bool has_seen_cache = false;  // A response has come through an HTTP cache.

  // For manifests: the only replica to ask, once per proxy, with no verification.
  std::optional<int> only_replica;
  bool allow_stale = false;
  std::optional<std::chrono::seconds> max_age;
  size_t proxy_rotation = 0;  // Starts with this healthy proxy, modulo their number.
  Duration server_wait{0};    // How long the server may hold the request.
};

// Returns a GET of `url_path` on `route`.
HttpClientRequest MakeRouteRequest(const SourceSelector& selector, Route route,
                                   std::string_view url_path);

HttpClientRequest MakeHttpRequest(const SourceSelector& selector, Route route,
                                  const TransferRequest& transfer);

}  // namespace zenith
