// Keeps each path walk on the live tree within one revision (journal/walk-restart.md).
//
// A walk that may have begun before a switch gets ESTALE when it reaches anything that the switch
// changed, and the kernel then resolves the whole path again. While such a walk may exist, the
// changed entries stay out of the kernel's caches, so that it cannot pass them unseen. Thread-safe.
#pragma once

#include "worker/vfs/mount_context.h"

namespace zenith {

inline constexpr Duration kWalkRetryDelay = std::chrono::milliseconds(1);

// Call for every request before answering it. Idempotent.
inline void ObserveWalk(MountContext& context, const Request& request) {
  context.walks.ObserveRequest(request);
  context.gate.ObserveRequest(request);
  context.barrier.ObserveRequest(request);
}

// These answer a LOOKUP, and a GETATTR of a directory, without a fetch. If they return false, they
// have sent nothing, and the request must be handled from the start after kWalkRetryDelay.
//
// `directory` is the result of TreeView::FindDirectoryOrObstacle for the node of `request`, and
// `entry` is the child that the LOOKUP names, or null.
StatusOr<bool> TrySendLookupReply(MountContext& context, const Request& request, const Node& parent,
                                  const EntryPtr& directory, const EntryPtr& entry);
bool TrySendDirectoryAttributes(MountContext& context, const Request& request, const Node& node,
                                const EntryPtr& directory);

// Counts a lookup of `entry`, a child of `parent`, and returns its part of a READDIRPLUS reply. The
// node ID is 0 if the inode table is full.
fuse_entry_out AddEntryLookup(MountContext& context, const Node& parent, const Entry& entry,
                              const NodeKey& key);

}  // namespace zenith
