// Carries the traces of a package tree over to new packages that lie beside their predecessors.
#pragma once

#include <span>
#include <string>

#include "trace/predecessor_finder.h"

namespace zenith {

// Returns the traces of `set` in which at least kMinTreePackageCount packages have a successor,
// with the successors' paths. The paths of `set` start at `tree`.
TraceSet RenamePackages(const TraceSet& set, const std::string& tree,
                        std::span<const Succession> successions);

}  // namespace zenith
