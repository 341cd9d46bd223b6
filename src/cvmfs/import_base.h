// What the Zenith repository holds of earlier imports. The importer keeps no state of its own.
#pragma once

#include <optional>
#include <string>

#include "catalog/revision_index.h"
#include "cvmfs/content_hash.h"
#include "publish/review/draft_store.h"

namespace zenith::cvmfs {

// During a long import, this directory at the top of its path holds the finished nested catalogs'
// trees, named by their hashes, and kCheckpointFileDirectory.
inline constexpr char kCheckpointDirectory[] = ".cvmfs-import";

// A revision of a CernVM-FS repository. As JSON, it is the message of the revision that imports it.
struct SourceRevision {
  static std::optional<SourceRevision> Parse(const std::string& message);
  std::string FormatMessage() const;

  std::string repository_name;
  uint64_t revision = 0;
  ContentHash root_catalog;
  bool lacks_metadata = false;  // It was imported into format version 1.
};

// Returns the tag that names the latest import to `path`, and so keeps it from expiring.
std::string GetImportTag(const TreePath& path);
// Returns the start of the publish ids of all commits of the imports to `path`.
std::string GetPublishIdPrefix(const TreePath& path);

struct ImportBase {
  // Reads the base revision of `store`.
  static StatusOr<ImportBase> Load(const DraftStore& store, const TreePath& path);

  std::optional<SourceRevision> source;  // Of the latest import.
  RevisionRecord record;                 // Likewise.
  EntryPtr tree;                         // Has the content of `source`, or is null.
  EntryPtr checkpoints;                  // kCheckpointDirectory, or null.
  bool needs_metadata = false;  // The format now holds links and attributes, which `tree` lacks.
  std::optional<TreePath> changed_path;  // One that another command has changed since.
};

}  // namespace zenith::cvmfs
