#pragma once

#include <memory>

#include "catalog/tree_reader.h"
#include "publish/source.h"
#include "transaction/work_log.h"

namespace zenith {

// Returns the directory `path`, as the commands of `log` left it. An unchanged file or subtree,
// even a renamed one, is one item from the catalogs below `base_root`, so the cost follows the
// changed files and the directories that hold them. `log` and `reader` must outlive the source.
std::unique_ptr<Source> OpenWorkSource(WorkLog& log, TreePath path, const TreeReader& reader,
                                       EntryPtr base_root);

}  // namespace zenith
