#include "worker/prefetch/preload_queue.h"

#include "worker/prefetch/tree_walk.h"

namespace zenith {

void PreloadQueue::Submit(const ObjectRef& root, const PreloadList& list,
                          const std::vector<BlockRef>& /*blocks*/) {
  const std::optional<MountedTree> tree = trees_by_root_.Find(root);
  if (!tree || list.range_count() == 0) return;
  PrefetchBatch batch{.tree = *tree, .depth = PrefetchDepth::kPageCache};
  std::string_view records = list.bytes();
  std::string directory;
  while (const std::optional<PreloadRecord> record = TakePreloadRecord(records)) {
    if (record->is_directory()) {
      directory = record->name == std::string_view(".") ? "" : record->name;
      continue;
    }
    const std::string path = directory + record->name;
    const EntryPtr file = FindEntry(reader_, root, ParseTreePath(path).value_or(TreePath()));
    if (file == nullptr) continue;
    batch.steps.push_back({PrefetchStep::Kind::kRange, path, file, record->offset, record->length});
  }
  executor_.Submit(/*job=*/0, std::move(batch));
}

}  // namespace zenith
