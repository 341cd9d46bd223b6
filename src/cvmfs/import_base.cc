#include "cvmfs/import_base.h"

#include <nlohmann/json.hpp>

#include "base/text.h"
#include "catalog/purge_list.h"
#include "catalog/tree_diff.h"
#include "publish/modes.h"

namespace zenith::cvmfs {
namespace {

std::string GetPathDigest(const TreePath& path) {
  return ComputeHash(FormatTreePath(path)).ToHex().substr(0, 12);
}

std::string GetPublishIdPrefix(const TreePath& path) {
  return fmt::format("cvmfs-{}-", GetPathDigest(path));
}

// Returns zeros for the ids of other commands, and of version 0.5.0.
ManifestVersion ParseManifestVersion(const TreePath& path, std::string_view publish_id) {
  if (!IsImportPublishId(path, publish_id)) return {};
  const auto fields = SplitText(publish_id.substr(GetPublishIdPrefix(path).size()), '-');
  if (fields.size() != 3) return {};
  return {ParseUint64(fields[0]).value_or(0), ParseUint64(fields[1]).value_or(0)};
}

struct TreeDifference {
  bool has_other_mtimes = false;         // Of directories.
  std::optional<TreePath> changed_path;  // The first with any other difference.
};

// Ignores where content is stored, and kCheckpointDirectory with its effect on the top's mtime.
// Either entry may be null.
StatusOr<TreeDifference> CompareTrees(const TreeReader& reader, const Entry* written,
                                      const Entry* current, bool has_checkpoint_directory) {
  TreeDifference difference;
  const auto visit = [&](const TreePath& path, const Entry* before, const Entry* after) {
    if (difference.changed_path || (!path.empty() && path.front() == kCheckpointDirectory))
      return false;
    if (before != nullptr && after != nullptr) {
      Entry compared = *after;
      if (after->is_directory()) compared.mtime = before->mtime;
      difference.has_other_mtimes |=
          compared.mtime != after->mtime && !(path.empty() && has_checkpoint_directory);
      if (HaveSameAttributesAndContent(*before, compared)) return true;
    }
    difference.changed_path = path;
    return false;
  };
  ZENITH_RETURN_IF_ERROR(DiffTrees(reader, written, current, visit));
  return difference;
}

// Returns nullopt unless `tag` names a revision that an import to `path` has made.
StatusOr<std::optional<RevisionRecord>> FindOwnRecord(const RevisionIndex& index,
                                                      const TreePath& path,
                                                      const std::string& tag) {
  ZENITH_ASSIGN_OR_RETURN(const auto revision, index.FindTag(tag));
  if (!revision) return std::nullopt;
  ZENITH_ASSIGN_OR_RETURN(RevisionRecord record, index.GetRevision(*revision));
  if (!IsImportPublishId(path, record.publish_id)) return std::nullopt;
  return record;
}

StatusOr<EntryPtr> LoadEntry(const TreeReader& reader, const RevisionRecord& record,
                             const TreePath& path) {
  ZENITH_ASSIGN_OR_RETURN(EntryPtr root, reader.LoadRoot(record.root));
  return reader.LookUpPath(std::move(root), path);
}

Status LoadCheckpoints(const DraftStore& store, const RevisionIndex& index, const TreePath& path,
                       ImportBase& base) {
  const TreePath directory_path = JoinTreePaths(path, TreePath{kCheckpointDirectory});
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr current, store.LookUpBase(directory_path));
  ZENITH_ASSIGN_OR_RETURN(const auto revision, index.FindTag(GetCheckpointTag(path)));
  base.has_checkpoint_directory = current != nullptr;
  base.has_checkpoint_tag = revision.has_value();
  ZENITH_ASSIGN_OR_RETURN(const auto record, FindOwnRecord(index, path, GetCheckpointTag(path)));
  if (!record ||
      record->message != FormatCheckpointMessage(store.origin().base_manifest().format_version))
    return OkStatus();
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr written,
                          LoadEntry(store.reader(), *record, directory_path));
  ZENITH_ASSIGN_OR_RETURN(const TreeDifference difference,
                          CompareTrees(store.reader(), written.get(), current.get(), false));
  if (!difference.changed_path && !difference.has_other_mtimes) base.checkpoints = current;
  return OkStatus();
}

