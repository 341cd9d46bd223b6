#include "worker/prefetch/heuristics/pack_budget.h"

namespace zenith {

void PackBudget::RecordUse(std::span<const ObjectRef> new_packs) {
  const std::lock_guard lock(mutex_);
  for (const ObjectRef& pack : new_packs) {
    budget_.RecordUse(pack.size, prefetched_packs_.Contains(pack.hash));
  }
}

void PackBudget::Prefetch(std::span<const BlockRef> blocks) {
  std::vector<ObjectRef> packs;
  const std::lock_guard lock(mutex_);
  for (const BlockRef& block : blocks) {
    if (prefetched_packs_.Contains(block.pack.hash) ||
        context_.prefetcher.IsPackKnown(block.pack.hash) ||
        context_.blocks.Locate(block) != BlockStore::Location::kAbsent) {
      continue;
    }
    if (!budget_.TrySpend(block.pack.size)) break;
    prefetched_packs_.Insert(block.pack.hash);
    packs.push_back(block.pack);
  }
  context_.prefetcher.PrefetchPacks(packs);
}

}  // namespace zenith
