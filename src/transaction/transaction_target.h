// Relates the local directory that a transaction names to the origin's repository.
#pragma once

#include <string>

#include "base/json.h"
#include "catalog/revision_index.h"
#include "publish/review/draft_store.h"
#include "transaction/work_directory.h"
#include "worker/job/mounted_path.h"

namespace zenith {

// Like LocateInMount, but the last components of `directory` need not exist.
StatusOr<MountedPath> LocateTarget(const std::string& directory);

// Fails unless the mount of `target` shows the origin's repository. `mount_status` must be older
// than the session of `store`.
Status CheckSameRepository(const DraftStore& store, const MountedPath& target,
                           const nlohmann::json& mount_status);

// Fails if the local path `source` is in the directory `target` or above it. Further sources are
// read after the view has ended.
Status CheckSourceIsOutside(const MountedPath& target, const std::string& source);

// Fails if the --exclude `pattern` starts with the mount point of `target`, or with `directory`,
// its path as the user gave it. Such a pattern would match nothing.
Status CheckExcludePattern(const MountedPath& target, const std::string& directory,
                           const std::string& pattern);

// Returns `path` if the session's key may write it, or its first missing ancestor if that inherits
// a group, which the origin would not give it. Otherwise returns the key's outermost prefixes below
// `path` that are directories or absent; if there are none, `path`, which the origin refuses.
StatusOr<std::vector<TreePath>> SelectWritablePaths(const DraftStore& store, const TreePath& path);

// Selects the origin's current revision. If that does not reach the mount within a few seconds, it
// selects the mount's newest one.
StatusOr<TransactionBase> SelectBase(const DraftStore& store, const MountedPath& target,
                                     std::vector<TreePath> writable_paths);

// Returns the revision after the base of `state` that has one of its publish ids, if any. Fails if
// such a revision may have expired, or belongs to another publisher than the session's.
StatusOr<std::optional<RevisionRecord>> FindCommittedRevision(const DraftStore& store,
                                                              const WorkState& state);

// Returns null if `revision` is not retained.
StatusOr<EntryPtr> FindRevisionRoot(const DraftStore& store, uint64_t revision);

// Returns the root directory of `base`. Fails if the origin no longer has that revision.
StatusOr<EntryPtr> LoadBaseRoot(const DraftStore& store, const TransactionBase& base);

// Converts /sw/app to /app for a mount at /sw, unless the repository itself has a /sw.
TreePath RemoveMountPoint(const MountedPath& target, const TreePath& path);

}  // namespace zenith
