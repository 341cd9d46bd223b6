#include "cvmfs/import_plan.h"

#include <fnmatch.h>

#include <algorithm>
#include <array>
#include <set>

#include "cvmfs/database.h"

namespace zenith::cvmfs {
namespace {

struct SourceTag {
  SourceRevision source;
  bool is_on_branch = false;
};

// Omits the two tags that CernVM-FS moves with every revision.
StatusOr<std::map<std::string, SourceTag>> LoadSourceTags(ObjectCache& cache,
                                                          const RepositoryManifest& manifest) {
  std::map<std::string, SourceTag> tags;
  if (!manifest.history) return tags;
  ZENITH_ASSIGN_OR_RETURN(const Database database,
                          Database::Open(cache, {*manifest.history, "H"}, 0));
  ZENITH_RETURN_IF_ERROR(database.RunQuery(
      fmt::format("SELECT name, hash, revision, {} FROM tags WHERE name NOT IN ('trunk', "
                  "'trunk-previous')",
                  database.SelectOptionalColumn("tags", "branch")),
      {}, [&](const Row& row) -> Status {
        ZENITH_ASSIGN_OR_RETURN(const ContentHash hash, ContentHash::Parse(row.GetBytes(1)));
        tags[std::string(row.GetBytes(0))] = {
            {manifest.name, static_cast<uint64_t>(row.GetNumber(2)), hash},
            !row.GetBytes(3).empty()};
        return OkStatus();
      }));
  return tags;
}

// CernVM-FS gives each publish without a tag such a name, as in generic-2026-03-01T12:00:00Z.
bool IsAutomaticTag(const std::string& name) {
  constexpr const char* kTimePattern = R"(-????-??-??T??:??:??*Z)";
  return std::ranges::any_of(std::array{"generic", "generic_[0-9]*"}, [&](std::string prefix) {
    return fnmatch(prefix.append(kTimePattern).c_str(), name.c_str(), 0) == 0;
  });
}

class TagPlanner {
 public:
  TagPlanner(const RevisionIndex& index, const TreePath& path, const RepositoryManifest& manifest,
             ImportPlan& plan)
      : index_(index), path_(path), manifest_(manifest), plan_(plan) {}

  // The revisions from `min_revision` on can still be imported.
  Status PlanTags(const std::map<std::string, SourceTag>& source_tags, uint64_t min_revision) {
    ZENITH_RETURN_IF_ERROR(LoadRevisions());
    ZENITH_ASSIGN_OR_RETURN(tags_, index_.ListTags());
    for (const auto& [name, tag] : source_tags) {
      if (IsAutomaticTag(name)) continue;
      const uint64_t revision = tag.source.revision;
      ZENITH_ASSIGN_OR_RETURN(
          const std::string problem,
          PlanTag(name, tag, revision >= min_revision && revision <= manifest_.revision));
      if (!problem.empty()) plan_.AddProblem(name, revision, problem);
    }
    for (const auto& [name, revision] : tags_) {
      if (source_tags.contains(name) || IsReservedTag(name)) continue;
      ZENITH_ASSIGN_OR_RETURN(const std::string publish_id, index_.GetTagPublishId(name));
      if (IsImportPublishId(path_, publish_id))
        plan_.tag_operations.push_back(Operation::MakeRemoveTag(name));
    }
    return OkStatus();
  }

 private:
  Status LoadRevisions() {
    ZENITH_ASSIGN_OR_RETURN(const std::vector<RevisionRecord> records, index_.ListRevisions());
    for (const RevisionRecord& record : records) {
      const std::optional<SourceRevision> source = SourceRevision::Parse(record.message);
      if (source && IsImportPublishId(path_, record.publish_id))
        revisions_by_catalog_[source->root_catalog].insert(record.revision);
    }
    return OkStatus();
  }

  bool IsReservedTag(const std::string& name) const {
    return name == GetImportTag(path_) || name == GetCheckpointTag(path_);
  }

