#pragma once

#include <vector>

#include "catalog/revision_index.h"
#include "replica/collect_messages.h"
#include "replica/object_walker.h"

namespace zenith {

// Returns the usage of each tagged revision of `index`, oldest first. `read_references` is called
// once per object, on up to `max_threads` threads. Besides an ObjectWalker's memory, it holds the
// references of the objects that only tags reach.
StatusOr<std::vector<TagUsage>> MeasureTagUsage(const RevisionIndex& index,
                                                const ObjectRef& current_root,
                                                const ObjectWalker::Visitor& read_references,
                                                int max_threads);

}  // namespace zenith
