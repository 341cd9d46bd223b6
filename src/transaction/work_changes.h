#pragma once

#include <vector>

#include "publish/publisher.h"
#include "transaction/work_directory.h"

namespace zenith {

// Returns the changes that publish `log`, at least one: a merge for each changed path of
// base.writable_paths, with the directories that the transaction has replaced or reinstalled.
// Fails if a file is incomplete or, with `keeps_modes`, may have lost the group that could read it.
// `base` and `log` must outlive the result.
StatusOr<std::vector<PathChange>> ListWorkChanges(const TransactionBase& base, WorkLog& log,
                                                  bool keeps_modes);

// Fails if `change`, from an option, would miss an entry that the commands of `log` have moved or,
// unless that is allowed, would discard what they have written.
Status CheckOverlapWithWork(WorkLog& log, const PathChange& change,
                            const GuardRuleSet& allowed_rules);

// Returns the base paths of the directories that the view has under another name or parent.
std::set<TreePath> ListRenamedDirectories(WorkLog& log);

}  // namespace zenith
