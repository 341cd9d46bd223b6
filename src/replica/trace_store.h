// The trace index and the bundles of an origin or a replica, on disk and over HTTP.
#pragma once

#include <string>

#include "base/clock.h"
#include "base/file_system.h"
#include "base/recent_map.h"
#include "base/thread_pool.h"
#include "replica/repository.h"
#include "trace/service/index_server.h"

namespace zenith {

std::string EncodeStoredIndex(const VersionedIndex& index);
StatusOr<VersionedIndex> DecodeStoredIndex(std::string_view bytes);

// Bundles are kept apart from the repository's objects, so no collection, check or sync sees them.
// Whatever is absent or corrupt on disk counts as not learned. Thread-safe. The HTTP server must
// stop before this is destroyed.
class TraceStore {
 public:
  TraceStore(Repository& repository, bool is_origin);

  const std::string& directory() const { return directory_; }

  // Answers `request` and returns true if it is a GET of the index or a bundle. Never blocks.
  bool TryHandleRequest(const HttpRequest& request, const HttpResponder& responder);

  std::shared_ptr<const VersionedIndex> GetIndex() const { return index_server_.GetIndex(); }
  // Serves `index`, whose bundles are stored, even if it cannot be written. Calls must not overlap.
  Status SetIndex(VersionedIndex index);
  // The two halves of SetIndex.
  Status WriteIndex(const VersionedIndex& index);
  void ServeIndex(VersionedIndex index) { index_server_.SetIndex(std::move(index)); }

  bool HasBundle(const ObjectRef& bundle) const;
  // Returns those of `index` that are not stored. Requests for them get a plain status 404.
  std::vector<ObjectRef> MarkAbsentBundles(const VersionedIndex& index);
  // Deletes a bundle that is corrupt.
  StatusOr<std::string> ReadBundle(const ObjectRef& bundle);
  StatusOr<TraceBundle> LoadBundle(const ObjectRef& bundle);
  // Durable after the next SetIndex.
  StatusOr<ObjectRef> WriteBundle(std::string_view bytes);

  // Deletes the bundles that the index has not listed for a while, or that take too much space.
  // Must not run between a WriteBundle and its SetIndex.
  void RemoveSupersededBundles();

 private:
  struct StoredBundle {
    uint64_t size = 0;
    MonotonicTime last_listed_time;
  };

  std::string GetBundlePath(const Hash& hash) const;
  Status LoadBundleList();
  void RemoveBundle(const Hash& hash);

  FileSystem& file_system_ = GetRealFileSystem();
  ObjectStore& objects_;
  const std::string directory_;
  TraceIndexServer index_server_;

  mutable Mutex mutex_;
  absl::flat_hash_map<Hash, StoredBundle> bundles_ ABSL_GUARDED_BY(mutex_);
  // A request for one of these must not look like the loss of a repository object.
  RecentSet<Hash> absent_bundles_ ABSL_GUARDED_BY(mutex_){65'536};
  uint64_t temporary_file_count_ ABSL_GUARDED_BY(mutex_) = 0;

  ThreadPool read_pool_{"trace-serve", 4, 4096};
};

}  // namespace zenith
