// Checks the arguments of a change that lie in a Zenith mount of this machine.
#pragma once

#include <string>
#include <vector>

#include "format/path.h"
#include "publish/origin_client.h"

namespace zenith {

// Fails if one of `absolute_paths`, which should start at the root of the repository, is a local
// path in a mount of that repository. The error names the intended path. `operations` may show that
// the command uses the repository's own paths.
Status CheckRepositoryPaths(OriginClient& origin, const std::vector<TreePath>& absolute_paths,
                            std::span<const Operation> operations = {});

// Fails if `source` is a directory in a mount that expands variant symlinks.
Status CheckSourceHasRawSymlinks(const std::string& source);

}  // namespace zenith
