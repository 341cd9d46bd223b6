#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <vector>

#include "base/thread_pool.h"
#include "export/export_source.h"

namespace zenith {

// Loads packs into a store in the background, and serves the blocks of each as soon as it has
// arrived. So files are written during the download. Thread-safe.
class PackDownload {
 public:
  // Loads `packs`, which are distinct, in their order. `source` must keep its objects in `store`,
  // and both must outlive this object.
  PackDownload(ExportSource& source, StoreWriter& store, std::vector<ObjectRef> packs);
  // Starts no further load, and waits for the running loads and callbacks.
  ~PackDownload();

  // A BlockLoader for the constructor's `packs`. After a failed load, `callback` gets that error
  // for each pack that has not arrived.
  void LoadBlocks(const ObjectRef& pack, const std::vector<BlockRange>& blocks,
                  Fetcher::BytesCallback callback);

 private:
  struct Read {
    ByteRange range;
    Fetcher::BytesCallback callback;
  };

  void LoadPacks();
  void StartRead(const ObjectRef& pack, Read read);

  ExportSource& source_;
  StoreWriter& store_;
  const std::vector<ObjectRef> packs_;
  std::atomic<bool> is_cancelled_ = false;
  Mutex mutex_;
  // Has a key for each pack that has not arrived.
  absl::flat_hash_map<ObjectRef, std::vector<Read>> waiting_reads_ ABSL_GUARDED_BY(mutex_);
  Status error_ ABSL_GUARDED_BY(mutex_);
  ThreadPool read_pool_;
  ThreadPool download_thread_{"download", 1};
};

}  // namespace zenith
