#include "origin/purge/purge_builder.h"

#include <algorithm>

#include "format/catalog_codec.h"
#include "origin/purge/purge_list_restorer.h"
#include "replica/object_walker.h"

namespace zenith {
namespace {

std::string GetReportedPath(const std::string& catalog_path) {
  return catalog_path.substr(1 + kRootEntryName.size());
}

Status ReportRevisions(const RevisionIndex& index, TreeRewriter& rewriter,
                       SharingPaths& sharing_paths, PurgeReport& report) {
  ZENITH_ASSIGN_OR_RETURN(const auto records, index.ListRevisions());
  for (const RevisionRecord& record : records) {
    ZENITH_ASSIGN_OR_RETURN(const auto result, rewriter.RewriteCatalog(record.root));
    if (result.has_removed_file) report.revisions.push_back(record.revision);
    ZENITH_RETURN_IF_ERROR(rewriter.CollectPaths(record.root, sharing_paths));
  }
  for (const std::string& path : rewriter.removed_paths())
    report.paths.insert(GetReportedPath(path));
  for (const auto& [path, byte_count] : sharing_paths.shared_bytes())
    report.sharing_paths.insert(GetReportedPath(path));
  report.has_more_sharing_paths = sharing_paths.is_truncated();
  ZENITH_ASSIGN_OR_RETURN(const auto tags, index.ListTags());
  for (const auto& [name, revision] : tags) {
    if (std::ranges::binary_search(report.revisions, revision)) report.tags.push_back(name);
  }
  return OkStatus();
}

}  // namespace

PurgeBuilder::PurgeBuilder(ObjectLoader loader, ObjectWriter writer, ObjectStore& objects,
                           const PurgeRequest& request, StoredCopies copies)
    : loader_(std::move(loader)),
      writer_(std::bind_front(&PackPurger::WriteObject, &packs_)),
      request_(request),
      reader_(loader_),
      objects_(objects),
      packs_(loader_, reader_, objects, std::move(writer), request, std::move(copies)),
      redactor_(objects, writer_, request.content_hashes) {}

StatusOr<PurgeReport> PurgeBuilder::Prepare(const Manifest& head,
                                            const std::stop_token& stop_token) {
  ZENITH_RETURN_IF_ERROR(packs_.ScanNewObjects(stop_token));
  ZENITH_ASSIGN_OR_RETURN(const PurgeDraft draft, RewriteRevisions(head));
  if (!request_.dry_run && head.format_version >= 2) {
    ZENITH_ASSIGN_OR_RETURN(std::vector<Hash> hashes, objects_.ListAllObjects());
    ZENITH_RETURN_IF_ERROR(redactor_.RedactCatalogs(std::move(hashes), stop_token));
  }
  return draft.report;
}

StatusOr<PurgeDraft> PurgeBuilder::RewriteRevisions(const Manifest& head) {
  PurgeDraft draft{.manifest = head};
  if (!request_.dry_run) ZENITH_RETURN_IF_ERROR(RestorePurgeList(loader_, writer_, draft.manifest));
  ZENITH_ASSIGN_OR_RETURN(const bool are_trees_outdated, packs_.AddManifest(draft.manifest));
  if (trees_ == nullptr || are_trees_outdated) {
    trees_ = std::make_unique<TreeRewriter>(reader_, writer_, request_.content_hashes,
                                            packs_.shared_bytes());
  }
  const PurgedPacks purged_packs = packs_.ListPurgedPacks();
  trees_->SetRelocations(purged_packs);
  draft.report.pack_count = purged_packs.size();
  ZENITH_ASSIGN_OR_RETURN(const auto index,
                          RevisionIndex::Open(reader_, draft.manifest.revision_index));
  ZENITH_RETURN_IF_ERROR(ReportRevisions(index, *trees_, sharing_paths_, draft.report));
  if (request_.dry_run) return draft;
  for (ObjectRef* root : {&draft.manifest.root, &draft.manifest.revision_index}) {
    ZENITH_ASSIGN_OR_RETURN(const auto result, trees_->RewriteCatalog(*root));
    if (!result.shard) return DataLossError("root catalog {} has no directory", root->hash);
    *root = result.shard->catalog;
  }
  return draft;
}

StatusOr<PurgeDraft> PurgeBuilder::Finish(const Manifest& head) {
  ZENITH_ASSIGN_OR_RETURN(PurgeDraft draft, RewriteRevisions(head));
  draft.unchanged_catalogs = trees_->ListUnchangedCatalogs();
  ZENITH_ASSIGN_OR_RETURN(auto index, RevisionIndex::Open(reader_, draft.manifest.revision_index));
  ZENITH_RETURN_IF_ERROR(
      index.RetainReplacedObjects(loader_, writer_, head.revision, trees_->replaced_objects()));
  std::vector<Hash> replaced_hashes;
  for (const ObjectRef& object : trees_->replaced_objects()) replaced_hashes.push_back(object.hash);
  ZENITH_RETURN_IF_ERROR(redactor_.RedactCatalogs(std::move(replaced_hashes), {}));
  // Jobs on expired revisions load catalogs that no retained revision has.
  ZENITH_RETURN_IF_ERROR(
      index.RetainReplacedObjects(loader_, writer_, head.revision, redactor_.original_catalogs()));
  ZENITH_RETURN_IF_ERROR(
      index.SubstituteReplacedObjects(loader_, writer_, redactor_.redacted_catalogs()));
  PurgedPacks purged_objects = packs_.ListPurgedPacks();
  for (const auto& [hash, redacted] : redactor_.redacted_catalogs()) purged_objects[hash];
  ZENITH_ASSIGN_OR_RETURN(draft.manifest.revision_index, index.Write(writer_));
  ZENITH_RETURN_IF_ERROR(
      RecordPurgedContent(reader_, writer_, request_.content_hashes, draft.manifest));
  std::vector<HashPrefix> prefixes(packs_.inventory().begin(), packs_.inventory().end());
  std::ranges::sort(prefixes);
  // A new pack may have the bytes of one that this or an earlier purge has listed.
  ZENITH_RETURN_IF_ERROR(EditPurgeList(reader_, writer_, purged_objects, packs_.ListNewPacks(),
                                       prefixes, draft.manifest));
  return draft;
}

Status ReconcilePurgeList(const ObjectLoader& loader, const Repository& repository,
                          const CheckedCatalogs& checked_catalogs, uint64_t base_revision,
                          RevisionDraft& draft) {
  Manifest& manifest = draft.manifest;
  const auto load_object = [&](const ObjectRef& object) -> StatusOr<std::string> {
    const auto found = draft.new_objects.find(object);
    return found == draft.new_objects.end() ? loader(object) : found->second;
  };
  const auto keep_object = [&](const ObjectRef& object, std::string bytes) {
    draft.new_objects.try_emplace(object, std::move(bytes));
    return OkStatus();
  };
  if (manifest.purge_revision == 0) return RestorePurgeList(load_object, keep_object, manifest);
  const TreeReader reader(load_object);
  std::vector<Hash> packs;
  const auto visit = [&](const Reference& next) -> StatusOr<std::vector<Reference>> {
    if (const auto* shards = checked_catalogs.FindShards(next, manifest)) return *shards;
    // The list also has the catalogs with a purged file's attributes.
    ZENITH_ASSIGN_OR_RETURN(const bool is_purged, IsPackPurged(reader, manifest, next.object.hash));
    if (is_purged) packs.push_back(next.object.hash);
    if (next.kind == ObjectKind::kPack) return std::vector<Reference>();
    ZENITH_ASSIGN_OR_RETURN(const std::string bytes, load_object(next.object));
    return ListReferences(next.kind, bytes);
  };
  ZENITH_RETURN_IF_ERROR(
      ObjectWalker(/*max_threads=*/1)
          .Walk({{{ObjectKind::kCatalog, manifest.root}}}, visit, [&](const Reference& next) {
            return next.kind != ObjectKind::kPack && repository.IsComplete(next.object);
          }));
  if (packs.empty()) return OkStatus();
  if (base_revision < manifest.purge_revision) {
    return AbortedError(
        "conflict: this change began at revision {} and uses pack {}, which was purged up to "
        "revision {}; nothing was committed",
        base_revision, packs.front(), manifest.purge_revision);
  }
  manifest.purge_revision = manifest.revision;
  return EditPurgeList(reader, keep_object, {}, packs, {}, manifest);
}

}  // namespace zenith
