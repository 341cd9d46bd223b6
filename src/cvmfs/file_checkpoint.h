// Checkpoints within one large catalog. They hold its files in their directories, so that the packs
// have the same order as without a checkpoint.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "cvmfs/catalog.h"
#include "cvmfs/purge_filter.h"
#include "format/path.h"
#include "publish/source.h"

namespace zenith::cvmfs {

// The child of kCheckpointDirectory that holds these files.
inline constexpr char kCheckpointFileDirectory[] = "files";

struct CheckpointFile {
  std::string source_path;
  TreePath path;  // Below kCheckpointDirectory.
  uint64_t size = 0;
  std::vector<FilePart> parts;
};

// Returns kCheckpointDirectory itself. It is private, because its entries lack their ancestors.
SourceItem MakeCheckpointTop();

// Returns the name of `file` in a checkpoint. It identifies the content, because the old repository
// may change before an import resumes.
std::string GetCheckpointName(const CatalogEntry& file);
// Returns the directory below kCheckpointDirectory for the files of `directory_path`.
TreePath GetCheckpointPath(const std::string& directory_path);

// Visits the files at and below `directory_path` that `catalog` itself holds, unless they are empty
// or `old_catalog`, which may be null, has them too.
Status VisitNewFiles(const Catalog& catalog, const Catalog* old_catalog,
                     const std::string& directory_path,
                     const std::function<Status(CheckpointFile)>& visit);

// Yields a kCheckpointDirectory with `files`. `cache` must outlive it.
std::unique_ptr<Source> OpenFileSource(ObjectCache& cache, PurgeFilter& filter,
                                       std::vector<CheckpointFile> files);

}  // namespace zenith::cvmfs
