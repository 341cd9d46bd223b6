#include "export/store_export.h"

#include <future>

#include "base/thread_pool.h"
#include "export/export_source.h"
#include "format/trace.h"
#include "store/export_reader.h"
#include "trace/service/index_page.h"

namespace zenith {
namespace {

constexpr int kMaxBundleRequestCount = 16;

// Unlike StoreWriter::Find, this does not keep `object` from being pruned.
StatusOr<std::string> ReadStoredObject(StoreWriter& store, const ObjectRef& object) {
  ZENITH_ASSIGN_OR_RETURN(std::string bytes, store.ReadRange(object, 0, object.size));
  ZENITH_RETURN_IF_ERROR(VerifyObject(object, bytes));
  return bytes;
}

// A mount of the store must be able to adopt the new manifest after the old one.
Status CheckSuccession(const ExportSource& source, StoreWriter& writer,
                       const ExportOptions& options) {
  const ExportIndex& previous = writer.previous_index();
  const std::string& store = options.output_path;
  if (previous.revisions.empty()) return OkStatus();
  ZENITH_ASSIGN_OR_RETURN(const Manifest old_manifest, DecodeManifest(previous.manifest));
  const Manifest& manifest = source.manifest().manifest;
  if (manifest.repository_name == old_manifest.repository_name &&
      manifest.revision < old_manifest.revision) {
    return FailedPreconditionError(
        "{} has the manifest of revision {}, but the source only that of {}", Quote(store),
        old_manifest.revision, manifest.revision);
  }
  std::vector<Reference> lists = {{ObjectKind::kKeyList, manifest.key_list}};
  while (!lists.empty() && lists.front().object != old_manifest.key_list) {
    ZENITH_ASSIGN_OR_RETURN(const std::string bytes,
                            source.fetcher().GetObject(lists.front().object));
    ZENITH_ASSIGN_OR_RETURN(lists, ListReferences(ObjectKind::kKeyList, bytes));
  }
  if (!lists.empty()) return OkStatus();
  // The origin may have lost an unconfirmed key change that the store has.
  const StatusOr<VerifiedManifest> stored =
      VerifyManifest(previous.manifest, options.trusted_root, nullptr,
                     std::bind_front(ReadStoredObject, std::ref(writer)));
  if (!stored.ok() || manifest.repository_name != old_manifest.repository_name) {
    return FailedPreconditionError("{} is a store of another repository, {}", Quote(store),
                                   Quote(old_manifest.repository_name));
  }
  const StatusOr<VerifiedManifest> next =
      VerifyNextManifest(source.manifest().bytes, options.trusted_root, &*stored,
                         [&](const ObjectRef& list) { return source.fetcher().GetObject(list); });
  if (next.ok() && CompareManifests(*next, *stored) == ManifestOrder::kNewer) return OkStatus();
  return FailedPreconditionError(
      "the mounts of {} cannot adopt revision {} after revision {}, whose key list it lacks: {}; "
      "if the origin has lost that key change, repeat it",
      Quote(store), manifest.revision, old_manifest.revision,
      next.ok() ? "it is not newer" : GetMessage(next.status()));
}

// Loads what a mount needs to adopt the manifest, and to resolve any revision or tag.
Status LoadRevisionIndex(ExportSource& source) {
  const Manifest& manifest = source.manifest().manifest;
  ZENITH_RETURN_IF_ERROR(
      source.LoadMetadata({{{ObjectKind::kKeyList, manifest.key_list}}}).status());
  ZENITH_RETURN_IF_ERROR(source.LoadObject(manifest.root).status());
  ZENITH_ASSIGN_OR_RETURN(const RevisionIndex index,
                          RevisionIndex::Open(source.reader(), manifest.revision_index));
  ZENITH_RETURN_IF_ERROR(index.ListRevisions().status());
  ZENITH_ASSIGN_OR_RETURN(const auto tags, index.ListTags());
  for (const auto& [name, number] : tags)
    ZENITH_RETURN_IF_ERROR(index.GetTagHistory(name).status());
  return OkStatus();
}

// So that a job can list them, and look up absent names in them.
Status LoadAncestorListings(const TreeReader& reader, const EntryPtr& root,
                            std::span<const TreePath> paths) {
  std::set<TreePath> ancestors;
  for (TreePath path : paths) {
    while (!path.empty()) {
      path.pop_back();
      ancestors.insert(path);
    }
  }
  for (const TreePath& path : ancestors) {
    ZENITH_ASSIGN_OR_RETURN(const EntryPtr directory, reader.LookUpPath(root, path));
    ZENITH_RETURN_IF_ERROR(reader.ListDirectory(*directory, 0, [](const Entry&) { return true; }));
  }
  return OkStatus();
}

// Loads the catalogs of the exported paths of the tree `root_catalog`, and returns their packs.
// Appends the paths without symlinks to `resolved_paths`.
StatusOr<std::vector<ObjectRef>> LoadTree(ExportSource& source, const ObjectRef& root_catalog,
                                          const ExportIndex& index,
                                          std::vector<TreePath>& resolved_paths) {
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr root, source.reader().LoadRoot(root_catalog));
  ZENITH_ASSIGN_OR_RETURN(const auto paths, source.ResolvePaths(root, {}, index.paths));
  ZENITH_RETURN_IF_ERROR(LoadAncestorListings(source.reader(), root, paths));
  std::ranges::copy(paths, std::back_inserter(resolved_paths));
  return source.LoadMetadata(root, paths);
}

// Returns the revisions that the store's previous manifest retains, exported or not.
StatusOr<std::vector<RevisionRecord>> ListStoredRevisions(StoreWriter& store) {
  ZENITH_ASSIGN_OR_RETURN(const Manifest manifest, DecodeManifest(store.previous_index().manifest));
  const TreeReader reader(std::bind_front(ReadStoredObject, std::ref(store)));
  ZENITH_ASSIGN_OR_RETURN(const RevisionIndex index,
                          RevisionIndex::Open(reader, manifest.revision_index));
  return index.ListRevisions();
}

// Records and returns the roots that the store's earlier manifests gave the revisions of
// `revision_index`. A mount keeps such a root even if that revision was not exported then.
StatusOr<EarlierRoots> UpdateEarlierRoots(StoreWriter& store, const RevisionIndex& revision_index) {
  ZENITH_ASSIGN_OR_RETURN(EarlierRoots candidates, store.LoadEarlierRoots());
  candidates.insert(store.previous_index().revisions.begin(),
                    store.previous_index().revisions.end());
  // A new store has no manifest, and a corrupt one must remain repairable.
  for (const auto& record : ListStoredRevisions(store).value_or(std::vector<RevisionRecord>()))
    candidates.emplace(record.revision, record.root.hash);
  ZENITH_ASSIGN_OR_RETURN(const auto records, revision_index.ListRevisions());
  EarlierRoots roots;
  for (const RevisionRecord& record : records) {
    candidates.erase({record.revision, record.root.hash});
    roots.insert(candidates.lower_bound({record.revision, Hash()}),
                 candidates.lower_bound({record.revision + 1, Hash()}));
  }
  ZENITH_RETURN_IF_ERROR(store.SaveEarlierRoots(roots));
  return roots;
}

// Loads the catalogs that the revisions of `index` had before purges, and the purge list. With
// that, a mount which shows such a tree finds its content in the packs of the current one.
Status LoadEarlierTrees(ExportSource& source, StoreWriter& store, const ExportIndex& index,
                        ExportResult& result) {
  ZENITH_ASSIGN_OR_RETURN(
      const RevisionIndex revision_index,
      RevisionIndex::Open(source.reader(), source.manifest().manifest.revision_index));
  ZENITH_ASSIGN_OR_RETURN(EarlierRoots roots, UpdateEarlierRoots(store, revision_index));
  std::erase_if(roots, [&](const auto& root) { return !index.revisions.contains(root.first); });
  if (roots.empty()) return OkStatus();
  const auto load_trees = [&]() -> Status {
    ZENITH_RETURN_IF_ERROR(source.LoadPurgeList());
    for (const auto& [number, hash] : roots) {
      const StatusOr<ObjectRef> root = revision_index.GetReplacedObject(hash);
      if (absl::IsFailedPrecondition(root.status())) continue;  // The origin has lost that purge.
      ZENITH_RETURN_IF_ERROR(root.status());
      std::vector<TreePath> paths;
      ZENITH_RETURN_IF_ERROR(LoadTree(source, *root, index, paths).status());
    }
    return OkStatus();
  };
  Status status = load_trees();
  // A source store that was created after the purge never had those trees.
  if (!IsOutsideExportError(status)) return status;
  result.warnings.push_back(
      "the source lacks the catalogs from before a purge, so a mount that has shown its revision "
      "since before that purge may give EIO until it is mounted again");
  return OkStatus();
}

// Returns the index of the releases that overlap `paths`, and loads their bundles.
StatusOr<std::string> LoadTraces(ExportSource& source, const std::vector<TreePath>& paths) {
  const auto promise = std::make_shared<std::promise<StatusOr<HttpClientResponse>>>();
  std::future<StatusOr<HttpClientResponse>> future = promise->get_future();
  source.fetcher().SendRequest(
      {.url = std::string(kTracesUrlPath), .max_response_bytes = kMaxTraceMessageBytes},
      [promise](StatusOr<HttpClientResponse> response) {
        promise->set_value(std::move(response));
      });
  ZENITH_ASSIGN_OR_RETURN(const HttpClientResponse response, future.get());
  ZENITH_ASSIGN_OR_RETURN(const IndexPage page, DecodeIndexPage("", response));
  TraceIndex index;
  for (const auto& [release, entry] : page.releases) {
    const auto overlaps = [release =
                               ParseTreePath(release).value_or(TreePath())](const TreePath& path) {
      return HasPathPrefix(path, release) || HasPathPrefix(release, path);
    };
    if (std::ranges::any_of(paths, overlaps)) index.push_back(entry);
  }
  ZENITH_RETURN_IF_ERROR(RunInParallel(index.size(), kMaxBundleRequestCount, [&](size_t position) {
    return source.LoadObject(index[position].bundle).status();
  }));
  return EncodeTraceIndex(index);
}

uint64_t GetHighestRevision(const ExportIndex& index) {
  return index.revisions.empty() ? 0 : index.revisions.rbegin()->first;
}

// Returns the revisions whose content this export needs, and drops the expired ones from `index`.
StatusOr<std::vector<RevisionRecord>> SelectRevisions(const ExportSource& source,
                                                      const RevisionRecord& requested,
                                                      ExportIndex& index, ExportResult& result) {
  std::vector<RevisionRecord> records = {requested};
  for (const std::string& tag : std::set(index.tags)) {
    const StatusOr<RevisionRecord> record = source.FindRevision(tag);
    if (absl::IsNotFound(record.status())) {
      index.tags.erase(tag);
      result.warnings.push_back(fmt::format("tag {} was removed", Quote(tag)));
      continue;
    }
    ZENITH_ASSIGN_OR_RETURN(records.emplace_back(), record);
  }
  const uint64_t shown_number = GetHighestRevision(index);
  for (const auto& [number, root] : std::map(index.revisions)) {
    const StatusOr<RevisionRecord> record = source.FindRevision(std::to_string(number));
    if (absl::IsNotFound(record.status())) {
      index.revisions.erase(number);
      result.warnings.push_back(
          fmt::format("revision {} has expired, so new jobs can no longer select it", number));
      continue;
    }
    ZENITH_RETURN_IF_ERROR(record.status());
    // A purge gives a revision another root. And mounts show the highest, so it needs new paths.
    if (record->root.hash != root ||
        (number == index.revisions.rbegin()->first && number > requested.revision))
      records.push_back(*record);
  }
  // Mounts never go back, so a later revision replaces an expired highest one.
  if (GetHighestRevision(index) < shown_number &&
      std::ranges::max(records, {}, &RevisionRecord::revision).revision < shown_number) {
    ZENITH_ASSIGN_OR_RETURN(
        const RevisionIndex revision_index,
        RevisionIndex::Open(source.reader(), source.manifest().manifest.revision_index));
    ZENITH_ASSIGN_OR_RETURN(const auto retained, revision_index.ListRevisions());
    const auto next = std::ranges::find_if(retained, [&](const RevisionRecord& record) {
      return record.revision > shown_number && source.HasRevision(record.revision);
    });
    if (next != retained.end()) records.push_back(*next);
  }
  return records;
}

}  // namespace

