#pragma once

#include <mutex>
#include <vector>

#include "catalog/tree_reader.h"
#include "worker/prefetch/prefetch_executor.h"
#include "worker/prefetch/preload_list.h"

namespace zenith {

// Passes the predictors' preload lists to the executor. Thread-safe; never blocks.
class PreloadQueue {
 public:
  PreloadQueue(PrefetchExecutor& executor, const TreeReader& reader)
      : executor_(executor), reader_(reader) {}

  bool IsEnabled() const { return executor_.CanFillPageCache(); }
  bool AcceptsGuesses() const { return IsEnabled(); }
  // Later lists for the root of `tree` are preloaded in it.
  void SetTree(const MountedTree& tree) { trees_by_root_.Insert(tree.revision.root, tree, 1); }
  void Submit(const ObjectRef& root, const PreloadList& list, const std::vector<BlockRef>& blocks);

 private:
  PrefetchExecutor& executor_;
  const TreeReader& reader_;
  LruCache<ObjectRef, MountedTree> trees_by_root_{64};
};

}  // namespace zenith
