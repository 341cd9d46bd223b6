#pragma once

#include "format/change_set.h"
#include "format/manifest.h"
#include "publish/review/change_summary.h"

namespace zenith {

// Returns whether `rollback`, whose effect at its path is `target`, does more than undo the last
// change or restore one release: it removes a directory, or undoes changes to disjoint subtrees.
//
// With `is_tag`, the restored revision stands for the release that it published, so undoing even a
// single change elsewhere counts.
StatusOr<bool> UndoesUnrelatedWork(const TreeChange& target, const Manifest& head,
                                   const Operation& rollback, bool is_tag);

}  // namespace zenith
