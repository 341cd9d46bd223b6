// Writes catalogs to the disk cache that the mount may have only in memory, or not need any more
// because the kernel has their entries.
#pragma once

#include "format/path.h"
#include "worker/content/catalog_store.h"

namespace zenith {

// Returns a blocking reader that queues each object it loads for the disk cache, unless that has
// it. Loads fail once `is_cancelled` returns true.
TreeReader MakeStoringReader(CatalogStore& catalogs, BlockStore& blocks,
                             std::function<bool()> is_cancelled);

// Loads the catalogs from `root` to `path` and, with `is_recursive`, all catalogs and extent pages
// at or below it.
Status LoadCatalogs(const TreeReader& reader, const ObjectRef& root, const TreePath& path,
                    bool is_recursive);

}  // namespace zenith
