#include "fetch/peer_inventory.h"

#include <algorithm>

namespace zenith {
namespace {

uint64_t GetEndOffset(const ByteRange& range) { return range.offset + range.size; }

}  // namespace

void InventoryLog::RecordDownload(ObjectKey object, std::span<const BlockRange> blocks,
                                  MonotonicTime now) {
  for (const BlockRange& block : blocks) {
    if (&block == blocks.data() || GetEndOffset(downloads_.back().entry.range) != block.offset)
      downloads_.push_back({{object, {block.offset, 0}}, now});
    downloads_.back().entry.range.size += block.size;
  }
  RemoveOldEntries(now);
}

InventoryUpdate InventoryLog::GetUpdate(uint64_t from_index, MonotonicTime now) {
  RemoveOldEntries(now);
  InventoryUpdate update{.end_index = end_index()};
  if (from_index < first_index_ || from_index > update.end_index) from_index = first_index_;
  for (uint64_t index = from_index; index < update.end_index; ++index) {
    update.entries.push_back(downloads_[index - first_index_].entry);
  }
  return update;
}

void InventoryLog::RemoveOldEntries(MonotonicTime now) {
  while (downloads_.size() > kMaxInventoryEntries ||
         (!downloads_.empty() && now - downloads_.front().time > kEntryLifetime)) {
    downloads_.pop_front();
    ++first_index_;
  }
}

void PeerInventory::AddEntries(std::span<const InventoryEntry> entries) {
  if (entry_count_ + entries.size() > 2 * kMaxInventoryEntries) *this = {};
  entry_count_ += entries.size();
  for (const InventoryEntry& entry : entries) {
    std::vector<ByteRange>& ranges = ranges_[entry.object];
    uint64_t offset = entry.range.offset;
    uint64_t end_offset = GetEndOffset(entry.range);
    const auto first = std::ranges::lower_bound(ranges, offset, {}, GetEndOffset);
    const auto last = std::ranges::upper_bound(ranges, end_offset, {}, &ByteRange::offset);
    if (first != last) {
      offset = std::min(offset, first->offset);
      end_offset = std::max(end_offset, GetEndOffset(*std::prev(last)));
    }
    ranges.insert(ranges.erase(first, last), {offset, end_offset - offset});
  }
}

uint64_t PeerInventory::CountHeldBytes(ObjectKey object, std::span<const BlockRange> blocks) const {
  const auto found = ranges_.find(object);
  if (found == ranges_.end()) return 0;
  uint64_t held_bytes = 0;
  for (const BlockRange& block : blocks) {
    const auto range =
        std::ranges::lower_bound(found->second, block.offset + block.size, {}, GetEndOffset);
    if (range != found->second.end() && range->offset <= block.offset) held_bytes += block.size;
  }
  return held_bytes;
}

}  // namespace zenith
