#pragma once

#include "format/path.h"
#include "publish/arrival_monitor.h"

namespace zenith {

// Implements `zenith status --wait`. It prints each server's state, and how much each Zenith proxy
// has prefetched of the releases at, above or below `path`. The error names the servers that lag.
Status WaitAndPrintArrival(const ArrivalOptions& options, const TreePath& path, bool as_json);

}  // namespace zenith
