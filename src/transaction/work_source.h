#pragma once

#include <memory>

#include "catalog/tree_reader.h"
#include "publish/source.h"
#include "transaction/work_directory.h"

namespace zenith {

// Returns the directory of the transaction, as its commands left it. An unchanged file or subtree,
// even a renamed one, is one item from the catalogs below `base_root`, so the cost follows the
// changed files and the directories that hold them. `reader` must outlive the source.
StatusOr<std::unique_ptr<Source>> OpenWorkSource(const WorkDirectory& work,
                                                 const TreeReader& reader, EntryPtr base_root);

}  // namespace zenith
