#pragma once

#include <vector>

#include "base/clock.h"
#include "base/json.h"

namespace zenith {

// A recovered origin skips revision numbers. Removes those from each "lag" in `statuses`, a result
// of FetchServerStatuses, by the newest server's revision index. A lag stays if that is unreadable,
// or if revisions have expired meanwhile.
void SubtractSkippedRevisions(std::vector<nlohmann::json>& statuses, Duration timeout);

}  // namespace zenith
