#pragma once

#include <atomic>

#include "base/lru_cache.h"
#include "worker/vfs/listing_cookie.h"
#include "worker/vfs/mount_context.h"
#include "worker/vfs/name_filters.h"
#include "worker/vfs/walk/walk_guard.h"

namespace zenith {

// Answers READDIR and READDIRPLUS. A listing finishes in the revision in which it began, and the
// kernel never keeps an outdated one. Thread-safe.
class DirectoryLister {
 public:
  DirectoryLister(MountContext* context, WalkGuard* walks) : context_(*context), walks_(*walks) {}

  // Sends the reply unless it returns an error.
  Status ListDirectory(const Request& request, const Node& node, RequestContext& call);

  const NameFilters& name_filters() const { return name_filters_; }

 private:
  // Returns the revision that `cookie` lists, or nullopt if that is no longer known.
  std::optional<Revision> FindListedRevision(const Node& node, const ListingCookie& cookie) const;
  // Makes `cookie` that of a listing of `node` at `sequence` which the kernel must not keep.
  void AssignNonce(const Node& node, uint32_t sequence, ListingCookie& cookie);

  MountContext& context_;
  WalkGuard& walks_;
  // By directory and first offset, the sequence numbers of the compact listings with a nonce.
  mutable LruCache<std::pair<NodeId, uint64_t>, uint32_t> nonce_sequences_{16384};
  NameFilters name_filters_;
  std::atomic<uint32_t> next_nonce_ = 0;
};

}  // namespace zenith
