#pragma once

#include <absl/container/flat_hash_map.h>

#include <utility>
#include <variant>

namespace zenith {

// A map that keeps at least the `capacity` keys inserted last, and at most twice as many. It is
// cheaper than an LRU cache, and enough for the bookkeeping of heuristics. Not thread-safe.
template <typename Key, typename Value>
class RecentMap {
 public:
  explicit RecentMap(size_t capacity) : capacity_(capacity) {}

  // The result is valid until the next change.
  Value* Find(const Key& key) {
    for (auto* generation : {&newer_, &older_}) {
      if (const auto found = generation->find(key); found != generation->end()) {
        return &found->second;
      }
    }
    return nullptr;
  }
  bool Contains(const Key& key) const { return newer_.contains(key) || older_.contains(key); }
  size_t GetMemoryBytes() const {
    return (newer_.capacity() + older_.capacity()) * (sizeof(std::pair<Key, Value>) + 1);
  }

  // Returns false, and changes nothing, if `key` is present.
  bool Insert(const Key& key, Value value = {}) {
    if (Contains(key)) return false;
    InsertOrAssign(key, std::move(value));
    return true;
  }

  // Replaces any value of `key`, which counts as inserted last.
  void InsertOrAssign(const Key& key, Value value) {
    if (newer_.size() >= capacity_) older_ = std::exchange(newer_, {});
    newer_.insert_or_assign(key, std::move(value));
  }

  void Erase(const Key& key) {
    newer_.erase(key);
    older_.erase(key);
  }

  void Clear() {
    newer_ = {};
    older_ = {};
  }

 private:
  size_t capacity_;
  absl::flat_hash_map<Key, Value> newer_;
  absl::flat_hash_map<Key, Value> older_;
};

template <typename Key>
using RecentSet = RecentMap<Key, std::monostate>;

}  // namespace zenith
