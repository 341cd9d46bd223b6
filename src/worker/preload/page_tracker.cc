#include "worker/preload/page_tracker.h"

#include <absl/hash/hash.h>
#include <unistd.h>

#include <algorithm>
#include <bit>

namespace zenith {
namespace {

using PageMasks = RecentMap<size_t, uint64_t>;

constexpr uint64_t kPagesPerMask = 64;
const uint64_t kPageBytes = getpagesize();

// Calls `visit` with each key of `range`, the mask of the range in it, and its first page index.
void VisitMasks(const PageTracker::Range& range, auto visit) {
  if (range.begin_offset >= range.end_offset) return;
  const uint64_t end_page = (range.end_offset + kPageBytes - 1) / kPageBytes;
  for (uint64_t page = range.begin_offset / kPageBytes; page < end_page;) {
    const uint64_t first_bit = page % kPagesPerMask;
    const uint64_t bit_count = std::min(end_page - page, kPagesPerMask - first_bit);
    visit(absl::HashOf(range.inode_number, page / kPagesPerMask),
          UINT64_MAX >> (kPagesPerMask - bit_count) << first_bit, page - first_bit);
    page += bit_count;
  }
}

uint64_t GetPages(PageMasks& masks, size_t key) {
  const uint64_t* pages = masks.Find(key);
  return pages != nullptr ? *pages : 0;
}

void AddPages(PageMasks& masks, size_t key, uint64_t pages) {
  if (uint64_t* old_pages = masks.Find(key)) {
    *old_pages |= pages;
  } else if (pages != 0) {
    masks.InsertOrAssign(key, pages);
  }
}

void RemovePages(PageMasks& masks, size_t key, uint64_t pages) {
  uint64_t* old_pages = masks.Find(key);
  if (old_pages != nullptr && (*old_pages &= ~pages) == 0) masks.Erase(key);
}

bool HasAnyPage(PageMasks& masks, const PageTracker::Range& range) {
  uint64_t found = 0;
  VisitMasks(range,
             [&](size_t key, uint64_t pages, uint64_t) { found |= GetPages(masks, key) & pages; });
  return found != 0;
}

}  // namespace

std::vector<PageTracker::Range> PageTracker::ClaimPages(const Range& range) {
  std::vector<Range> runs;
  VisitMasks(range, [&](size_t key, uint64_t pages, uint64_t first_page) {
    pages &= ~(GetPages(claimed_pages_, key) | GetPages(cached_pages_, key));
    AddPages(claimed_pages_, key, pages);
    for (; pages != 0; pages &= pages - 1) {
      const uint64_t offset = (first_page + std::countr_zero(pages)) * kPageBytes;
      if (runs.empty() || runs.back().end_offset != offset) {
        runs.push_back({range.inode_number, offset});
      }
      runs.back().end_offset = offset + kPageBytes;
    }
  });
  return runs;
}

void PageTracker::EndClaim(const Range& range, bool is_stored) {
  VisitMasks(range, [&](size_t key, uint64_t pages, uint64_t) {
    RemovePages(claimed_pages_, key, pages);
    if (is_stored) AddPages(cached_pages_, key, pages);
  });
}

void PageTracker::RecordEviction(const Range& range) {
  VisitMasks(range,
             [&](size_t key, uint64_t pages, uint64_t) { RemovePages(cached_pages_, key, pages); });
}

void PageTracker::RecordRead(const Range& range) {
  if (IsAnyPageCached(range)) cached_pages_.Clear();
  EndClaim(range, /*is_stored=*/true);
}

bool PageTracker::IsAnyPageCached(const Range& range) { return HasAnyPage(cached_pages_, range); }

bool PageTracker::IsAnyPageClaimed(const Range& range) { return HasAnyPage(claimed_pages_, range); }

}  // namespace zenith
