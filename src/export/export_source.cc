#include "export/export_source.h"

#include <atomic>

#include "base/thread_pool.h"
#include "catalog/purge_list.h"
#include "fetch/latest_manifest.h"
#include "publish/repository_browser.h"
#include "replica/synchronizer.h"
#include "worker/revision/proxy_discovery.h"

namespace zenith {

ExportSource::ExportSource(const ExportOptions& options)
    : options_(options), walker_(kDefaultParallelRequestCount) {}

StatusOr<std::unique_ptr<ExportSource>> ExportSource::Open(const ExportOptions& options) {
  std::unique_ptr<ExportSource> source(new ExportSource(options));
  FetcherOptions fetch = options.fetch;
  ZENITH_RETURN_IF_ERROR(ResolveProxies(fetch, options.trusted_root));
  ZENITH_ASSIGN_OR_RETURN(source->fetcher_, CreateReaderFetcher(fetch, &source->source_store_));
  ZENITH_ASSIGN_OR_RETURN(source->manifest_, source->FetchManifest());
  return source;
}

StatusOr<VerifiedManifest> ExportSource::FetchManifest() const {
  return FetchLatestManifest(*fetcher_, options_.trusted_root,
                             {.bypass_cache = true, .timeout = options_.fetch.timeout});
}

TreeReader ExportSource::MakeReader() {
  const auto load_replacement = [this](const ObjectRef& catalog,
                                       const Status& error) -> StatusOr<ListingPtr> {
    ZENITH_ASSIGN_OR_RETURN(const ObjectRef replacement, FindReplacement(catalog));
    return replacement == catalog ? error : reader_.LoadCatalog(replacement);
  };
  return TreeReader(std::bind_front(&ExportSource::LoadObject, this),
                    std::make_shared<CatalogCache>(TreeReader::kDefaultCacheBytes),
                    /*relocator=*/nullptr, /*walk_budget=*/nullptr, load_replacement);
}

StatusOr<ObjectRef> ExportSource::FindReplacement(const ObjectRef& object) const {
  if (!withdrawn_hashes_.contains(object.hash)) return object;
  ZENITH_ASSIGN_OR_RETURN(const RevisionIndex index,
                          RevisionIndex::Open(reader_, manifest_.manifest.revision_index));
  return index.GetReplacedObject(object.hash);
}

Status ExportSource::LoadPurgeList() {
  const Manifest& manifest = manifest_.manifest;
  ZENITH_ASSIGN_OR_RETURN(const std::vector<Hash> hashes, ListPurgedPacks(reader_, manifest));
  if (hashes.empty()) return OkStatus();
  std::vector<TreePath> paths;
  for (const Hash& hash : hashes) paths.push_back({hash.ToHex()});
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr root, reader_.LoadRoot(manifest.purge_list));
  ZENITH_RETURN_IF_ERROR(LoadMetadata(root, paths).status());
  withdrawn_hashes_.insert(hashes.begin(), hashes.end());
  return OkStatus();
}

void ExportSource::SetStore(StoreWriter* store) {
  store_ = store;
  reader_ = MakeReader();  // The store must also get what the old one has cached.
}

StatusOr<std::string> ExportSource::LoadObject(const ObjectRef& object) {
  // A prune must delete the store's copy.
  if (withdrawn_hashes_.contains(object.hash))
    return UnavailableError("a purge has withdrawn object {}", object.hash);
  if (store_ != nullptr) {
    if (std::optional<std::string> bytes = store_->Find(object)) return *std::move(bytes);
  }
  StatusOr<std::string> bytes = fetcher_->GetObject(object);
  // The error of an unreachable replica hides that the others lack the object.
  if (!bytes.ok() && !is_store()) {
    const StatusOr<VerifiedManifest> latest = FetchManifest();
    if (latest.ok() && latest->manifest.revision > manifest_.manifest.revision) {
      return AbortedError("a purge or gc after revision {} may have deleted an object: {}",
                          manifest_.manifest.revision, bytes.status());
    }
  }
  if (!bytes.ok()) return UnavailableError("{}", bytes.status());
  if (store_ != nullptr) ZENITH_RETURN_IF_ERROR(store_->Add(object, *bytes));
  return bytes;
}

bool ExportSource::HasRevision(uint64_t number) const {
  return !is_store() || source_store_->GetIndex()->revisions.contains(number);
}

