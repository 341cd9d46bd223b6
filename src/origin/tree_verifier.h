// Verifies the catalogs of one publish in the background, while its uploads continue.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <condition_variable>
#include <memory>
#include <optional>
#include <span>
#include <stop_token>
#include <vector>

#include "base/clock.h"
#include "base/mutex.h"
#include "base/thread_pool.h"
#include "origin/file_verifier.h"
#include "replica/repository.h"

namespace zenith {

// Objects may arrive in any order: a catalog that references an absent object waits for it. What a
// committed revision already reaches is not verified again. The state here is only a cache, so a
// new instance verifies the objects that a lost one received.
//
// It holds the lease on every object that passes through it. Memory: about 500 bytes per catalog
// and 250 per pack. Thread-safe.
class TreeVerifier {
 public:
  // Files are also verified on `file_threads`, which all publishes share. Every argument must
  // outlive the verifier.
  TreeVerifier(Repository& repository, const ContentStorage& storage, ThreadPool& file_threads);
  // Cancels the verification and waits for its threads. Has uploads of purged packs deleted.
  ~TreeVerifier();

  // Leases `object`, and returns whether it is present and intact.
  StatusOr<bool> LeaseObject(const ObjectRef& object);

  // Like LeaseObject, but returns false unless this publish has uploaded `pack` or a committed
  // revision has reached it. Any other pack may also hold files that were never meant to be served.
  StatusOr<bool> LeaseReusablePack(const ObjectRef& pack);

  // Checks `bytes` against `object`, leases and stores them, and starts what they make verifiable.
  Status StoreObject(const ObjectRef& object, std::string_view bytes, bool is_catalog);

  // Returns true once all that `root_catalogs` reach is present and correct, and false if that is
  // not known by `deadline`. An absent object is kNotFound, an incorrect one kInvalidArgument.
  StatusOr<bool> WaitUntilVerified(std::span<const ObjectRef> root_catalogs,
                                   MonotonicTime deadline);

  // Flushes the objects of a large publish and checks their presence, so that its commit need not
  // read them under the lock. The result is empty for a small one, or if any object is absent or
  // purged.
  CheckedCatalogs CheckLargeTrees();

  // Call once the verified `root_catalogs` are committed: lets other publishes reuse their packs.
  void MarkTreesCommitted(std::span<const ObjectRef> root_catalogs);

  // Ends its threads if they are idle, since the publisher may have died. Does not wait for work.
  void ReleaseIdleThreads();

 private:
  struct CatalogState {
    bool is_running = false;
    Status status;
    // Set if `status` is OK and it is not running.
    Shard summary;              // The only shard that may reference this catalog.
    bool is_committed = false;  // Then `shards` and `packs` are empty.
    std::vector<Shard> shards;
    std::vector<ObjectRef> packs;
  };

  // Ignores a catalog that is running or verified.
  Status ScheduleCatalog(const ObjectRef& catalog) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  StatusOr<std::vector<ObjectRef>> CheckTrees(std::span<const ObjectRef> root_catalogs) const
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Fails if `catalogs`, the result of CheckTrees, nest deeper than any path may.
  Status CheckDepth(std::span<const ObjectRef> catalogs) const
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  void RunCatalogTask(const ObjectRef& catalog);
  // These set `absent_object` if they fail for the lack of one.
  StatusOr<CatalogState> VerifyCatalog(const ObjectRef& catalog,
                                       std::optional<ObjectRef>& absent_object);
  Status RequireObject(const ObjectRef& object, std::optional<ObjectRef>& absent_object);
  Status VerifyFiles(std::span<const Entry* const> files);

  Repository& repository_;
  const ContentStorage storage_;
  ThreadPool& file_threads_;
  std::unique_ptr<ObjectLease> lease_;
  std::stop_source stop_source_;

  Mutex mutex_;
  std::condition_variable became_idle_;
  size_t running_count_ ABSL_GUARDED_BY(mutex_) = 0;
  uint64_t reference_bytes_ ABSL_GUARDED_BY(mutex_) = 0;  // Of the shards and packs in catalogs_.
  absl::flat_hash_set<ObjectRef> present_objects_ ABSL_GUARDED_BY(mutex_);
  absl::flat_hash_set<ObjectRef> reusable_objects_ ABSL_GUARDED_BY(mutex_);
  absl::flat_hash_map<ObjectRef, CatalogState> catalogs_ ABSL_GUARDED_BY(mutex_);
  absl::flat_hash_map<ObjectRef, std::vector<ObjectRef>> waiting_catalogs_
      ABSL_GUARDED_BY(mutex_);  // By absent object.

  // Not shared, so that a small publish never queues behind the catalogs of a large one.
  std::unique_ptr<ThreadPool> catalog_threads_
      ABSL_GUARDED_BY(mutex_);  // Null while it is not needed.
};

}  // namespace zenith
