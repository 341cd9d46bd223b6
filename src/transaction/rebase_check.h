#pragma once

#include "catalog/tree_reader.h"
#include "transaction/work_directory.h"

namespace zenith {

// An entry that `work` renamed or linked still takes its content from the base revision. Fails,
// naming them, if the tree of `new_root` lacks such entries, which a rebase would lose.
Status CheckRebase(const WorkDirectory& work, const TreeReader& reader, const EntryPtr& new_root);

}  // namespace zenith
