// Finds and reads the immutable files and symbolic links behind inodes. Thread-safe.
#pragma once

#include <absl/functional/function_ref.h>

#include "worker/vfs/mount_context.h"

namespace zenith {

struct FileRange {
  uint64_t offset = 0;
  uint64_t length = 0;
};

// Calls `use` with the entry of the file `node` and the revision that holds it, until a call
// succeeds. All revisions that hold the same file share its inode, and a request does not name the
// caller's revision. So `use` gets, in this order: a revision in which `range` is cached, the
// revision of the last lookup, and the other revisions. During an outage, the first may be any of
// Client::ListLoggedRevisions.
Status UseFileEntry(MountContext& context, const Node& node, RequestContext& call,
                    absl::FunctionRef<Status(const EntryPtr& file, const Revision& revision)> use,
                    FileRange range = {});

// Answers READ. Sends the reply unless it returns an error.
Status ReadFileContent(MountContext& context, const Request& request, const Node& node,
                       RequestContext& call);

}  // namespace zenith
