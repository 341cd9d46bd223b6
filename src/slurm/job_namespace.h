// The mount namespace that the tasks of one job share on a node, so that each sees what the others
// mount, as it would without pinning.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "pin/pins.h"

namespace zenith {

// Moves the calling task, which must be root and have one thread, to a namespace that shows `pins`.
// Returns an error message, or nullopt. Several processes may call this at once.
//
// The first task creates the job's namespace. A task that needs other revisions, or finds a
// new bind mount in it, gets a copy. A task that finds other Zenith mounts on the node creates
// another.
std::optional<std::string> EnterJobNamespace(uint32_t job_id, Pins pins);

// The namespaces end with their last process.
void ReleaseJobNamespaces(uint32_t job_id);

}  // namespace zenith
