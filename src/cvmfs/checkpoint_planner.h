#pragma once

#include <functional>
#include <set>
#include <vector>

#include "cvmfs/catalog_source.h"
#include "cvmfs/file_checkpoint.h"

namespace zenith::cvmfs {

// Each function makes its argument part of ImportBase::checkpoints.
struct CheckpointWriter {
  std::function<Status(std::vector<NestedCatalog>)> write_catalogs;
  std::function<Status(std::vector<CheckpointFile>)> write_files;
};

// Visits the nested catalogs of `root` that are new since `old_root`, children first, and calls
// `write` whenever they amount to `checkpoint_bytes`. Likewise for the new files of a larger
// catalog. Leaves the last ones to the final commit. A first import starts with smaller
// checkpoints. `stored_names` are those that ImportBase::checkpoints has already.
Status WriteCheckpoints(ObjectCache& cache, const CatalogRef& root,
                        const std::optional<CatalogRef>& old_root,
                        const std::set<std::string>& stored_names, uint64_t checkpoint_bytes,
                        const CheckpointWriter& write);

}  // namespace zenith::cvmfs
