#pragma once

#include <functional>
#include <set>
#include <vector>

#include "cvmfs/catalog_source.h"

namespace zenith::cvmfs {

// Makes its argument part of ImportBase::checkpoints.
using CheckpointWriter = std::function<Status(std::vector<NestedCatalog>)>;

// Visits the nested catalogs of `root` that are new since `old_root`, children first, and calls
// `write` whenever they amount to `checkpoint_bytes`. Leaves the last ones to the final commit.
// `stored_names` are those that ImportBase::checkpoints has already.
Status WriteCheckpoints(ObjectCache& cache, const CatalogRef& root,
                        const std::optional<CatalogRef>& old_root,
                        const std::set<std::string>& stored_names, uint64_t checkpoint_bytes,
                        const CheckpointWriter& write);

}  // namespace zenith::cvmfs
