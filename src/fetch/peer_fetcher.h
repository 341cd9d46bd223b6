// Peer exchange: workers fetch blocks from each other instead of from their site's proxies.
#pragma once

#include <functional>
#include <memory>

#include "fetch/fetcher.h"
#include "fetch/peer_options.h"
#include "store/disk_cache.h"

namespace zenith {

// Returns the Manifest::purge_revision of the adopted manifest. Thread-safe; must not block.
using PurgeRevisionGetter = std::function<uint64_t()>;
// Returns true unless the object `hash` is known not to be purged. Thread-safe; must not block.
using PurgePredicate = std::function<bool(const Hash& hash)>;

// Returns true if `hash` is the root catalog of the adopted manifest. Thread-safe; must not block.
using RootPredicate = std::function<bool(const Hash& hash)>;

// Wraps `fetcher` in one that serves `cache` to peers, and fetches from them while the site is
// loaded. Leaves it unchanged on failure, or if it has no proxy or `options` no listen address.
// Peers are never trusted. `cache` and the functions are used until Stop(), and the caller
// writes fetched blocks to `cache`.
Status AddPeerExchange(std::unique_ptr<Fetcher>& fetcher, const PeerOptions& options,
                       DiskCache* cache, PurgeRevisionGetter get_purge_revision,
                       PurgePredicate may_be_purged = nullptr,
                       RootPredicate is_adopted_root = nullptr);

}  // namespace zenith
