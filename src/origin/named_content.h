// The content that a change set gives a new name, and that must be readable once it is confirmed.
#pragma once

#include <vector>

#include "format/references.h"
#include "origin/revision_builder.h"

namespace zenith {

// Returns references to what `change_set`, whose result is `draft`, publishes, copies or tags. It
// omits the uploads of a dry run, and the rest of the tree for a tag that accompanies an edit. The
// cost follows the depth of the copied paths.
StatusOr<std::vector<Reference>> ListNamedContent(const ObjectLoader& loader,
                                                  const ChangeSet& change_set,
                                                  const RevisionDraft& draft, bool is_dry_run);

}  // namespace zenith
