#include "origin/purge/purge_builder.h"

#include <algorithm>

#include "base/mutex.h"
#include "format/catalog_codec.h"
#include "origin/file_verifier.h"
#include "origin/purge/pack_rewriter.h"
#include "origin/purge/purge_list_restorer.h"
#include "origin/purge/tree_rewriter.h"
#include "replica/object_walker.h"

namespace zenith {
namespace {

constexpr int kWalkThreadCount = 8;

struct PackRanges {
  BlockRanges purged;
  BlockRanges used;  // By the files that stay.
  BlockUsers users;  // Likewise, but only their extents that can hold a scan window.
};

// Calls `visit` for each stored extent of the files that `is_selected` accepts, in all retained
// revisions. The calls of `visit` do not overlap.
Status VisitExtents(
    const TreeReader& reader, const Manifest& manifest,
    const std::function<bool(const Entry&)>& is_selected,
    const std::function<void(const Entry&, const Extent&, const ObjectRef& pack)>& visit) {
  Mutex mutex;
  const auto visit_extents = [&](const Entry& file, std::span<const Extent> extents) {
    const MutexLock lock(mutex);
    for (const Extent& extent : extents) {
      if (extent.block) visit(file, extent, extent.block->pack);
    }
  };
  const auto visit_catalog = [&](const Reference& catalog) -> StatusOr<std::vector<Reference>> {
    ZENITH_ASSIGN_OR_RETURN(const ListingPtr listing, reader.LoadCatalog(catalog.object));
    for (const Entry* file : ListFiles(*listing)) {
      if (!is_selected(*file)) continue;
      visit_extents(*file, file->extents);
      for (const ExtentPageRef& page : file->extent_pages) {
        ZENITH_ASSIGN_OR_RETURN(const ExtentPagePtr extents, reader.LoadExtentPage(page));
        visit_extents(*file, *extents);
      }
    }
    return ListReferences(*listing);
  };
  return ObjectWalker(kWalkThreadCount)
      .Walk(ListReferences(manifest), visit_catalog,
            [](const Reference& next) { return next.kind != ObjectKind::kCatalog; });
}

// Adds the content hashes of the files that keep a part of the purged bytes to `sharing_hashes`.
StatusOr<PurgedPacks> RewritePacks(const ObjectLoader& loader, const ObjectWriter& writer,
                                   const TreeReader& reader, const Manifest& manifest,
                                   const PurgeRequest& request, const StoredCopies& copies,
                                   std::set<Hash>& sharing_hashes) {
  std::map<ObjectRef, PackRanges> packs;
  // A listed pack may not be deleted yet. No revision uses it, so it would lose its relocations.
  for (const ObjectRef& pack : copies.packs) {
    ZENITH_ASSIGN_OR_RETURN(const bool is_listed, IsPackPurged(reader, manifest, pack.hash));
    if (!is_listed) packs.try_emplace(pack);
  }
  for (const Extent& extent : copies.extents) {
    const ObjectRef pack = extent.block.value_or(BlockRef()).pack;
    ZENITH_ASSIGN_OR_RETURN(const bool is_listed, IsPackPurged(reader, manifest, pack.hash));
    if (!is_listed) AddRange(extent, packs[pack].purged);
  }
  const auto is_purged = [&](const Entry& file) {
    return request.content_hashes.contains(file.content_hash);
  };
  ZENITH_RETURN_IF_ERROR(VisitExtents(
      reader, manifest, is_purged, [&](const Entry&, const Extent& extent, const ObjectRef& pack) {
        AddRange(extent, packs[pack].purged);
      }));
  const auto add_used_range = [&](const Entry& file, const Extent& extent, const ObjectRef& pack) {
    // A corrupt file may have given a scanned pack another size.
    const auto found = packs.lower_bound({pack.hash, 0});
    if (found == packs.end() || found->first.hash != pack.hash) return;
    AddRange(extent, packs[pack].used);
    if (extent.block && extent.length >= kScanWindowBytes &&
        !request.fingerprints.hashes().empty()) {
      packs[pack].users[*extent.block].emplace(extent.block_offset, extent.length,
                                               file.content_hash);
    }
    if (OverlapsRange(extent, packs[pack].purged) &&
        sharing_hashes.size() < kMaxReportedPathCount) {
      sharing_hashes.insert(file.content_hash);
    }
  };
  ZENITH_RETURN_IF_ERROR(VisitExtents(reader, manifest, std::not_fn(is_purged), add_used_range));

  PurgedPacks purged_packs;
  for (const auto& [pack, ranges] : packs) {
    if (ranges.used.empty()) purged_packs.try_emplace(pack.hash);
  }
  for (const auto& [pack, ranges] : packs) {
    if (ranges.used.empty()) continue;
    purged_packs.erase(pack.hash);
    const StatusOr<std::string> bytes = loader(pack);
    if (IsAbsentOrCorrupt(bytes.status())) {
      return Status(bytes.status().code(),
                    fmt::format("pack {} may hold the content, and is damaged: {}. Restore it with "
                                "`zenith check --repair-from`, or remove and expire its files",
                                pack.hash, bytes.status()));
    }
    ZENITH_RETURN_IF_ERROR(bytes.status());
    // No catalog has the extents of a purged file whose revisions have expired.
    ZENITH_ASSIGN_OR_RETURN(auto hashes,
                            FindSharingUsers(*bytes, ranges.users, request.fingerprints));
    if (sharing_hashes.size() < kMaxReportedPathCount) sharing_hashes.merge(hashes);
    ZENITH_ASSIGN_OR_RETURN(auto relocations, RewritePack(*bytes, ranges.used, ranges.purged,
                                                          request.fingerprints, writer));
    if (relocations) purged_packs[pack.hash] = *std::move(relocations);
  }
  return purged_packs;
}

void AddReportedPaths(const std::set<std::string>& catalog_paths, std::set<std::string>& paths) {
  for (const std::string& path : catalog_paths) {
    if (paths.size() < kMaxReportedPathCount) paths.insert(path.substr(1 + kRootEntryName.size()));
  }
}

Status ReportRevisions(const RevisionIndex& index, TreeRewriter& rewriter, PurgeReport& report) {
  ZENITH_ASSIGN_OR_RETURN(const auto records, index.ListRevisions());
  for (const RevisionRecord& record : records) {
    ZENITH_ASSIGN_OR_RETURN(const auto result, rewriter.RewriteCatalog(record.root));
    if (!result.removed_paths.empty()) report.revisions.push_back(record.revision);
    AddReportedPaths(result.removed_paths, report.paths);
    AddReportedPaths(result.sharing_paths, report.sharing_paths);
  }
  ZENITH_ASSIGN_OR_RETURN(const auto tags, index.ListTags());
  for (const auto& [name, revision] : tags) {
    if (std::ranges::binary_search(report.revisions, revision)) report.tags.push_back(name);
  }
  return OkStatus();
}

}  // namespace

StatusOr<PurgeDraft> BuildPurge(const ObjectLoader& loader, ObjectStore& objects,
                                const Manifest& head, const PurgeRequest& request,
                                const StoredCopies& copies) {
  const TreeReader reader(loader);
  Inventory inventory = copies.searched_objects;
  StoredCopies all_copies{.extents = copies.extents};
  ZENITH_ASSIGN_OR_RETURN(all_copies.packs,
                          ScanPacks(objects, inventory, request.fingerprints, {}));
  std::ranges::copy(copies.packs, back_inserter(all_copies.packs));
  // RewritePacks searches a used pack that is absent or corrupt here, once `loader` has repaired
  // it, or else fails. That includes an irreparable pack, which a mirror or proxy may still store.
  const auto add_unsearched_pack = [&](const Entry&, const Extent&, const ObjectRef& pack) {
    if (inventory.insert(GetHashPrefix(pack.hash)).second) all_copies.packs.push_back(pack);
  };
  if (!request.fingerprints.hashes().empty()) {
    ZENITH_RETURN_IF_ERROR(VisitExtents(
        reader, head, [](const Entry&) { return true; }, add_unsearched_pack));
  }
  const ObjectWriter writer = [&](const ObjectRef& object, const std::string& bytes) {
    inventory.insert(GetHashPrefix(object.hash));
    return request.dry_run ? OkStatus() : objects.Put(object.hash, bytes);
  };
  Manifest manifest = head;
  if (!request.dry_run) ZENITH_RETURN_IF_ERROR(RestorePurgeList(loader, writer, manifest));
  PurgeDraft draft;
  // A new pack may have the bytes of one that this or an earlier purge has listed.
  std::vector<Hash> new_packs;
  const ObjectWriter pack_writer = [&](const ObjectRef& pack, std::string bytes) {
    new_packs.push_back(pack.hash);
    return writer(pack, std::move(bytes));
  };
  std::set<Hash> sharing_hashes;
  ZENITH_ASSIGN_OR_RETURN(PurgedPacks packs, RewritePacks(loader, pack_writer, reader, manifest,
                                                          request, all_copies, sharing_hashes));
  draft.report.pack_count = packs.size();
  TreeRewriter rewriter(reader, writer, request.content_hashes, sharing_hashes, packs);
  ZENITH_ASSIGN_OR_RETURN(auto index, RevisionIndex::Open(reader, manifest.revision_index));
  ZENITH_RETURN_IF_ERROR(ReportRevisions(index, rewriter, draft.report));
  if (request.dry_run) return draft;

  draft.manifest = manifest;
  for (ObjectRef* root : {&draft.manifest.root, &draft.manifest.revision_index}) {
    ZENITH_ASSIGN_OR_RETURN(const auto result, rewriter.RewriteCatalog(*root));
    if (!result.shard) return DataLossError("root catalog {} has no directory", root->hash);
    *root = result.shard->catalog;
  }
  draft.unchanged_catalogs = rewriter.ListUnchangedCatalogs();
  ZENITH_ASSIGN_OR_RETURN(index, RevisionIndex::Open(reader, draft.manifest.revision_index));
  ZENITH_RETURN_IF_ERROR(
      index.RetainReplacedObjects(loader, writer, manifest.revision, rewriter.replaced_objects()));
  ZENITH_ASSIGN_OR_RETURN(draft.manifest.revision_index, index.Write(writer));
  std::ranges::sort(new_packs);
  new_packs.erase(std::unique(new_packs.begin(), new_packs.end()), new_packs.end());
  // Commits have waited since the last search, so no revision uses these.
  ZENITH_ASSIGN_OR_RETURN(const auto uploaded_packs,
                          ScanPacks(objects, inventory, request.fingerprints, {}));
  for (const ObjectRef& pack : uploaded_packs) {
    ZENITH_ASSIGN_OR_RETURN(const bool is_listed, IsPackPurged(reader, manifest, pack.hash));
    if (!is_listed) packs.try_emplace(pack.hash);
  }
  draft.report.pack_count = packs.size();
  ZENITH_RETURN_IF_ERROR(
      RecordPurgedContent(reader, writer, request.content_hashes, draft.manifest));
  std::vector<HashPrefix> prefixes(inventory.begin(), inventory.end());
  std::ranges::sort(prefixes);
  ZENITH_RETURN_IF_ERROR(EditPurgeList(reader, writer, packs, new_packs, prefixes, draft.manifest));
  return draft;
}

Status ReconcilePurgeList(const ObjectLoader& loader, const Repository& repository,
                          uint64_t base_revision, RevisionDraft& draft) {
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
    if (next.kind != ObjectKind::kPack) {
      ZENITH_ASSIGN_OR_RETURN(const std::string bytes, load_object(next.object));
      return ListReferences(next.kind, bytes);
    }
    ZENITH_ASSIGN_OR_RETURN(const bool is_purged, IsPackPurged(reader, manifest, next.object.hash));
    if (is_purged) packs.push_back(next.object.hash);
    return std::vector<Reference>();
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
