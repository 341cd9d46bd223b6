#include "replica/pack_usage.h"

#include <algorithm>

namespace zenith {

void PackUsage::AddListing(const Listing& listing) {
  const MutexLock lock(mutex_);
  AddListingLocked(listing);
}

void PackUsage::AddExtents(std::span<const Extent> extents) {
  const MutexLock lock(mutex_);
  AddExtentsLocked(extents);
}

void PackUsage::AddListingLocked(const Listing& listing) {
  for (const Entry& entry : listing.entries()) {
    AddExtentsLocked(entry.extents);
    if (entry.is_directory()) AddListingLocked(*entry.listing);
  }
}

void PackUsage::AddExtentsLocked(std::span<const Extent> extents) {
  for (const Extent& extent : extents) {
    if (!extent.block) continue;
    const BlockRef& block = *extent.block;
    Pack& pack = packs_[block.pack.hash.GetPrefix()];
    pack.size = static_cast<uint32_t>(block.pack.size);
    auto& ranges = pack.used_ranges;
    Range merged{block.pack_offset, block.pack_offset + block.stored_size};
    auto* const first = std::ranges::lower_bound(ranges, merged.begin, {}, &Range::end);
    auto* const last = std::ranges::upper_bound(ranges, merged.end, {}, &Range::begin);
    if (first != last) {
      merged = {std::min(merged.begin, first->begin), std::max(merged.end, (last - 1)->end)};
    }
    ranges.insert(ranges.erase(first, last), merged);
  }
}

uint64_t PackUsage::GetUnusedBytes() const {
  const MutexLock lock(mutex_);
  uint64_t unused_bytes = 0;
  for (const auto& [prefix, pack] : packs_) {
    unused_bytes += pack.size;
    for (const Range& range : pack.used_ranges) unused_bytes -= range.end - range.begin;
  }
  return unused_bytes;
}

}  // namespace zenith
