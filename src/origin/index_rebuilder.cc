#include "origin/index_rebuilder.h"

#include <absl/container/flat_hash_set.h>

#include "base/logging.h"

namespace zenith {
namespace {

IndexEntry MakeCatalogMarker(const ObjectRef& catalog) {
  return {ComputeHash(fmt::format("indexed catalog {}", catalog.hash)), Extent(), catalog};
}

bool IsCatalogIndexed(const ContentIndex& index, const ObjectRef& catalog) {
  return index.HasMarker(MakeCatalogMarker(catalog).hash);
}

// Indexes the files of one catalog, and returns its shards.
StatusOr<std::vector<Shard>> IndexCatalog(const ContentStorage& storage, const ObjectRef& catalog,
                                          const std::stop_token& stop_token) {
  ZENITH_ASSIGN_OR_RETURN(const ListingPtr listing, storage.reader.LoadCatalog(catalog));
  FileVerifier verifier(storage, stop_token);
  for (const Entry* file : ListFiles(*listing)) {
    ZENITH_RETURN_IF_ERROR(verifier.IndexCommittedFile(*file));
  }
  return ListShards(*listing);
}

}  // namespace

void MarkCatalogsIndexed(ContentIndex& index, std::span<const ObjectRef> catalogs) {
  std::vector<IndexEntry> markers;
  for (const ObjectRef& catalog : catalogs) {
    if (!IsCatalogIndexed(index, catalog)) markers.push_back(MakeCatalogMarker(catalog));
  }
  index.AddEntries(markers);
}

uint64_t RebuildIndex(const ContentStorage& storage, const ObjectRef& root_catalog,
                      const std::stop_token& stop_token) {
  struct Frame {
    ObjectRef catalog;
    std::vector<Shard> shards;
    size_t next_shard = 0;
    bool failed = false;  // In this catalog or below it.
  };
  std::vector<Frame> stack;
  absl::flat_hash_set<ObjectRef> failed_catalogs;
  uint64_t catalog_count = 0;
  const auto enter_catalog = [&](const ObjectRef catalog) {
    if (IsCatalogIndexed(storage.index, catalog)) return;
    if (failed_catalogs.contains(catalog)) return stack.push_back({catalog, {}, 0, true});
    ++catalog_count;
    StatusOr<std::vector<Shard>> shards = IndexCatalog(storage, catalog, stop_token);
    if (!shards.ok() && !stop_token.stop_requested()) {
      LogWarning("cannot index catalog {}: {}", catalog.hash, shards.status());
    }
    const bool failed = !shards.ok();
    stack.push_back({catalog, std::move(shards).value_or(std::vector<Shard>()), 0, failed});
  };

  enter_catalog(root_catalog);
  while (!stack.empty() && !stop_token.stop_requested()) {
    if (Frame& top = stack.back(); top.next_shard < top.shards.size()) {
      enter_catalog(top.shards[top.next_shard++].catalog);
      continue;
    }
    const Frame finished = std::move(stack.back());
    stack.pop_back();
    if (!finished.failed) {
      MarkCatalogsIndexed(storage.index, {&finished.catalog, 1});
      // If the index cannot be written, shared subtrees would be walked once per path to them.
      if (!IsCatalogIndexed(storage.index, finished.catalog)) break;
      continue;
    }
    failed_catalogs.insert(finished.catalog);
    if (!stack.empty()) stack.back().failed = true;
  }
  return catalog_count;
}

}  // namespace zenith
