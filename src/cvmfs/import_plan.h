// Decides which revisions and tags of a CernVM-FS repository an import commits.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "cvmfs/import_base.h"
#include "cvmfs/object_cache.h"

namespace zenith::cvmfs {

struct ImportStep {
  SourceRevision source;
  std::vector<std::string> tags;
};

struct ImportPlan {
  void AddProblem(const std::string& tag, uint64_t revision, std::string_view cause);

  std::vector<ImportStep> steps;          // Oldest first.
  std::vector<Operation> tag_operations;  // For the revisions that are imported already.
  std::vector<std::string> problems;      // One sentence for each tag that cannot be imported.
  // Whether the manifest is newer than the recorded one, whose tags it may have changed back.
  bool has_newer_tags = false;
};

// Plans the import of `manifest` to `path`. With `has_tags`, also that of the tagged revisions
// since the latest import, and the removal of imported tags that CernVM-FS no longer has. A
// manifest that is older than a recorded one moves or removes no tag.
StatusOr<ImportPlan> PlanImport(ObjectCache& cache, const RepositoryManifest& manifest,
                                const DraftStore& store, const ImportBase& base,
                                const TreePath& path, bool has_tags);

}  // namespace zenith::cvmfs
