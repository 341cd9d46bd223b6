#pragma once

#include "catalog/tree_reader.h"
#include "transaction/work_log.h"

namespace zenith {

// Edits the nodes of `log` in memory so that they stem from the tree of `new_root`. The transaction
// wins at each entry that it changed, and every other entry is that of `new_root`.
//
// Fails if an entry that the transaction renamed or linked, whose content is not in the work
// directory, is gone. Unless `force`, it also fails if it would remove entries, or replace the type
// or mode of a directory, that the transaction has never seen. After an error, discard `log`.
Status RebaseLog(WorkLog& log, const TreeReader& reader, const EntryPtr& new_root, bool force);

}  // namespace zenith