StatusOr<RevisionRecord> ExportSource::FindRevision(const std::optional<std::string>& name) const {
  const Manifest& manifest = manifest_.manifest;
  uint64_t number =
      is_store() ? source_store_->GetIndex()->revisions.rbegin()->first : manifest.revision;
  if (name) {
    ZENITH_ASSIGN_OR_RETURN(number, ResolveRevisionName(reader_, manifest.revision_index, *name));
  }
  ZENITH_ASSIGN_OR_RETURN(const RevisionIndex index,
                          RevisionIndex::Open(reader_, manifest.revision_index));
  ZENITH_ASSIGN_OR_RETURN(std::optional<RevisionRecord> record, index.FindRevision(number));
  if (record) return *std::move(record);
  return NotFoundError("revision {} does not exist or has expired; the current one is {}", number,
                       manifest.revision);
}

StatusOr<std::vector<TreePath>> ExportSource::ResolvePaths(
    const EntryPtr& root, std::span<const std::string> paths,
    const std::set<std::string>& optional_paths, std::vector<TreePath>* passed_directories) const {
  UsedPaths used;
  const SymlinkMapper expand_target = [&](const std::string& target) -> std::optional<std::string> {
    std::string expanded = options_.variants.ExpandTarget(target);
    if (expanded.starts_with('/')) return std::nullopt;
    return expanded;
  };
  for (const std::string& path : paths)
    ZENITH_RETURN_IF_ERROR(
        ResolveTreePath(reader_, root, path, true, &used, expand_target).status());
  for (const std::string& path : optional_paths) {
    const Status status = ResolveTreePath(reader_, root, path, true, &used, expand_target).status();
    if (!absl::IsNotFound(status)) ZENITH_RETURN_IF_ERROR(status);
  }
  if (passed_directories != nullptr) *passed_directories = std::move(used.passed_directories);
  return SelectOutermostPaths(std::move(used.entries));
}

StatusOr<std::vector<ObjectRef>> ExportSource::LoadMetadata(std::span<const Reference> references) {
  Mutex mutex;
  std::vector<ObjectRef> packs;
  std::atomic<uint64_t> loaded_bytes = 0;
  ZENITH_RETURN_IF_ERROR(
      walker_.Walk(references, [&](const Reference& reference) -> StatusOr<std::vector<Reference>> {
        if (reference.kind == ObjectKind::kPack) {
          const MutexLock lock(mutex);
          packs.push_back(reference.object);
          return std::vector<Reference>();
        }
        ZENITH_ASSIGN_OR_RETURN(const ObjectRef object, FindReplacement(reference.object));
        ZENITH_ASSIGN_OR_RETURN(const std::string bytes, LoadObject(object));
        options_.on_progress("catalogs", loaded_bytes += bytes.size(), 0);
        std::vector<Extent> extents;
        auto children = ListReferences(reference.kind, bytes, &extents);
        AddExtents(extents);
        return children;
      }));
  return packs;
}

StatusOr<std::vector<ObjectRef>> ExportSource::LoadMetadata(const EntryPtr& root,
                                                            std::span<const TreePath> paths) {
  std::vector<Reference> references;
  for (const TreePath& path : paths) {
    ZENITH_ASSIGN_OR_RETURN(const EntryPtr entry, reader_.LookUpPath(root, path));
    std::vector<Extent> extents;
    std::ranges::copy(ListReferences(*Listing::FromEntries({*entry}), &extents),
                      std::back_inserter(references));
    AddExtents(extents);
  }
  return LoadMetadata(references);
}

void ExportSource::AddExtents(std::span<const Extent> extents) {
  std::vector<ExportedRange> ranges(extents.size());
  std::ranges::transform(extents, ranges.begin(), ExportedRange::FromExtent);
  MergeRanges(ranges);
  const MutexLock lock(mutex_);
  ranges_.insert(ranges_.end(), ranges.begin(), ranges.end());
}

std::vector<ExportedRange> ExportSource::ListRanges() {
  const MutexLock lock(mutex_);
  return ranges_;
}

Status ExportSource::LoadPacks(std::span<const ObjectRef> packs) {
  uint64_t total_bytes = 0;
  for (const ObjectRef& pack : packs) total_bytes += pack.size;
  std::atomic<uint64_t> loaded_bytes = 0;
  return RunInParallel(packs.size(), kDefaultParallelRequestCount, [&](size_t index) -> Status {
    ZENITH_RETURN_IF_ERROR(LoadObject(packs[index]).status());
    options_.on_progress("packs", loaded_bytes += packs[index].size, total_bytes);
    return OkStatus();
  });
}

}  // namespace zenith
