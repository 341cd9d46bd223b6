// Finds and reads the immutable files and symbolic links behind inodes. Thread-safe.
#pragma once

#include <absl/functional/function_ref.h>

#include "worker/vfs/mount_context.h"

namespace zenith {

// Returns an error unless the cache holds all that a request needs of `file`. `cache_reader` does
// not fetch.
using CacheCheck = absl::FunctionRef<Status(const Entry& file, const TreeReader& cache_reader)>;

inline Status AcceptAnyFile(const Entry& /*file*/, const TreeReader& /*cache_reader*/) {
  return OkStatus();
}

// Identifies the user and the process of `caller`, or only the user if /proc does not show it.
uint64_t GetWarmerKey(const fuse_in_header& caller);

// Returns kNotFound unless `revision` holds the file `node`.
StatusOr<EntryPtr> FindFileEntry(const MountContext& context, const Node& node,
                                 const Revision& revision, const TreeReader& reader);

// Calls `use` with the entry of the file `node` and the revision that holds it, until a call
// succeeds. All revisions that hold the same file share its inode, and a request does not name the
// caller's revision. So `use` gets, in this order: a revision that passes `check_cache`, the
// revision of the last lookup, and the other revisions. During an outage, the first may be any of
// Client::ListLoggedRevisions.
Status UseFileEntry(MountContext& context, const Node& node, RequestContext& call,
                    absl::FunctionRef<Status(const EntryPtr& file, const Revision& revision)> use,
                    CacheCheck check_cache = AcceptAnyFile);

// These answer LSEEK and READ. They send the reply unless they return an error.
Status SeekInFile(MountContext& context, const Request& request, const Node& node,
                  RequestContext& call);
Status ReadFileContent(MountContext& context, const Request& request, const Node& node,
                       RequestContext& call);

}  // namespace zenith
