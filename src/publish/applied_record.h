// Finds out whether a publish id is applied, without sending a commit.
#pragma once

#include <optional>

#include "catalog/revision_index.h"
#include "publish/origin_client.h"

namespace zenith {

// Returns the record in the history of `head` in which the publisher of `origin` applied its id.
StatusOr<std::optional<RevisionRecord>> FindAppliedRecord(OriginClient& origin,
                                                          const Manifest& head);

}  // namespace zenith
