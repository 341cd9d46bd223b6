#include "cvmfs/import_base.h"

#include <nlohmann/json.hpp>

#include "catalog/tree_diff.h"

namespace zenith::cvmfs {
namespace {

std::string GetPathDigest(const TreePath& path) {
  return ComputeHash(FormatTreePath(path)).ToHex().substr(0, 12);
}

// Returns a path below `current` whose content is not that below `imported`. Either may be null.
StatusOr<std::optional<TreePath>> FindChangedPath(const TreeReader& reader, const Entry* imported,
                                                  const Entry* current) {
  if (current != nullptr && !current->is_directory()) return TreePath();
  std::optional<TreePath> changed_path;
  const auto visit = [&](const TreePath& path, const Entry* before,
                         const Entry* after) -> StatusOr<bool> {
    if (path.empty() || changed_path || path.front() == kCheckpointDirectory) return path.empty();
    ZENITH_ASSIGN_OR_RETURN(const auto suffix, FindContentDifference(reader, before, after));
    if (suffix) changed_path = JoinTreePaths(path, *suffix);
    return false;
  };
  ZENITH_RETURN_IF_ERROR(DiffTrees(reader, imported, current, visit));
  return changed_path;
}

}  // namespace

std::optional<SourceRevision> SourceRevision::Parse(const std::string& message) {
  nlohmann::json fields = nlohmann::json::parse(message, nullptr, /*allow_exceptions=*/false);
  if (!fields.is_object() || !fields["cvmfs"].is_string() || !fields["catalog"].is_string() ||
      !fields["revision"].is_number_unsigned()) {
    return std::nullopt;
  }
  const StatusOr<ContentHash> hash = ContentHash::Parse(fields["catalog"].get<std::string>());
  if (!hash.ok()) return std::nullopt;
  return SourceRevision{fields["cvmfs"], fields["revision"], *hash, fields["format"] == 1};
}

std::string SourceRevision::FormatMessage() const {
  nlohmann::ordered_json fields = {
      {"cvmfs", repository_name}, {"revision", revision}, {"catalog", root_catalog.ToString()}};
  if (lacks_metadata) fields["format"] = 1;
  return fields.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

std::string GetImportTag(const TreePath& path) {
  return path.empty() ? "cvmfs-import" : "cvmfs-import-" + GetPathDigest(path);
}

std::string GetPublishIdPrefix(const TreePath& path) {
  return fmt::format("cvmfs-{}-", GetPathDigest(path));
}

StatusOr<ImportBase> ImportBase::Load(const DraftStore& store, const TreePath& path) {
  const TreeReader& reader = store.reader();
  ZENITH_ASSIGN_OR_RETURN(
      const auto index, RevisionIndex::Open(reader, store.origin().base_manifest().revision_index));
  ImportBase base;
  ZENITH_ASSIGN_OR_RETURN(const auto revision, index.FindTag(GetImportTag(path)));
  if (revision) {
    ZENITH_ASSIGN_OR_RETURN(base.record, index.GetRevision(*revision));
    if (base.record.publish_id.starts_with(GetPublishIdPrefix(path))) {
      base.source = SourceRevision::Parse(base.record.message);
    }
  }
  if (base.source) {
    base.needs_metadata = base.source->lacks_metadata &&
                          store.origin().base_manifest().format_version >= kMetadataFormatVersion;
    ZENITH_ASSIGN_OR_RETURN(EntryPtr root, reader.LoadRoot(base.record.root));
    ZENITH_ASSIGN_OR_RETURN(base.tree, reader.LookUpPath(std::move(root), path));
  }
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr current, store.LookUpBase(path));
  ZENITH_ASSIGN_OR_RETURN(base.checkpoints,
                          reader.LookUpPath(current, TreePath{kCheckpointDirectory}));
  ZENITH_ASSIGN_OR_RETURN(const auto suffix,
                          FindChangedPath(reader, base.tree.get(), current.get()));
  if (suffix) {
    base.changed_path = JoinTreePaths(path, *suffix);
  } else if (base.source) {
    base.tree = current;  // It may have been repacked.
  }
  return base;
}

}  // namespace zenith::cvmfs
