#pragma once

#include "worker/client.h"
#include "worker/fuse/channel.h"
#include "worker/fuse/request_context.h"
#include "worker/inode/inode_table.h"
#include "worker/inode/tree_view.h"
#include "worker/preload/listing_preloader.h"
#include "worker/preload/read_ahead_filter.h"
#include "worker/vfs/attributes.h"
#include "worker/vfs/link_gate.h"
#include "worker/vfs/negative_cache.h"
#include "worker/vfs/reply_barrier.h"
#include "worker/vfs/walk_tracker.h"

namespace zenith {

// The thread-safe objects that all parts of a served mount share.
struct MountContext {
  TreeView GetTreeView(const Node& node, const RequestContext& call) const {
    return {call.reader(), node.revision, node.is_live(), &variants};
  }

  // Tells the planning of prefetches of `access`, unless an earlier attempt has.
  void ObserveAccess(const Request& request, RequestContext& call, const Access& access) {
    AccessObserver* observer = client.GetAccessObserver();
    if (!call.MarkObserved() || observer == nullptr || preloader.IsOwnRequest(request)) return;
    if (!IsReservedPath(access.path)) observer->ObserveAccess(access);
  }

  // Like Client::FindRevision, but returns a pending error instead of blocking.
  StatusOr<Revision> FindRevision(uint64_t number, RequestContext& call) {
    if (const Revision adopted = client.GetAdoptedRevision(); adopted.number == number)
      return adopted;
    return call.AwaitTask<Revision>(fmt::format("the search for revision {}", number),
                                    TaskKind::kRevisionSearch,
                                    [this, number] { return client.FindRevision(number); });
  }

  Client& client;
  const VariantLinks variants;
  Channel channel;
  InodeTable table;
  LinkGate gate;
  ReplyBarrier barrier;
  AttributeEncoder attributes;
  Preloader preloader;
  ReadAheadFilter read_ahead_filter{&preloader};
  ListingPreloader listing_preloader{&preloader};
  WalkTracker walks{&table};
  NegativeCache negatives{&table, &channel, GetKernelRelease()};
  std::atomic<bool> has_outdated_symlinks = false;  // Until InvalidateSymlinks has run.
};

// The result refers to the path of `node`.
inline Access MakeAccess(Access::Kind kind, const Request& request, const Node& node,
                         EntryPtr entry) {
  return {.kind = kind,
          .thread_id = request.header().pid,
          .user_id = request.header().uid,
          .tree = {node.revision, node.is_live()},
          .path = node.path,
          .entry = std::move(entry)};
}

inline NodeKey ComputeChildKey(const Node& parent, const Entry& entry) {
  const std::string path = JoinPath(parent.path, entry.name);
  if (!entry.is_directory()) return ComputeFileKey(path, entry);
  return ComputeDirectoryKey(
      path, parent.has_number_keys ? Revision{parent.revision.number} : parent.revision,
      parent.is_live());
}

}  // namespace zenith
