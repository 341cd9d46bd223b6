#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cstdint>
#include <map>

namespace zenith {

// A queue in which flows take turns in proportion to the cost of their values, and each flow keeps
// its order (start-time fair queueing). Not thread-safe.
template <typename Value>
class FairQueue {
 public:
  using Position = typename std::multimap<uint64_t, Value>::iterator;

  Position Push(uint64_t flow_id, uint64_t cost, Value value) {
    if (end_tags_.size() > 2 * values_.size() + kSpareFlowCount) {
      absl::erase_if(end_tags_, [this](const auto& flow) { return flow.second <= current_tag_; });
      if (end_tags_.size() > values_.size() + kSpareFlowCount) end_tags_.clear();
    }
    uint64_t& end_tag = end_tags_[flow_id];
    const uint64_t start_tag = std::max(end_tag, current_tag_);
    end_tag = start_tag + cost;
    return values_.emplace(start_tag, std::move(value));
  }

  // For a value that has had its turn.
  Position PushFront(Value value) { return values_.emplace(0, std::move(value)); }

  void PopFront() {
    current_tag_ = std::max(current_tag_, values_.begin()->first);
    Erase(values_.begin());
  }

  void Erase(Position position) {
    values_.erase(position);
    if (values_.empty()) end_tags_.clear();
  }

  const Value& front() const { return values_.begin()->second; }
  bool empty() const { return values_.empty(); }

 private:
  static constexpr size_t kSpareFlowCount = 1024;

  std::multimap<uint64_t, Value> values_;  // By start tag.
  absl::flat_hash_map<uint64_t, uint64_t> end_tags_;
  uint64_t current_tag_ = 1;
};

}  // namespace zenith
