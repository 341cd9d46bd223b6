// Gets the traces back from the replicas after the origin has lost its disk.
#pragma once

#include <stop_token>
#include <string>
#include <vector>

#include "replica/trace_store.h"

namespace zenith {

// Gives `store` the newest index that one of `replica_urls` delivers, with its bundles, unless its
// own is newer. Otherwise the replicas would replace theirs by the origin's.
Status RecoverTraces(const std::vector<std::string>& replica_urls, TraceStore& store,
                     const std::stop_token& stop_token);

}  // namespace zenith
