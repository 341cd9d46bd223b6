// Carries the traces of a package tree over to new packages that lie beside their predecessors.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <span>
#include <string>

#include "trace/predecessor_finder.h"

namespace zenith {

// Maps the path of a package to that of its next version. Both start at their package tree.
using PackageUpgrades = std::map<std::string, std::string, std::less<>>;

// A job that used the newest version of a package will probably use the next one, and a job that
// stayed with an older version will stay. So each new package of `successions` below `tree`
// upgrades only the newest of the other `releases` that differ from it just in versions.
PackageUpgrades FindPackageUpgrades(
    const std::string& tree, std::span<const Succession> successions, const ReleaseMap& releases,
    absl::FunctionRef<uint64_t(std::string_view path)> get_creation_revision);

TraceSet RenamePackages(const PackageUpgrades& upgrades, TraceSet set);

}  // namespace zenith
