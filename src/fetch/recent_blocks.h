// The bytes of a worker's latest downloads, which peers ask for before they are in the cache.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <optional>

#include "fetch/fetcher.h"

namespace zenith {

// It copies nothing, and so mostly shares its buffers with the worker's own memory window. Not
// thread-safe.
class RecentBlocks {
 public:
  explicit RecentBlocks(uint64_t max_bytes) : max_bytes_(max_bytes) {}

  // `bytes` is the concatenation of `blocks`.
  void AddBlocks(std::span<const BlockRange> blocks, const SharedBytes& bytes);
  // Returns the concatenation of `blocks` if it needs no copy.
  std::optional<SharedBytes> FindAdjacentBlocks(std::span<const ObjectRef> blocks) const;

 private:
  static constexpr uint64_t kBlockOverheadBytes = 512;

  const uint64_t max_bytes_;
  uint64_t used_bytes_ = 0;
  absl::flat_hash_map<Hash, SharedBytes> blocks_;
  std::deque<Hash> hashes_;  // The oldest first.
};

}  // namespace zenith
