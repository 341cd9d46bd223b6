#include "worker/preload/watch_table.h"

namespace zenith {
namespace {

// Jobs return to the directories above the one that they read, so entered ones keep this fraction.
constexpr size_t kLimitPerEnteredShare = 8;

}  // namespace

void WatchTable::MoveToBack(Watch& watch, bool is_entered) {
  std::list<int>& queue = GetQueue(is_entered);
  queue.splice(queue.end(), GetQueue(watch.is_entered), watch.position);
  if (watch.is_entered) entered_item_count_ -= watch.items.size();
  if (is_entered) entered_item_count_ += watch.items.size();
  watch.is_entered = is_entered;
}

void WatchTable::AddItem(int watch_id, std::string_view name, Item item) {
  const auto [found, is_new] = watches_.try_emplace(watch_id);
  Watch& watch = found->second;
  if (is_new) watch.position = unentered_ids_.insert(unentered_ids_.end(), watch_id);
  MoveToBack(watch, /*is_entered=*/false);
  if (watch.items.size() < max_item_count_ &&
      watch.items.insert_or_assign(absl::HashOf(name), std::move(item)).second) {
    ++item_count_;
  }
}

std::vector<WatchTable::Eviction> WatchTable::EnforceLimits() {
  std::vector<Eviction> evictions;
  while (watches_.size() > max_watch_count_ || item_count_ > max_item_count_) {
    const bool is_entered = entered_ids_.size() > max_watch_count_ / kLimitPerEnteredShare ||
                            entered_item_count_ > max_item_count_ / kLimitPerEnteredShare;
    std::list<int>& queue = GetQueue(is_entered);
    const auto node = watches_.extract(queue.front());
    queue.pop_front();
    const auto& items = node.mapped().items;
    item_count_ -= items.size();
    if (is_entered) entered_item_count_ -= items.size();
    evictions.push_back(
        {node.key(), is_entered || items.empty() ? nullptr : items.begin()->second.directory});
  }
  return evictions;
}

WatchTable::Item* WatchTable::UseItem(int watch_id, std::string_view name) {
  const auto watch = watches_.find(watch_id);
  if (watch == watches_.end()) return nullptr;
  const auto item = watch->second.items.find(absl::HashOf(name));
  if (item == watch->second.items.end()) return nullptr;
  MoveToBack(watch->second, /*is_entered=*/true);
  return &item->second;
}

void WatchTable::RemoveItem(int watch_id, std::string_view name) {
  const auto found = watches_.find(watch_id);
  if (found == watches_.end()) return;
  Watch& watch = found->second;
  if (watch.items.erase(absl::HashOf(name)) == 0) return;
  --item_count_;
  if (watch.is_entered) --entered_item_count_;
  // A map keeps its capacity, which no limit counts.
  if (watch.items.size() < watch.items.capacity() / 4) watch.items.rehash(0);
}

}  // namespace zenith
