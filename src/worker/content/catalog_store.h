// Catalogs and extent pages on a worker: decoded ones in memory, the others from the BlockStore.
#pragma once

#include <memory>
#include <set>
#include <string>

#include "catalog/tree_reader.h"
#include "store/export_reader.h"
#include "worker/content/block_store.h"
#include "worker/content/extent_relocator.h"

namespace zenith {

// All its readers share one cache. Thread-safe.
class CatalogStore {
 public:
  // Attempts that follow a wait run on `pool`. With `store`, MakeReader refuses the extents of the
  // files that are outside that export.
  CatalogStore(BlockStore& blocks, std::shared_ptr<CatalogCache> cache, ThreadPool& pool,
               ExtentRelocator* relocator = nullptr, const ExportReader* store = nullptr);

  // Returns the verified bytes of any object, or a pending error.
  StatusOr<SharedBytes> LoadObject(const ObjectRef& object, LoadContext& loads);
  // Blocks.
  StatusOr<std::string> WaitForObject(const ObjectRef& object,
                                      FetchPriority priority = FetchPriority::kDemand);
  // Makes the objects that were just fetched durable. Blocks. A failure is not reported, since it
  // costs only a fetch after a power loss.
  void SyncObjects() { blocks_.SyncWrites().IgnoreError(); }
  // Starts to load `object` into memory.
  void StartLoad(const ObjectRef& object, FetchPriority priority);
  // True if a block or an extent page of `entry` is cached.
  bool HasCachedContent(const Entry& entry) const;
  // True if `pack` is purged, and until its part of the purge list is loaded. Never waits.
  bool MayBePurged(const Hash& pack) const;

  // In an outage, only the purge list of the adopted manifest shows that a redacted catalog is
  // still valid. If this store has used one, loads that list of `manifest`, and fails if no source
  // answers. Otherwise only starts the load. Blocks.
  Status LoadPurgeList(const Manifest& manifest);

  // Returns a reader that returns pending errors and relocated extents. It must not outlive
  // `loads`.
  TreeReader MakeReader(LoadContext& loads);
  // Like MakeReader, but what is not in memory or in the disk cache is kUnavailable.
  TreeReader MakeCacheReader(LoadContext& loads);
  // Runs an operation as RunAsynchronously does. One attempt may start many loads, and the next
  // follows when all have ended.
  void RunOperation(FetchPriority priority,
                    std::function<Status(const TreeReader& reader, LoadContext& loads)> attempt,
                    std::function<void(const Status&)> on_done);

  BlockStore& blocks() { return blocks_; }
  // Waits for the disk and the network.
  const TreeReader& blocking_reader() const { return blocking_reader_; }
  // Waits for what the disk cache holds. Anything else is kUnavailable.
  const TreeReader& local_reader() const { return local_reader_; }
  // Never waits. What is not in memory is kUnavailable.
  const TreeReader& memory_reader() const { return memory_reader_; }
  // Never waits. It starts to load what is not in memory, and returns a pending error.
  const TreeReader& prefetching_reader() const { return prefetching_reader_; }

 private:
  // The TreeReader::Relocator of a store's mount, which must have a relocator.
  Status CheckStoreExtents(const TreeReader& reader, std::span<FileExtent> extents,
                           LoadContext& loads);
  // Returns the redacted copy of `catalog` if it is in memory, and otherwise `error`.
  StatusOr<ListingPtr> FindRelocatedCatalog(const ObjectRef& catalog, const Status& error) const;
  // Returns kNotFound if such a copy exists, so that no lookup requests the original again.
  Status CheckNotRelocated(const ObjectRef& object) const;
  StatusOr<ListingPtr> RelocateCatalog(const ObjectRef& catalog, const Status& error,
                                       LoadContext& loads);

  BlockStore& blocks_;
  const std::shared_ptr<CatalogCache> cache_;
  ThreadPool& pool_;
  ExtentRelocator* const relocator_;
  const ExportReader* const store_;
  Mutex mutex_;
  // The withdrawn catalogs whose copies were used. A purge list has named each.
  std::set<Hash> redacted_catalogs_ ABSL_GUARDED_BY(mutex_);
  const TreeReader blocking_reader_;
  const TreeReader local_reader_;
  const TreeReader memory_reader_;
  const TreeReader prefetching_reader_;
};

}  // namespace zenith
