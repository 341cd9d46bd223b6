// A transaction that began before a purge could read the purged files, and may hold copies of them.
#pragma once

#include "publish/review/draft_store.h"
#include "transaction/work_directory.h"

namespace zenith {

// Returns a conflict if `log` has a file that RemovePurgedCopies would remove.
Status CheckNoPurgedCopies(const DraftStore& store, const TransactionBase& base, WorkLog& log);

// Removes from `log`, in memory, each file with the content of one that was purged after revision
// `base`, as the purge would have if the work had been published. Logs what it removes, or that it
// cannot tell. An entry that others have since published at such a path, in `new_root`, stays.
Status RemovePurgedCopies(const DraftStore& store, const TransactionBase& base,
                          const EntryPtr& new_root, WorkLog& log);

}  // namespace zenith
