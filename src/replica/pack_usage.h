// How much of each pack the live files use.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <span>

#include "base/mutex.h"
#include "format/entry.h"

namespace zenith {

// Keeps the used byte ranges of each pack, merged: about 50 bytes for a pack that is used whole. A
// block counts as used if any of its content is. Thread-safe.
class PackUsage {
 public:
  // Includes the listings inlined below `listing`.
  void AddListing(const Listing& listing);
  void AddExtents(std::span<const Extent> extents);

  // Returns the bytes that no added extent uses, in the packs that at least one uses.
  uint64_t GetUnusedBytes() const;

 private:
  struct Range {
    uint32_t begin = 0;
    uint32_t end = 0;
  };
  struct Pack {
    uint32_t size = 0;
    absl::InlinedVector<Range, 2> used_ranges;  // Ascending, neither touching nor overlapping.
  };

  void AddListingLocked(const Listing& listing) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void AddExtentsLocked(std::span<const Extent> extents) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  mutable Mutex mutex_;
  absl::flat_hash_map<uint64_t, Pack> packs_
      ABSL_GUARDED_BY(mutex_);  // By hash prefix, which suffices for a statistic.
};

}  // namespace zenith
