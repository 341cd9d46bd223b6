#include "worker/preload/page_tracker.h"

#include <unistd.h>

#include <algorithm>
#include <bit>

namespace zenith {
namespace {

constexpr uint64_t kPagesPerChunk = 64;
const uint64_t kPageBytes = getpagesize();

}  // namespace

template <typename Visitor>
void PageTracker::VisitChunks(const Range& range, Visitor visit) {
  if (range.begin_offset >= range.end_offset) return;
  const uint64_t end_page = (range.end_offset + kPageBytes - 1) / kPageBytes;
  for (uint64_t page = range.begin_offset / kPageBytes; page < end_page;) {
    const uint64_t first_bit = page % kPagesPerChunk;
    const uint64_t bit_count = std::min(end_page - page, kPagesPerChunk - first_bit);
    const std::pair key(range.inode_number, page / kPagesPerChunk);
    Chunk* chunk = chunks_.Find(key);
    if (chunk == nullptr) {
      chunks_.InsertOrAssign(key, {});
      chunk = chunks_.Find(key);
    }
    if (std::exchange(chunk->eviction_count, eviction_count_) != eviction_count_) {
      chunk->cached_pages = 0;
    }
    visit(*chunk, UINT64_MAX >> (kPagesPerChunk - bit_count) << first_bit, page - first_bit);
    page += bit_count;
  }
}

std::vector<PageTracker::Range> PageTracker::ClaimPages(const Range& range) {
  std::vector<Range> runs;
  VisitChunks(range, [&](Chunk& chunk, uint64_t pages, uint64_t first_page) {
    pages &= ~(chunk.claimed_pages | chunk.cached_pages);
    chunk.claimed_pages |= pages;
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
  VisitChunks(range, [&](Chunk& chunk, uint64_t pages, uint64_t) {
    chunk.claimed_pages &= ~pages;
    if (is_stored) chunk.cached_pages |= pages;
  });
}

void PageTracker::RecordEviction(const Range& range) {
  VisitChunks(range, [](Chunk& chunk, uint64_t pages, uint64_t) { chunk.cached_pages &= ~pages; });
}

void PageTracker::RecordRead(const Range& range) {
  if (IsAnyPageCached(range)) ++eviction_count_;
  EndClaim(range, /*is_stored=*/true);
}

bool PageTracker::IsAnyPageCached(const Range& range) {
  uint64_t found = 0;
  VisitChunks(range,
              [&](Chunk& chunk, uint64_t pages, uint64_t) { found |= chunk.cached_pages & pages; });
  return found != 0;
}

bool PageTracker::IsAnyPageClaimed(const Range& range) {
  uint64_t found = 0;
  VisitChunks(
      range, [&](Chunk& chunk, uint64_t pages, uint64_t) { found |= chunk.claimed_pages & pages; });
  return found != 0;
}

}  // namespace zenith
