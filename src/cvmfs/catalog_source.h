// The trees of CernVM-FS catalogs, as sources of a publish.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "cvmfs/catalog.h"
#include "cvmfs/import_base.h"
#include "cvmfs/purge_filter.h"
#include "publish/source.h"

namespace zenith::cvmfs {

struct NestedCatalog {
  std::string path;
  CatalogRef ref;
};

// The references must outlive the source.
struct SourceContext {
  ObjectCache& cache;
  const TreeReader& reader;
  ImportBase base;
  // Receives each entry with a CatalogEntry::defect, in each walk. If it succeeds, that is omitted.
  std::function<Status(const std::string& path, const std::string& defect)> handle_defect;
  // A file that it knows, or that a purge has removed from the previous import, is omitted, and its
  // path reported. Reading any other purged file fails.
  PurgeFilter& purge_filter;
  std::function<void(const std::string& path)> report_purged_file;
};

// Yields the tree of `root`. It takes from context.base the checkpoints, and the nested catalogs
// and files that have not changed, so its cost follows the changed catalogs.
std::unique_ptr<Source> OpenRevisionSource(SourceContext context, const CatalogRef& root);

// Yields a kCheckpointDirectory with the trees of `catalogs`.
std::unique_ptr<Source> OpenCheckpointSource(SourceContext context,
                                             std::vector<NestedCatalog> catalogs);

// Like Catalog::Open, but returns null if garbage collection has deleted it.
StatusOr<std::shared_ptr<const Catalog>> OpenOldCatalog(ObjectCache& cache, const CatalogRef& ref);

}  // namespace zenith::cvmfs
