#include "cvmfs/import_plan.h"

#include <algorithm>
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

class TagPlanner {
 public:
  TagPlanner(const RevisionIndex& index, const TreePath& path, ImportPlan& plan)
      : index_(index),
        import_tag_(GetImportTag(path)),
        id_prefix_(GetPublishIdPrefix(path)),
        plan_(plan) {}

  // Revisions from `min_revision` to `max_revision` can still be imported.
  Status PlanTags(const std::map<std::string, SourceTag>& source_tags, uint64_t min_revision,
                  uint64_t max_revision) {
    ZENITH_RETURN_IF_ERROR(LoadRepository());
    for (const auto& [name, tag] : source_tags) {
      const uint64_t revision = tag.source.revision;
      const std::string problem =
          PlanTag(name, tag, revision >= min_revision && revision <= max_revision);
      if (!problem.empty()) {
        plan_.problems.push_back(fmt::format("tag {} of revision {} is not imported, because {}",
                                             Quote(name), revision, problem));
      }
    }
    for (const std::string& name : imported_tags_) {
      if (!source_tags.contains(name))
        plan_.tag_operations.push_back(Operation::MakeRemoveTag(name));
    }
    return OkStatus();
  }

 private:
  Status LoadRepository() {
    ZENITH_ASSIGN_OR_RETURN(const std::vector<RevisionRecord> records, index_.ListRevisions());
    std::set<uint64_t> own_revisions;
    for (const RevisionRecord& record : records) {
      if (!record.publish_id.starts_with(id_prefix_)) continue;
      own_revisions.insert(record.revision);
      if (const auto source = SourceRevision::Parse(record.message)) {
        revisions_by_catalog_.emplace(source->root_catalog, record.revision);
      }
    }
    ZENITH_ASSIGN_OR_RETURN(tags_, index_.ListTags());
    for (const auto& [name, revision] : tags_) {
      ZENITH_ASSIGN_OR_RETURN(const TagHistory history, index_.GetTagHistory(name));
      if (name != import_tag_ && own_revisions.contains(history.changed_by))
        imported_tags_.insert(name);
    }
    return OkStatus();
  }

  // Returns why the tag cannot be imported, or "".
  std::string PlanTag(const std::string& name, const SourceTag& tag, bool is_importable) {
    if (tag.is_on_branch) return "it is on a branch";
    if (!ValidateTagName(name).ok() || name == import_tag_) return "Zenith does not allow its name";
    const auto existing = tags_.find(name);
    const auto imported = revisions_by_catalog_.find(tag.source.root_catalog);
    const bool is_imported = imported != revisions_by_catalog_.end() && !is_importable;
    if (existing != tags_.end()) {
      if (is_imported && existing->second == imported->second) return "";
      if (!imported_tags_.contains(name)) return "another command has set a tag of that name";
      if (is_imported && existing->second > imported->second) return "it would move back";
    }
    if (is_imported) {
      plan_.tag_operations.push_back(Operation::MakeSetTag(name, imported->second, true));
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
  const std::string import_tag_;
  const std::string id_prefix_;
  ImportPlan& plan_;
  std::map<ContentHash, uint64_t> revisions_by_catalog_;
  std::map<std::string, uint64_t> tags_;
  std::set<std::string> imported_tags_;  // Those that an import to this path has set last.
};

}  // namespace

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
  // A lagging mirror's tags are outdated too.
  if (imported && imported->revision > manifest.revision) return plan;
  const uint64_t min_revision = imported ? imported->revision + 1 : 0;
  if (manifest.revision >= min_revision) {
    plan.steps.push_back({{manifest.name, manifest.revision, manifest.root_catalog}});
  }
  if (!has_tags) return plan;
  ZENITH_ASSIGN_OR_RETURN(const auto source_tags, LoadSourceTags(cache, manifest));
  ZENITH_ASSIGN_OR_RETURN(
      const auto index,
      RevisionIndex::Open(store.reader(), store.origin().base_manifest().revision_index));
  ZENITH_RETURN_IF_ERROR(
      TagPlanner(index, path, plan).PlanTags(source_tags, min_revision, manifest.revision));
  return plan;
}

}  // namespace zenith::cvmfs
