// Decides whether an operation conflicts with the changes that were committed since its base
// revision. A new type, mode, owner or content is a change. A new mtime is one only for a merge,
// and never for a directory, which gets one whenever it gains or loses an entry. A removal may
// depend on the age of its path, so for it any new mtime of that entry is a change, as is an equal
// replacement.
#pragma once

#include <optional>

#include "catalog/directory_history.h"
#include "format/change_set.h"

namespace zenith {

// Returns an entry that differs between `base_root` and `head_root`, and that `operation` writes or
// needs as a parent directory. The cost follows the differences below operation.path.
//
// An overlay writes the entries of `content`, a merge those in which `content` differs from the
// base, and any other operation its whole subtree. `content` is the entry of
// operation.root_catalog. If it is null, an overlay or merge writes nothing. A merge also conflicts
// with the replacement of a directory at or above what it writes, which only `history` can show.
StatusOr<std::optional<TreePath>> FindConflict(const TreeReader& reader, const EntryPtr& base_root,
                                               const EntryPtr& head_root,
                                               const Operation& operation, const EntryPtr& content,
                                               const DirectoryHistory& history);

// For a directory that two changes have created, one as `directory` and the other with `uid` and
// `gid`: true if the owners differ and decide who may read it, or which group new entries get.
bool HaveConflictingOwners(const Entry& directory, uint32_t uid, uint32_t gid);

// True if `status` says that a concurrent change prevented a commit.
bool IsConflict(const Status& status);

}  // namespace zenith
