// The proxy's part in peer exchange: it tells a worker which others have the bytes that it needs.
#pragma once

#include <string>

#include "http/server.h"
#include "proxy/miss_collapser.h"
#include "proxy/peer_tracker.h"
#include "proxy/proxy_cache.h"

namespace zenith {

// An announcement is answered only once the object is cached. Workers thus wait for the WAN here,
// and a wait at a peer is only ever for a LAN transfer. Thread-safe.
class AnnouncementHandler {
 public:
  AnnouncementHandler(ProxyCache* cache, MissCollapser* misses)
      : cache_(*cache), misses_(*misses) {}

  // Never blocks.
  void HandleRequest(const std::string& upstream_url, const Hash& hash, const HttpRequest& request,
                     const HttpResponder& responder);

 private:
  HttpResponse IntroducePeers(const ObjectRef& object, const HttpRequest& request, bool is_hit);

  ProxyCache& cache_;
  MissCollapser& misses_;
  PeerTracker tracker_;
};

}  // namespace zenith
