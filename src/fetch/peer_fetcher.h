// Peer exchange: workers fetch blocks from each other instead of from their site's proxies.
#pragma once

#include <memory>

#include "fetch/fetcher.h"
#include "fetch/peer_options.h"
#include "store/disk_cache.h"

namespace zenith {

// Returns a fetcher that serves `cache` to peers, and fetches from them instead of `fallback` while
// the site is loaded; or `fallback` itself if it has no proxy or `options` no listen address. Peers
// are never trusted. `cache` is used until Stop(), and the caller writes fetched blocks to it.
StatusOr<std::unique_ptr<Fetcher>> AddPeerExchange(std::unique_ptr<Fetcher> fallback,
                                                   const PeerOptions& options, DiskCache* cache);

}  // namespace zenith
