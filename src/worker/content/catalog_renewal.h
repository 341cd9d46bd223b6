// Keeps cached data reachable from a new revision.
#pragma once

#include "worker/content/catalog_store.h"

namespace zenith {

// Fetches each catalog of the tree `new_root` that replaces a cached one of the tree `old_root`.
// Otherwise a publish of a sibling release would make a cached release unreadable in an outage.
// The nearest to the root come first, up to a few MiB. Blocks for up to 2 s, and then continues in
// the background. A catalog that no source delivers is skipped.
void RenewCachedCatalogs(CatalogStore& catalogs, const ObjectRef& old_root,
                         const ObjectRef& new_root);

}  // namespace zenith
