#include "worker/prefetch/preload_queue.h"

namespace zenith {
namespace {

constexpr size_t kMaxPendingLists = 256;

}  // namespace

void PreloadQueue::SetHandler(PreloadHandler handler) {
  const std::lock_guard lock(mutex_);
  handler_ = std::move(handler);
  is_enabled_ = handler_.preload_ranges != nullptr;
  pending_lists_.clear();
}

bool PreloadQueue::AcceptsGuesses() {
  const std::lock_guard lock(mutex_);
  return is_enabled_ && handler_.accepts_guesses();
}

void PreloadQueue::Submit(const ObjectRef& root, PreloadList list, std::vector<BlockRef> blocks) {
  PendingList pending{root, std::move(list), std::move(blocks)};
  const std::lock_guard lock(mutex_);
  if (!is_enabled_ || pending.list.range_count() == 0 || TryRelease(pending)) return;
  if (pending_lists_.size() == kMaxPendingLists) pending_lists_.pop_front();
  pending_lists_.push_back(std::move(pending));
}

void PreloadQueue::ReleaseReadyLists() {
  const std::lock_guard lock(mutex_);
  pending_lists_.remove_if([this](PendingList& pending) { return TryRelease(pending); });
}

bool PreloadQueue::TryRelease(PendingList& pending) {
  for (; !pending.blocks.empty(); pending.blocks.pop_back()) {
    if (fetcher_.Locate(pending.blocks.back()) != BlockStore::Location::kLocal) return false;
  }
  handler_.preload_ranges(pending.root, pending.list);
  return true;
}

}  // namespace zenith
