// Finds and reads the immutable files and symbolic links behind inodes. Thread-safe.
#pragma once

#include <absl/functional/function_ref.h>

#include "worker/vfs/mount_context.h"

namespace zenith {

// Calls `use` with the entry of the file `node` and the revision that holds it. An inode is shared
// by all revisions that hold the same file, so if the revision that `node` is read from has been
// garbage-collected, `node` moves to another one that is in use and `use` is called again.
Status UseFileEntry(MountContext& context, const Node& node, RequestContext& call,
                    absl::FunctionRef<Status(const EntryPtr& file, const Revision& revision)> use);

// Answers READ. Sends the reply unless it returns an error.
Status ReadFileContent(MountContext& context, const Request& request, const Node& node,
                       RequestContext& call);

}  // namespace zenith
