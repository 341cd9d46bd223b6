// What earlier imports have recorded in the Zenith repository. Tags keep all of it from expiring.
// The importer keeps no state of its own.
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
  uint64_t format_version = 0;      // Into which it was imported. Version 0.5.0 recorded none.
  bool has_purged_content = false;  // The import has omitted no file for an earlier purge.
};

// Orders the manifests of a CernVM-FS repository. A change of tags keeps the revision.
struct ManifestVersion {
  friend auto operator<=>(const ManifestVersion&, const ManifestVersion&) = default;

  uint64_t revision = 0;
  uint64_t unix_seconds = 0;
};

// Returns the tag that names the latest import to `path`, and so keeps it from expiring.
std::string GetImportTag(const TreePath& path);
// Likewise for the latest checkpoint, until its import is complete.
std::string GetCheckpointTag(const TreePath& path);
// Returns the message of a checkpoint's revision.
std::string FormatCheckpointMessage(uint64_t format_version);

// Returns a new publish id for a commit of an import to `path` that has seen `version`.
std::string GeneratePublishId(const TreePath& path, const ManifestVersion& version);
bool IsImportPublishId(const TreePath& path, std::string_view publish_id);

struct ImportBase {
  // Reads the base revision of `store`.
  static StatusOr<ImportBase> Load(const DraftStore& store, const TreePath& path);

  // Whether `tree` may lack a purged file that an import would now write, because it
  // `allows_purged_content`, or because a later revision has that content again.
  StatusOr<bool> MayLackRestoredFiles(const DraftStore& store, bool allows_purged_content) const;

  std::optional<SourceRevision> source;  // Of the latest import.
  uint64_t imported_revision = 0;        // The Zenith revision that it has made.
  ManifestVersion manifest_version;      // The newest that an import has applied.
  EntryPtr tree;                         // What that import has written, or null.
  // `tree` may lack something that the format keeps, so only its content can be reused.
  bool is_outdated = false;

  bool has_path = false;
  bool is_changed = false;  // The path differs from `tree`, if only in a directory's mtime.
  std::optional<TreePath> changed_path;  // One whose change an import would undo.

  bool has_checkpoint_tag = false;
  bool has_checkpoint_directory = false;
  EntryPtr checkpoints;  // That directory if it is as an import has written it, or else null.
  // The trees in `checkpoints` may lack purged files, so only their content can be reused.
  bool has_outdated_checkpoints = false;
};

}  // namespace zenith::cvmfs