Status LoadLatestImport(const DraftStore& store, const RevisionIndex& index, const TreePath& path,
                        ImportBase& base) {
  ZENITH_ASSIGN_OR_RETURN(const auto record, FindOwnRecord(index, path, GetImportTag(path)));
  if (record) base.source = SourceRevision::Parse(record->message);
  if (!record || !base.source) return OkStatus();
  base.imported_revision = record->revision;
  // A commit of only tags sets the import's tag again.
  ZENITH_ASSIGN_OR_RETURN(const std::string last_id, index.GetTagPublishId(GetImportTag(path)));
  base.manifest_version = std::max({ManifestVersion{base.source->revision},
                                    ParseManifestVersion(path, record->publish_id),
                                    ParseManifestVersion(path, last_id)});
  base.is_outdated = base.source->format_version < store.origin().base_manifest().format_version;
  ZENITH_ASSIGN_OR_RETURN(base.tree, LoadEntry(store.reader(), *record, path));
  return OkStatus();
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
  return SourceRevision{
      fields["cvmfs"], fields["revision"], *hash,
      fields["format"].is_number_unsigned() ? fields["format"].get<uint64_t>() : 0,
      fields["purged"] == true};
}

std::string SourceRevision::FormatMessage() const {
  nlohmann::ordered_json fields = {{"cvmfs", repository_name},
                                   {"revision", revision},
                                   {"catalog", root_catalog.ToString()},
                                   {"format", format_version}};
  if (has_purged_content) fields["purged"] = true;
  return fields.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

std::string GetImportTag(const TreePath& path) {
  return path.empty() ? "cvmfs-import" : "cvmfs-import-" + GetPathDigest(path);
}

std::string GetCheckpointTag(const TreePath& path) { return GetImportTag(path) + "-checkpoint"; }

std::string FormatCheckpointMessage(uint64_t format_version) {
  return fmt::format(R"({{"checkpoint":true,"format":{}}})", format_version);
}

std::string GeneratePublishId(const TreePath& path, const ManifestVersion& version) {
  return fmt::format("{}{}-{}-{}", GetPublishIdPrefix(path), version.revision, version.unix_seconds,
                     EncodeHex(GenerateRandomBytes(16)));
}

bool IsImportPublishId(const TreePath& path, std::string_view publish_id) {
  return publish_id.starts_with(GetPublishIdPrefix(path));
}

StatusOr<bool> ImportBase::MayLackRestoredFiles(const DraftStore& store,
                                                bool allows_purged_content) const {
  if (!source) return false;
  const TreeReader& reader = store.reader();
  const Manifest& head = store.origin().base_manifest();
  const bool was_complete = source->has_purged_content;
  ZENITH_ASSIGN_OR_RETURN(const std::set<Hash> absent_ids,
                          ListPurgedContentIds(reader, head, was_complete ? imported_revision : 0));
  if (absent_ids.empty() || allows_purged_content) return !absent_ids.empty();
  // The latest import has seen the content of its own revision.
  ZENITH_ASSIGN_OR_RETURN(const auto index, RevisionIndex::Open(reader, head.revision_index));
  ZENITH_ASSIGN_OR_RETURN(const RevisionRecord record, index.GetRevision(imported_revision));
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr old_root, reader.LoadRoot(record.root));
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr root, store.LookUpBase({}));
  bool is_restored = false;
  const auto visit = [&](const TreePath& /*path*/, const Entry* before, const Entry* after) {
    if (after != nullptr && after->is_file() && after->size > 0 &&
        (before == nullptr || before->content_hash != after->content_hash)) {
      is_restored |= absent_ids.contains(ComputePurgedContentId(after->content_hash));
    }
    return after != nullptr && !is_restored;
  };
  ZENITH_RETURN_IF_ERROR(
      DiffTrees(reader, old_root.get(), root.get(), visit, CatalogLoading::kParallel));
  return is_restored;
}

StatusOr<ImportBase> ImportBase::Load(const DraftStore& store, const TreePath& path) {
  const TreeReader& reader = store.reader();
  ZENITH_ASSIGN_OR_RETURN(
      const auto index, RevisionIndex::Open(reader, store.origin().base_manifest().revision_index));
  ImportBase base;
  ZENITH_RETURN_IF_ERROR(LoadLatestImport(store, index, path, base));
  ZENITH_RETURN_IF_ERROR(LoadCheckpoints(store, index, path, base));
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr current, store.LookUpBase(path));
  base.has_path = current != nullptr;
  EntryPtr expected = base.tree;
  // A first import may replace an empty directory that every user can read.
  if (!base.source && IsDirectory(current.get()) && IsWorldReadable(*current)) {
    auto emptied = std::make_shared<Entry>(*current);
    emptied->listing = Listing::FromEntries({});
    expected = std::move(emptied);
  }
  ZENITH_ASSIGN_OR_RETURN(
      const TreeDifference difference,
      CompareTrees(reader, expected.get(), current.get(), base.has_checkpoint_directory));
  if (difference.changed_path) base.changed_path = JoinTreePaths(path, *difference.changed_path);
  base.is_changed = difference.changed_path || difference.has_other_mtimes;
  if (base.source && !base.is_changed) base.tree = current;  // It may have been repacked.
  return base;
}

}  // namespace zenith::cvmfs
