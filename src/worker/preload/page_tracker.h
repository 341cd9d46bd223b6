#pragma once

#include <cstdint>
#include <vector>

#include "base/recent_map.h"
#include "worker/content/memory_budget.h"

namespace zenith {

// Estimates which pages the kernel caches, which an unprivileged process cannot ask it, and which
// are on their way there. A wrong estimate costs a redundant store or a READ.
// Not thread-safe.
class PageTracker {
 public:
  // Stands for all pages that it overlaps.
  struct Range {
    uint64_t inode_number = 0;
    uint64_t begin_offset = 0;
    uint64_t end_offset = 0;

    friend bool operator==(const Range&, const Range&) = default;
  };

  // Returns the runs of whole pages that are neither cached nor claimed, and claims them.
  std::vector<Range> ClaimPages(const Range& range);
  void EndClaim(const Range& range, bool is_stored);
  // For pages that the kernel is known not to have.
  void RecordEviction(const Range& range);
  // Marks `range` as cached and ends its claims. If it has a page marked as cached, the kernel has
  // evicted that, so all other marks are cleared.
  void RecordRead(const Range& range);

  bool IsAnyPageCached(const Range& range);
  bool IsAnyPageClaimed(const Range& range);

 private:
  // Bit masks of 64 consecutive pages, by a hash of their inode and offset. No mask is 0.
  using PageMasks = RecentMap<size_t, uint64_t>;
  // With the overhead of both generations of the map.
  static constexpr uint64_t kBytesPerMask = 40;

  PageMasks cached_pages_{GetShareBytes(kPageMapMemory) / kBytesPerMask};
  PageMasks claimed_pages_{GetShareBytes(kPageMapMemory) / kBytesPerMask / 8};
};

}  // namespace zenith
