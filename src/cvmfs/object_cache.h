#pragma once

#include <future>
#include <memory>
#include <string>
#include <string_view>

#include "base/lru_cache.h"
#include "base/mutex.h"
#include "base/thread_pool.h"
#include "cvmfs/object_client.h"

namespace zenith::cvmfs {

// The verified content of an object: in memory, or in a mapped, unnamed file in $TMPDIR.
struct ObjectBytes {
  // Takes the pages of a mapped file out of this process's resident memory. `bytes` stays valid.
  void ReleasePages() const;

  std::string_view bytes;
  bool is_mapped = false;
  std::shared_ptr<const void> owner;
};
using ObjectContent = std::shared_ptr<const ObjectBytes>;

// Downloads objects concurrently, and keeps the latest ones. It also keeps their errors, so an
// instance serves one attempt of an import. Thread-safe. `client` must outlive it.
class ObjectCache {
 public:
  ObjectCache(const ObjectClient& client, int connection_count);
  // Drops the downloads that have not begun.
  ~ObjectCache();

  using Download = std::shared_future<StatusOr<ObjectContent>>;

  // These start a download unless the cache has one. A file's `size` must be exact.
  Download RequestFile(const ObjectName& name, uint64_t size);
  // `stored_size` is an estimate.
  Download RequestDatabase(const ObjectName& name, uint64_t stored_size);

 private:
  using DownloadCache = LruCache<std::string, Download>;

  Download RequestObject(DownloadCache& cache, const ObjectName& name, uint64_t cost,
                         std::function<StatusOr<ObjectContent>()> download);

  const ObjectClient& client_;
  Mutex mutex_;  // Makes finding and inserting one step.
  DownloadCache small_files_;
  DownloadCache large_files_;
  DownloadCache databases_;
  std::atomic<bool> is_stopping_ = false;
  ThreadPool pool_;
};

}  // namespace zenith::cvmfs
