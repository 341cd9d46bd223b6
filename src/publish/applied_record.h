// Finds out whether a publish id is applied, without sending a commit.
#pragma once

#include <optional>
#include <vector>

#include "catalog/revision_index.h"
#include "publish/origin_client.h"

namespace zenith {

// Returns the record in the history of `head` in which the publisher of `origin` applied its id.
StatusOr<std::optional<RevisionRecord>> FindAppliedRecord(OriginClient& origin,
                                                          const Manifest& head);

struct AppliedOperations {
  std::vector<TreePath> ListRemovedPaths() const;

  RevisionRecord record;
  std::vector<RecordedOperation> operations;
};

// Returns the earlier commit with the publish id of `origin`, or nullopt if there is none. A
// command that derives its operations from the current revision repeats these instead.
StatusOr<std::optional<AppliedOperations>> FindAppliedOperations(OriginClient& origin);

// Returns a conflict if another publish id has changed `tag` between `revision` and the base
// manifest of `origin`.
Status CheckTagIsUnchanged(OriginClient& origin, const std::string& tag, uint64_t revision);

}  // namespace zenith
