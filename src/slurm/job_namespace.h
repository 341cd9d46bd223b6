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
// The first task that has the job's own revisions (`has_job_pins`) creates the job's namespace. A
// task that needs other revisions gets a copy. A task that finds other Zenith mounts on the node,
// or the namespace unfit, creates another. The working directory stays if the namespace has its
// path, and is otherwise the root.
std::optional<std::string> EnterJobNamespace(uint32_t job_id, Pins pins, bool has_job_pins);

// The namespaces end with their last process.
void ReleaseJobNamespaces(uint32_t job_id);

}  // namespace zenith