StatusOr<ExportResult> ExportStore(const ExportOptions& options) {
  ZENITH_ASSIGN_OR_RETURN(const auto source, ExportSource::Open(options));
  // Bad input must create nothing.
  ZENITH_ASSIGN_OR_RETURN(const RevisionRecord requested, source->FindRevision(options.revision));
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr requested_root, source->reader().LoadRoot(requested.root));
  ZENITH_RETURN_IF_ERROR(source->ResolvePaths(requested_root, options.paths).status());
  ZENITH_ASSIGN_OR_RETURN(const auto store, StoreWriter::Open(options.output_path));
  const ExportIndex& previous = store->previous_index();
  ZENITH_RETURN_IF_ERROR(CheckSuccession(*source, *store, options));

  ExportResult result = {.revision = requested.revision};
  ExportIndex index = options.should_prune ? ExportIndex{previous.store_id} : previous;
  index.manifest = source->manifest().bytes;
  index.paths.insert(options.paths.begin(), options.paths.end());
  if (options.revision && !ParseUint64(*options.revision)) index.tags.insert(*options.revision);
  ZENITH_ASSIGN_OR_RETURN(const auto records, SelectRevisions(*source, requested, index, result));
  uint64_t highest_number = GetHighestRevision(index);
  for (const RevisionRecord& record : records)
    highest_number = std::max(highest_number, record.revision);
  if (highest_number < GetHighestRevision(previous)) {
    return FailedPreconditionError(
        "the mounts of {0} show revision {1}, and never go back to {2}, but {1} {3}; export "
        "revision "
        "{1} or later, or give a new --output",
        Quote(options.output_path), GetHighestRevision(previous), highest_number,
        options.should_prune ? "would be pruned" : "has expired");
  }
  source->SetStore(store.get());
  ZENITH_RETURN_IF_ERROR(LoadRevisionIndex(*source));
  std::vector<TreePath> all_paths;
  std::vector<ObjectRef> all_packs;
  for (const RevisionRecord& record : records) {
    ZENITH_ASSIGN_OR_RETURN(const auto packs, LoadTree(*source, record.root, index, all_paths));
    std::ranges::copy(packs, std::back_inserter(all_packs));
    index.revisions[record.revision] = record.root.hash;
  }
  ZENITH_RETURN_IF_ERROR(source->LoadPacks(all_packs));
  ZENITH_RETURN_IF_ERROR(LoadEarlierTrees(*source, *store, index, result));
  std::ranges::copy(source->ListRanges(), std::back_inserter(index.ranges));
  MergeRanges(index.ranges);
  if (const StatusOr<std::string> traces = LoadTraces(*source, all_paths); traces.ok()) {
    index.trace_index = *traces;
  } else if (!absl::IsNotFound(traces.status())) {
    result.warnings.push_back(fmt::format("no new traces are included: {}", traces.status()));
  }

  if (previous.revisions.empty())
    index.store_id = Hash::FromBytes(GenerateRandomBytes(Hash::kSize));
  if (highest_number > requested.revision) {
    result.warnings.push_back(
        fmt::format("the store also has revision {}, which a job gets unless it selects another",
                    highest_number));
  }
  ZENITH_RETURN_IF_ERROR(store->Commit(std::move(index), options.should_prune));
  result.fetched_bytes = source->fetcher().GetStatistics().fetched_bytes;
  return result;
}

}  // namespace zenith
