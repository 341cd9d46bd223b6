// The rules for creating, moving and removing a tag.
#pragma once

#include "origin/revision_builder.h"

namespace zenith {

// Applies `operation`, a kSetTag or kRemoveTag of `request`, to `index`, which already has the
// record of the new revision. Returns kAborted if the tag has changed after
// `request.start_revision`, and kFailedPrecondition for a backward move without
// `operation.may_move_back`.
Status ApplyTagOperation(RevisionIndex& index, const ObjectLoader& loader,
                         const ObjectWriter& writer, const RepositoryHead& head,
                         const RevisionRequest& request, const Operation& operation);

}  // namespace zenith
