// Keeps a change from opening an entry to other users unless the publisher asks for that.
#pragma once

#include "catalog/tree_reader.h"

namespace zenith {

// Whether other users can read `entry` and, if it is a directory, traverse it.
bool IsWorldReadable(const Entry& entry);

// As chmod a+rX does.
void MakeWorldReadable(Entry& entry);

// The origin creates the missing ancestors of `path`, which are those with at least `min_depth`
// names, with mode 0755. Fails if one of them is a private directory below `old_root`.
Status CheckCreatedParents(const TreeReader& reader, EntryPtr old_root, const TreePath& path,
                           size_t min_depth);

}  // namespace zenith
