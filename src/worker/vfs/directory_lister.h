#pragma once

#include <atomic>

#include "base/lru_cache.h"
#include "worker/vfs/listing_cookie.h"
#include "worker/vfs/mount_context.h"
#include "worker/vfs/walk/walk_guard.h"

namespace zenith {

// Answers READDIR and READDIRPLUS. A listing finishes in the revision in which it began, and the
// kernel never keeps an outdated one. Thread-safe.
class DirectoryLister {
 public:
  DirectoryLister(MountContext* context, WalkGuard* walks) : context_(*context), walks_(*walks) {}

  // Sends the reply unless it returns an error.
  Status ListDirectory(const Request& request, const Node& node, RequestContext& call);

 private:
  // Returns the revision that `cookie` lists, or nullopt if that is no longer known.
  std::optional<Revision> FindListedRevision(const Node& node, const ListingCookie& cookie) const;

  MountContext& context_;
  WalkGuard& walks_;
  const uint32_t first_sequence_ = context_.table().GetSequence();
  // The directories and sequence numbers for which this daemon has begun a listing with a nonce.
  LruCache<std::pair<NodeId, uint32_t>, std::monostate> nonce_listings_{16384};
  std::atomic<uint32_t> next_nonce_ = 0;
};

}  // namespace zenith