  // Returns why the tag cannot be imported, or "".
  StatusOr<std::string> PlanTag(const std::string& name, const SourceTag& tag, bool is_importable) {
    if (tag.is_on_branch) return "it is on a branch";
    if (!ValidateTagName(name).ok() || IsReservedTag(name)) return "Zenith does not allow its name";
    const auto existing = tags_.find(name);
    const auto imported = revisions_by_catalog_.find(tag.source.root_catalog);
    const bool is_imported = imported != revisions_by_catalog_.end() && !is_importable;
    if (existing != tags_.end()) {
      if (is_imported && imported->second.contains(existing->second)) return "";
      ZENITH_ASSIGN_OR_RETURN(const std::string publish_id, index_.GetTagPublishId(name));
      if (publish_id.empty()) return "no record says who has set that tag; delete it to import it";
      if (!IsImportPublishId(path_, publish_id))
        return "another command has set a tag of that name";
    }
    if (tag.source.revision < manifest_.min_allowed_revision) return "a blacklist revokes it";
    if (is_imported) {
      ZENITH_ASSIGN_OR_RETURN(const TagHistory history, index_.GetTagHistory(name));
      const uint64_t revision = *imported->second.rbegin();
      if (revision < (existing != tags_.end() ? existing->second : history.highest_revision))
        return "it would move back";
      plan_.tag_operations.push_back(Operation::MakeSetTag(name, revision, true));
      return "";
    }
    if (!is_importable) return "a later revision is imported already, and that one is not retained";
    const auto step =
        std::ranges::lower_bound(plan_.steps, tag.source.revision, {},
                                 [](const auto& other) { return other.source.revision; });
    if (step == plan_.steps.end() || step->source.revision != tag.source.revision) {
      plan_.steps.insert(step, {tag.source, {name}});
    } else if (step->source.root_catalog == tag.source.root_catalog) {
      step->tags.push_back(name);
    } else {
      return "that revision has another root catalog";
    }
    return "";
  }

  const RevisionIndex& index_;
  const TreePath& path_;
  const RepositoryManifest& manifest_;
  ImportPlan& plan_;
  // A revision is imported again after a change of its path or of the format.
  std::map<ContentHash, std::set<uint64_t>> revisions_by_catalog_;
  std::map<std::string, uint64_t> tags_;
};

}  // namespace

void ImportPlan::AddProblem(const std::string& tag, uint64_t revision, std::string_view cause) {
  problems.push_back(fmt::format("tag {} of revision {} is not imported, because {}", Quote(tag),
                                 revision, cause));
}

StatusOr<ImportPlan> PlanImport(ObjectCache& cache, const RepositoryManifest& manifest,
                                const DraftStore& store, const ImportBase& base,
                                const TreePath& path, bool has_tags) {
  ImportPlan plan;
  const std::optional<SourceRevision>& imported = base.source;
  if (imported && (imported->repository_name != manifest.name ||
                   (imported->revision == manifest.revision &&
                    imported->root_catalog != manifest.root_catalog))) {
    return FailedPreconditionError(
        "{} holds revision {} of {}, which is not the repository {} at this URL; nothing was "
        "changed; to import that one instead, delete the tag {}",
        Quote(FormatTreePath(path)), imported->revision, Quote(imported->repository_name),
        Quote(manifest.name), GetImportTag(path));
  }
  const uint64_t min_revision = imported ? imported->revision + 1 : 0;
  if (manifest.revision >= min_revision) {
    plan.steps.push_back({{manifest.name, manifest.revision, manifest.root_catalog}});
  } else if (base.is_changed || (base.is_outdated && manifest.revision + 1 == min_revision)) {
    plan.steps.push_back({*imported});
  }
  const ManifestVersion version = {manifest.revision, manifest.unix_seconds};
  // Manifests without a time have no order within a revision.
  const bool is_lagging =
      version < base.manifest_version &&
      (version.unix_seconds != 0 || version.revision < base.manifest_version.revision);
  if (!has_tags || (is_lagging && manifest.revision < min_revision)) return plan;
  plan.has_newer_tags = version > base.manifest_version;
  ZENITH_ASSIGN_OR_RETURN(const auto source_tags, LoadSourceTags(cache, manifest));
  ZENITH_ASSIGN_OR_RETURN(
      const auto index,
      RevisionIndex::Open(store.reader(), store.origin().base_manifest().revision_index));
  ZENITH_RETURN_IF_ERROR(
      TagPlanner(index, path, manifest, plan).PlanTags(source_tags, min_revision));
  if (is_lagging) plan.tag_operations.clear();
  return plan;
}

}  // namespace zenith::cvmfs
