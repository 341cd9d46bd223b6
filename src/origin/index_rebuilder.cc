#include "origin/index_rebuilder.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <future>

#include "base/logging.h"
#include "base/thread_pool.h"
#include "format/references.h"
#include "origin/tuning.h"

namespace zenith {
namespace {

using namespace origin_tuning;

IndexEntry MakeCommittedMarker(const ObjectRef& object) {
  return {ComputeHash(fmt::format("committed object {}", object.hash)), Extent(), object};
}

// Indexes the files of one catalog, and returns its shards.
StatusOr<std::vector<Shard>> IndexCatalog(const ContentStorage& storage, const ObjectRef& catalog,
                                          const std::stop_token& stop_token) {
  ZENITH_ASSIGN_OR_RETURN(const ListingPtr listing, storage.reader.LoadCatalog(catalog));
  ZENITH_ASSIGN_OR_RETURN(
      const std::vector<ObjectRef> packs,
      ListPacks(storage.objects, *listing, [](const ObjectRef&) { return OkStatus(); }));
  MarkCommitted(storage.index, packs);
  FileVerifier verifier(storage, stop_token);
  for (const Entry* file : ListFiles(*listing)) {
    ZENITH_RETURN_IF_ERROR(verifier.IndexCommittedFile(*file));
  }
  return ListShards(*listing);
}

// Runs IndexCatalog ahead of a depth-first walk. Not thread-safe.
class CatalogIndexer {
 public:
  using Result = StatusOr<std::vector<Shard>>;

  CatalogIndexer(const ContentStorage& storage, std::stop_token stop_token)
      : storage_(storage), stop_token_(std::move(stop_token)) {}

  void StartCatalog(const ObjectRef& catalog) {
    if (results_.contains(catalog)) return;
    const auto promise = std::make_shared<std::promise<Result>>();
    results_[catalog] = promise->get_future();
    threads_.Submit([this, catalog, promise] {
      promise->set_value(stop_token_.stop_requested()
                             ? CancelledError("the origin is stopping")
                             : IndexCatalog(storage_, catalog, stop_token_));
    });
  }

  Result TakeResult(const ObjectRef& catalog) {
    StartCatalog(catalog);
    return results_.extract(catalog).mapped().get();
  }

  void DropResult(const ObjectRef& catalog) { results_.erase(catalog); }

 private:
  const ContentStorage& storage_;
  const std::stop_token stop_token_;
  absl::flat_hash_map<ObjectRef, std::future<Result>> results_;
  ThreadPool threads_{"index", std::min(GetCoreCount(), kMaxIndexThreadCount)};
};

}  // namespace

StatusOr<std::vector<ObjectRef>> ListPacks(ObjectStore& objects, const Listing& listing,
                                           absl::FunctionRef<Status(const ObjectRef&)> require) {
  std::vector<ObjectRef> packs;
  std::vector<Reference> references = ListReferences(listing);
  // Start with the last reference, which is uploaded last. Once it is present, the earlier ones
  // usually are too, so a catalog that is being verified waits only once.
  while (!references.empty()) {
    const Reference reference = references.back();
    references.pop_back();
    if (reference.kind == ObjectKind::kCatalog) continue;
    ZENITH_RETURN_IF_ERROR(require(reference.object));
    if (reference.kind == ObjectKind::kPack) {
      packs.push_back(reference.object);
      continue;
    }
    ZENITH_ASSIGN_OR_RETURN(const std::string page, objects.Get(reference.object));
    ZENITH_ASSIGN_OR_RETURN(const std::vector<Reference> page_packs,
                            ListReferences(reference.kind, page));
    references.insert(references.end(), page_packs.begin(), page_packs.end());
  }
  return packs;
}

void MarkCommitted(ContentIndex& index, std::span<const ObjectRef> objects) {
  std::vector<IndexEntry> markers;
  absl::flat_hash_set<ObjectRef> seen;
  for (const ObjectRef& object : objects) {
    if (seen.insert(object).second && !IsMarkedCommitted(index, object)) {
      markers.push_back(MakeCommittedMarker(object));
    }
  }
  index.AddEntries(markers);
}

bool IsMarkedCommitted(const ContentIndex& index, const ObjectRef& object) {
  return index.HasMarker(MakeCommittedMarker(object).hash);
}

uint64_t RebuildIndex(const ContentStorage& storage, const ObjectRef& root_catalog,
                      const std::stop_token& stop_token) {
  struct Frame {
    ObjectRef catalog;
    std::vector<Shard> shards;
    size_t next_shard = 0;
    bool failed = false;            // In this catalog or below it.
    size_t next_started_shard = 0;  // The first that has not been given to `indexer`.
  };
  std::vector<Frame> stack;
  absl::flat_hash_set<ObjectRef> failed_catalogs;
  CatalogIndexer indexer(storage, stop_token);
  uint64_t catalog_count = 0;
  const auto enter_catalog = [&](const ObjectRef catalog) {
    if (IsMarkedCommitted(storage.index, catalog)) return indexer.DropResult(catalog);
    if (failed_catalogs.contains(catalog)) return stack.push_back({catalog, {}, 0, true});
    ++catalog_count;
    StatusOr<std::vector<Shard>> shards = indexer.TakeResult(catalog);
    if (!shards.ok() && !stop_token.stop_requested()) {
      LogWarning("cannot index catalog {}: {}", catalog.hash, shards.status());
    }
    const bool failed = !shards.ok();
    stack.push_back({catalog, std::move(shards).value_or(std::vector<Shard>()), 0, failed});
  };
  const auto start_next_shards = [&](Frame& frame) {
    const size_t end = std::min(frame.shards.size(), frame.next_shard + kIndexLookaheadCount);
    for (; frame.next_started_shard < end; ++frame.next_started_shard) {
      const ObjectRef& catalog = frame.shards[frame.next_started_shard].catalog;
      if (!failed_catalogs.contains(catalog) && !IsMarkedCommitted(storage.index, catalog))
        indexer.StartCatalog(catalog);
    }
  };

  enter_catalog(root_catalog);
  while (!stack.empty() && !stop_token.stop_requested()) {
    if (Frame& top = stack.back(); top.next_shard < top.shards.size()) {
      start_next_shards(top);
      enter_catalog(top.shards[top.next_shard++].catalog);
      continue;
    }
    const Frame finished = std::move(stack.back());
    stack.pop_back();
    if (!finished.failed) {
      MarkCommitted(storage.index, {&finished.catalog, 1});
      // If the index cannot be written, shared subtrees would be walked once per path to them.
      if (!IsMarkedCommitted(storage.index, finished.catalog)) break;
      continue;
    }
    failed_catalogs.insert(finished.catalog);
    if (!stack.empty()) stack.back().failed = true;
  }
  return catalog_count;
}

}  // namespace zenith
