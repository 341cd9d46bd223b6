#include "fetch/transfer_request.h"

#include "http/protocol.h"

namespace zenith {

HttpClientRequest MakeRouteRequest(const SourceSelector& selector, Route route,
                                   std::string_view url_path) {
  return {.url = selector.replica_url(route.replica) + std::string(url_path),
          .proxy_url = route.proxy == kDirect ? "" : selector.proxy_url(route.proxy)};
}

HttpClientRequest MakeHttpRequest(const SourceSelector& selector, Route route,
                                  const TransferRequest& transfer) {
  if (transfer.IsAuxiliary()) return transfer.make_auxiliary_request(route);
  const bool is_zenith_proxy = selector.IsZenithProxy(route.proxy);
  HttpClientRequest request = MakeRouteRequest(selector, route, transfer.url_path);
  request.max_response_bytes = transfer.max_bytes;
  request.stall_timeout =
      std::chrono::ceil<std::chrono::milliseconds>(transfer.timeout + transfer.server_wait);
  if (transfer.cache_bypass != CacheBypass::kNone) {
    const bool may_be_cached = route.proxy != kDirect || transfer.has_seen_cache;
    ApplyCacheBypass(may_be_cached ? transfer.cache_bypass : CacheBypass::kRevalidate, request);
  } else if (transfer.allow_stale) {
    request.headers.Add("Cache-Control", "max-stale");
  } else if (transfer.max_age && !is_zenith_proxy) {
    request.headers.Add("Cache-Control", fmt::format("max-age={}", transfer.max_age->count()));
  }
  if (!transfer.IsObject()) return request;
  request.reconnect_delay = kReconnectDelay;
  if (!is_zenith_proxy) return request;
  request.range = transfer.range;
  if (!selector.IsHotObject(transfer.key) && selector.proxy_count() > 1 &&
      !selector.IsBackupProxy(route.proxy)) {
    request.headers.Add(kMaySpreadHeader, "1");
  }
  return request;
}

}  // namespace zenith
