// Decides whether the options of a reload can serve a running mount.
#pragma once

#include "worker/daemon/handover.h"
#include "worker/daemon/mount_server.h"
#include "worker/privilege/credentials.h"

namespace zenith {

// Returns the inputs of a mount with `options`, except the text of its configuration file.
MountInputs DescribeInputs(const ClientOptions& options);

// Fails if `client` or `server` would change the repository, the cache, --no-live-tree or the
// variant symlinks of the mount that `handover` and `state` describe. In a trial, it also fails if
// the store changes, the cache disk hangs, or changed sources or a changed tag do not work; it may
// then drop the privileges of the process to `identity`.
Status CheckReload(ClientOptions client, const MountServerOptions& server, const Identity& identity,
                   const Handover& handover, const SharedState& state);

}  // namespace zenith
