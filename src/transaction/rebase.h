#pragma once

#include <vector>

#include "catalog/tree_reader.h"
#include "publish/review/guard_rules.h"
#include "transaction/work_log.h"

namespace zenith {

struct RebaseOptions {
  // The tree at which the work began, or null if it has expired. A purge may have changed it.
  EntryPtr old_root;
  bool can_resume = true;  // Whether the work can still be edited without a rebase.
  // The paths that options of the transaction remove or replace as a whole.
  std::vector<TreePath> replaced_paths;
  GuardRuleSet allowed_rules;
};

// Edits the nodes of `log` in memory so that they stem from the tree of `new_root`. The transaction
// wins at each entry that it changed, and every other entry is that of `new_root`.
//
// Fails if the source of a hard link has changed, unless kRebaseLinks is allowed and the work
// cannot be resumed.
//
// Fails if an entry that the transaction renamed or linked, whose content is not in the work
// directory, is gone; kRebaseLinks drops it if the work cannot be resumed to correct that. Unless
// kRebaseOverwrite is allowed, it also fails if it would remove entries, or replace the type, mode
// or owner of a directory, that the transaction has never seen, or the mode or owner of an entry
// that `old_root` lacks. After an error, discard `log`.
Status RebaseLog(WorkLog& log, const TreeReader& reader, const EntryPtr& new_root,
                 const RebaseOptions& options);

}  // namespace zenith
