// The order in which a node adopts the manifests of several other nodes.
#pragma once

#include <absl/functional/function_ref.h>

#include "replication/epoch_history.h"
#include "replication/quorum.h"

namespace zenith {

// Returns OK once the node holds the manifest of `status`, which came from `urls[index]`, or a
// newer one. `histories` are those of all responses.
using SyncFunction =
    absl::FunctionRef<Status(const NodeStatus& status, const ReplicaUrls& urls, size_t index,
                             std::span<const EpochHistory> histories)>;

// Sorts the responses of `query` newest first, and calls `sync` for each. Moves each response that
// the node cannot catch up with to the query's errors, so that it does not count towards a quorum.
void SyncNewestFirst(StatusQueryResult& query, SyncFunction sync);

}  // namespace zenith
