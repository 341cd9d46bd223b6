// The trees in `.zenith/revisions`, which a job can mount while no source answers.
//
// The kernel locks a directory during a LOOKUP in it, and every job start passes through
// `.zenith/revisions`. So a LOOKUP there never waits: it may return an unresolved root, of which
// only the revision number is known. Its attributes are not cacheable, so the kernel sends a
// GETATTR before any use, without a lock, and that request resolves the revision or fails.
#pragma once

#include "base/lru_cache.h"
#include "pin/mount_info.h"
#include "worker/vfs/inode_limit.h"
#include "worker/vfs/mount_context.h"

namespace zenith {

// Thread-safe.
class PinnedTrees {
 public:
  PinnedTrees(MountContext* context, RevisionReaper* reaper, dev_t device_number)
      : context_(*context), reaper_(*reaper), device_number_(device_number) {}

  // Answers a LOOKUP in the live `.zenith/revisions`, unless the inode table is full.
  Status LookUpRoot(const Request& request, const Node& parent);
  // Gives the unresolved `node` its revision, or returns the result of the search.
  Status ResolveNode(Node& node, RequestContext& call);

  // Lets jobs mount revision `number` although this worker's sources may not have it yet.
  void ExpectRevision(uint64_t number) { expected_numbers_.Insert(number, {}, /*cost=*/1); }

  // Handles a request for the pinned `node` whose attempt has returned `status`, which is not OK.
  // Returns OK if it has sent a reply.
  Status HandleFailedAttempt(const Request& request, const Node& node, RequestContext& call,
                             const Status& status);

  // Answers a failed LOOKUP in `parent` if it revalidates a directory of a pinned tree, as after a
  // provisional reply. On an error the kernel would detach the job's mounts below that directory.
  bool TryKeepDirectory(const Request& request, const Node& parent);

  // A provisional reply may have shown a directory where the revision has a symlink, and a job may
  // have a site's mount there. Both methods return true if they have sent a reply.
  //
  // For a LOOKUP in `parent` that has found `entry`, which may be null. Keeps such a directory
  // while the site or the sender has that mount: the kernel would detach it, and follow the link.
  bool TryHideSymlink(const Request& request, const Node& parent, const EntryPtr& entry);
  // Fails a request for such a `directory`, whose path has led to `entry`.
  bool TryRefuseHiddenSymlink(const Request& request, const Node& directory, const EntryPtr& entry);

  // True if the sender of `request` reads through a pinned tree, as far as its mounts tell. One
  // that also has the live tree, such as a host with the volumes of its pods, must be a job. Reads
  // /proc.
  bool IsSenderPinned(const Request& request) const;

 private:
  // True if `table` has a mount of the tree of revision `number`, or of any if that is nullopt.
  bool HasMountedTree(const MountTable& table, std::optional<uint64_t> number) const;
  bool MayReplyProvisionally(const Request& request, const Node& node, const RequestContext& call,
                             const Status& status) const;
  // Answers with the directory that the live tree has at the same path, which the kernel may not
  // cache. Returns false if there is none.
  StatusOr<bool> TryReplyProvisionally(const Request& request, const Node& node,
                                       RequestContext& call);

  MountContext& context_;
  RevisionReaper& reaper_;
  const dev_t device_number_;
  LruCache<uint64_t, std::monostate> expected_numbers_{4096};
  // The threads that have had a provisional reply. Their further requests do not wait for one.
  LruCache<uint32_t, std::monostate> provisional_thread_ids_{1024};
};

// True if `request` is a LOOKUP or GETATTR of a thread that is in MountRevisions. Reads /proc.
bool IsPinningRequest(const Request& request);

}  // namespace zenith
