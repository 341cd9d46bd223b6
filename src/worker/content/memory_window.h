#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "base/hash.h"
#include "base/shared_bytes.h"

namespace zenith {

// The verified, still compressed bytes that were loaded last. Eviction is in order of arrival,
// because the blocks of one response share a buffer, which only their joint eviction frees. Not
// thread-safe.
class MemoryWindow {
 public:
  // The result is valid until the next Insert.
  const SharedBytes* Find(const Hash& hash) const {
    const auto found = entries_.find(hash);
    return found == entries_.end() ? nullptr : &found->second;
  }

  void Insert(const Hash& hash, const SharedBytes& bytes, uint64_t capacity_bytes) {
    if (!entries_.try_emplace(hash, bytes).second) return;
    arrival_order_.push_back(hash);
    used_bytes_ += GetCost(bytes);
    for (; used_bytes_ > capacity_bytes; arrival_order_.pop_front()) {
      used_bytes_ -= GetCost(entries_.extract(arrival_order_.front()).mapped());
    }
  }

 private:
  static uint64_t GetCost(const SharedBytes& bytes) {
    constexpr uint64_t kEntryOverheadBytes = 256;
    return bytes.view.size() + kEntryOverheadBytes;
  }

  uint64_t used_bytes_ = 0;
  absl::flat_hash_map<Hash, SharedBytes> entries_;
  std::deque<Hash> arrival_order_;
};

}  // namespace zenith
