// What `zenith sites` and `zenith usage` share.
#pragma once

#include "cli/browse_options.h"
#include "grid/reports.h"

namespace zenith {

// Asks the servers of `options` in turn, each of which passes the request to the origin.
StatusOr<GridState> FetchGridState(const BrowseOptions& options, bool includes_usage);

// Prints the warning of GridState::may_lack_sites, or one that no site reports.
void WarnAboutAbsentSites(const GridState& state);

}  // namespace zenith
