// Finds and loads the traces of releases: learned ones, and profiles that were published.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <memory>
#include <string>

#include "base/lru_cache.h"
#include "worker/content/memory_budget.h"
#include "worker/prefetch/prefetch_context.h"
#include "worker/prefetch/trace/release_traces.h"

namespace zenith {

// The bundles of learned traces, by the path of their release.
using BundleMapPtr = std::shared_ptr<const absl::flat_hash_map<std::string, ObjectRef>>;

// Thread-safe; no method blocks. Each callback runs once, on any thread, possibly inside the call.
class TraceSource {
 public:
  // Receives null if there are no traces or they cannot be loaded.
  using LoadCallback = std::function<void(const ReleaseTracesPtr&)>;

  explicit TraceSource(const PrefetchContext& context) : context_(context) {}

  // Passes on the index of bundles, after fetching it unless the last fetch is recent. If the fetch
  // fails, that is the previous index. Never null.
  void LoadIndex(std::function<void(const BundleMapPtr&)> callback);

  void LoadBundle(const std::string& release, const ObjectRef& bundle, LoadCallback callback);

  // Loads the profiles that the directory `release` holds.
  void LoadProfiles(const ObjectRef& root, const std::string& release, LoadCallback callback);

 private:
  using Builder = std::function<StatusOr<ReleaseTracesPtr>(LoadContext& loads)>;

  void FinishIndexFetch(const StatusOr<std::string>& bytes);
  // Runs `build` on the pool, unless `key` is cached.
  void LoadTraces(size_t key, Builder build, LoadCallback callback);
  StatusOr<ReleaseTracesPtr> ReadProfiles(const std::string& release, std::span<const Entry> files,
                                          LoadContext& loads);

  const PrefetchContext& context_;
  LruCache<size_t, ReleaseTracesPtr> cache_{GetShareBytes(kTraceMemory)};
  // Serializes decoding, which bounds its memory and lets concurrent jobs share one result.
  Mutex decoding_mutex_;

  Mutex mutex_;
  BundleMapPtr index_ ABSL_GUARDED_BY(mutex_) = std::make_shared<BundleMapPtr::element_type>();
  std::optional<MonotonicTime> index_time_ ABSL_GUARDED_BY(mutex_);
  std::vector<std::function<void(const BundleMapPtr&)>> index_callbacks_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace zenith
