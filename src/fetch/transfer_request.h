// What a transfer downloads, and its HTTP request on a route. Internal to the fetch library.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "fetch/source_selector.h"
#include "fetch/tuning.h"
#include "format/object_ref.h"
#include "http/cache_bypass.h"
#include "http/client.h"

namespace zenith {

struct Route {
  int proxy = kDirect;
  int replica = 0;

  friend auto operator<=>(const Route&, const Route&) = default;
};

enum class TransferKind {
  kObject,     // Verified, and retried on all routes until its callers have failed.
  kManifest,   // Tries each proxy once, within a total timeout.
  kAuxiliary,  // Tries each proxy once, accepts any HTTP status, and demotes no source.
};

struct TransferRequest {
  bool IsObject() const { return kind == TransferKind::kObject; }
  bool IsAuxiliary() const { return kind == TransferKind::kAuxiliary; }
  // Returns what the body of a response must consist of: `range_blocks`, or the whole object.
  std::vector<ObjectRef> GetExpectedParts(bool is_range) const {
    return is_range ? range_blocks : std::vector<ObjectRef>{{key, max_bytes}};
  }

  TransferKind kind = TransferKind::kObject;
  std::string url_path;
  Hash key;                        // The hash of an object. Selects the proxy.
  uint64_t max_bytes = 0;          // The size of an object.
  std::optional<ByteRange> range;  // Sent to Zenith proxies only.
  std::vector<ObjectRef> range_blocks;
  Duration timeout{0};  // Without progress.
  CacheBypass cache_bypass = CacheBypass::kNone;
  bool has_seen_cache = false;  // A response has come through an HTTP cache.
  std::optional<int> only_replica;

  // For kManifest.
  bool allow_stale = false;
  bool allow_backup_proxies = false;
  std::vector<int> excluded_proxies;
  std::optional<std::chrono::seconds> max_age;
  size_t proxy_rotation = 0;  // Starts with this healthy proxy, modulo their number.
  Duration server_wait{0};    // How long the server may hold the request.

  std::function<HttpClientRequest(Route)> make_auxiliary_request;
};

// Returns a GET of `url_path` on `route`.
HttpClientRequest MakeRouteRequest(const SourceSelector& selector, Route route,
                                   std::string_view url_path);

HttpClientRequest MakeHttpRequest(const SourceSelector& selector, Route route,
                                  const TransferRequest& transfer);

}  // namespace zenith
