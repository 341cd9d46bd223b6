// Relates the local directory that a transaction names to the origin's repository.
#pragma once

#include <string>

#include "publish/review/draft_store.h"
#include "transaction/work_directory.h"
#include "worker/job/mounted_path.h"

namespace zenith {

// Like LocateInMount, but the last components of `directory` need not exist.
StatusOr<MountedPath> LocateTarget(const std::string& directory);

// Fails unless the mount of `target` trusts a current or former root key of the origin's
// repository.
Status CheckSameRepository(OriginClient& origin, const MountedPath& target);

// Selects the origin's current revision. If that does not reach the mount within a few seconds, it
// selects the mount's newest one.
StatusOr<TransactionBase> SelectBase(const DraftStore& store, const MountedPath& target);

// Returns the root directory of `base`. Fails if the origin no longer has that revision.
StatusOr<EntryPtr> LoadBaseRoot(const DraftStore& store, const TransactionBase& base);

// Converts /sw/app to /app for a mount at /sw, unless the repository itself has a /sw.
TreePath RemoveMountPoint(const MountedPath& target, const TreePath& path);

Status CheckTagsAreNew(const DraftStore& store, const std::vector<std::string>& tags);

}  // namespace zenith
