#pragma once

#include <cstdint>
#include <utility>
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
  // With the overhead of both generations of the map.
  static constexpr uint64_t kBytesPerChunk = 150;

  // Bit masks of 64 consecutive pages.
  struct Chunk {
    uint64_t claimed_pages = 0;
    uint64_t cached_pages = 0;
    // `cached_pages` is valid only while this equals the tracker's count.
    uint64_t eviction_count = 0;
  };

  // Calls `visit` with each chunk of `range`, the mask of the range in it, and its first page
  // index.
  template <typename Visitor>
  void VisitChunks(const Range& range, Visitor visit);

  RecentMap<std::pair<uint64_t, uint64_t>, Chunk> chunks_{GetShareBytes(kPageMapMemory) /
                                                          kBytesPerChunk};
  uint64_t eviction_count_ = 0;
};

}  // namespace zenith
