#pragma once

#include <atomic>
#include <functional>
#include <list>
#include <mutex>
#include <vector>

#include "worker/content/block_store.h"
#include "worker/prefetch/preload_list.h"

namespace zenith {

// Holds the predictors' preload lists back until their blocks have arrived, so that preloading
// neither starts a fetch nor waits for one. Best effort. Thread-safe; never blocks.
class PreloadQueue {
 public:
  explicit PreloadQueue(const BlockStore& fetcher) : fetcher_(fetcher) {}

  // `handler` may be empty. Waits for a running call of the previous one.
  void SetHandler(PreloadHandler handler);
  bool IsEnabled() const { return is_enabled_; }
  bool AcceptsGuesses();

  // Passes `list`, whose paths start at `root`, to the handler once all of `blocks` are local.
  void Submit(const ObjectRef& root, PreloadList list, std::vector<BlockRef> blocks);
  // Call when blocks have become local.
  void ReleaseReadyLists();

 private:
  struct PendingList {
    ObjectRef root;
    PreloadList list;
    std::vector<BlockRef> blocks;
  };

  // Requires mutex_.
  bool TryRelease(PendingList& pending);

  const BlockStore& fetcher_;
  std::atomic<bool> is_enabled_ = false;
  std::mutex mutex_;  // Guards every member below.
  PreloadHandler handler_;
  std::list<PendingList> pending_lists_;  // Oldest first.
};

}  // namespace zenith
