// Finds and loads the traces of releases: learned ones, and profiles that were published.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "worker/content/memory_budget.h"
#include "worker/prefetch/prefetch_context.h"
#include "worker/prefetch/trace/index_cache.h"
#include "worker/prefetch/trace/trace_cache.h"

namespace zenith {

// Thread-safe; only AdoptLiveTrace blocks. Each callback runs once, on any thread, possibly inside
// the call.
class TraceSource {
 public:
  // Receives null if there are no traces, they cannot be loaded, or other jobs use all the memory.
  using LoadCallback = std::function<void(const ReleaseTracesPtr&)>;

  explicit TraceSource(const PrefetchContext& context) : context_(context) {}

  TraceIndexCache& index() { return index_; }

  void LoadBundle(const std::string& release, const ObjectRef& bundle, LoadCallback callback);

  // Loads the profiles that the directory `release` holds.
  void LoadProfiles(const ObjectRef& root, const std::string& release, LoadCallback callback);

  // Returns null if other jobs use all the memory.
  ReleaseTracesPtr AdoptLiveTrace(TraceSet set);

 private:
  using Builder = std::function<StatusOr<ReleaseTracesPtr>(LoadContext& loads)>;

  // Runs `build` on the pool, unless `key` is cached.
  void LoadTraces(size_t key, Builder build, LoadCallback callback);
  StatusOr<ReleaseTracesPtr> ReadProfiles(const std::string& release, std::span<const Entry> files,
                                          LoadContext& loads);

  const PrefetchContext& context_;
  TraceIndexCache index_{context_};
  const std::shared_ptr<TraceCache> cache_ =
      std::make_shared<TraceCache>(GetShareBytes(kTraceMemory));
  // Serializes decoding, which bounds its memory and lets concurrent jobs share one result.
  Mutex decoding_mutex_;
};

}  // namespace zenith
