#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <list>
#include <optional>
#include <utility>
#include <vector>

#include "base/mutex.h"

namespace zenith {

// An in-memory cache that evicts the least recently used values once their summed cost exceeds
// `capacity`. The newest value always stays. Values are copied out, so use shared pointers for
// large ones. Thread-safe.
template <typename Key, typename Value>
class LruCache {
 public:
  explicit LruCache(uint64_t capacity) : capacity_(capacity) {}

  std::optional<Value> Find(const Key& key) {
    const MutexLock lock(mutex_);
    const auto found = index_.find(key);
    if (found == index_.end()) return std::nullopt;
    items_.splice(items_.begin(), items_, found->second);
    return found->second->value;
  }

  // Does not count as a use.
  bool Contains(const Key& key) const {
    const MutexLock lock(mutex_);
    return index_.contains(key);
  }

  // Replaces any value of `key`.
  void Insert(const Key& key, Value value, uint64_t cost) {
    ItemList removed;  // Destroyed after the lock is released.
    const MutexLock lock(mutex_);
    Unlink(key, removed);
    items_.push_front({key, std::move(value), cost});
    index_[key] = items_.begin();
    total_cost_ += cost;
    while (total_cost_ > capacity_ && items_.size() > 1) Unlink(items_.back().key, removed);
  }

  // Takes effect at the next Insert.
  void SetCapacity(uint64_t capacity) {
    const MutexLock lock(mutex_);
    capacity_ = capacity;
  }

  // Evicts values until their summed cost is at most `max_cost`.
  void Trim(uint64_t max_cost) {
    ItemList removed;
    const MutexLock lock(mutex_);
    while (total_cost_ > max_cost) Unlink(items_.back().key, removed);
  }

  uint64_t GetTotalCost() const {
    const MutexLock lock(mutex_);
    return total_cost_;
  }

  void Erase(const Key& key) {
    ItemList removed;
    const MutexLock lock(mutex_);
    Unlink(key, removed);
  }

  // Most recently used first.
  std::vector<Key> ListKeys() const {
    std::vector<Key> keys;
    const MutexLock lock(mutex_);
    keys.reserve(items_.size());
    for (const Item& item : items_) keys.push_back(item.key);
    return keys;
  }

 private:
  struct Item {
    Key key;
    Value value;
    uint64_t cost;
  };
  using ItemList = std::list<Item>;

  void Unlink(const Key& key, ItemList& removed) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    const auto found = index_.find(key);
    if (found == index_.end()) return;
    total_cost_ -= found->second->cost;
    removed.splice(removed.end(), items_, found->second);
    index_.erase(found);
  }

  mutable Mutex mutex_;
  ItemList items_ ABSL_GUARDED_BY(mutex_);  // Most recently used first.
  absl::flat_hash_map<Key, typename ItemList::iterator> index_ ABSL_GUARDED_BY(mutex_);
  uint64_t capacity_ ABSL_GUARDED_BY(mutex_);
  uint64_t total_cost_ ABSL_GUARDED_BY(mutex_) = 0;
};

}  // namespace zenith
