#include "format/object_part.h"

#include "format/wire_fields.h"

namespace zenith {
namespace {

// Transferring a gap of this size costs about as much as another range.
constexpr uint64_t kMaxFilledGapBytes = 2 * kKiB;

}  // namespace

std::vector<ObjectPart> SplitIntoParts(const ObjectRef& object, const RangeList& ranges,
                                       size_t max_range_count) {
  std::vector<ObjectPart> parts;
  for (const ByteRange& range : ranges) {
    if (parts.empty() || parts.back().ranges.size() == max_range_count) parts.push_back({object});
    parts.back().ranges.push_back(range);
  }
  return parts;
}

void PartListBuilder::AddBlock(const BlockRef& block) {
  const auto [found, is_new] = indexes_.try_emplace(block.pack, parts_.size());
  if (is_new) parts_.push_back({block.pack});
  RangeList& ranges = parts_[found->second].ranges;
  const ByteRange range{block.pack_offset, block.stored_size};
  if (ranges.empty() || ranges.back() != range) ranges.push_back(range);
}

std::vector<ObjectPart> PartListBuilder::BuildParts() const {
  std::vector<ObjectPart> parts = parts_;
  for (ObjectPart& part : parts) {
    part.ranges = MergeRanges(std::move(part.ranges), kMaxFilledGapBytes, kMaxRangesPerPart);
    if (part.CountBytes() == part.object.size) part.ranges.clear();
  }
  return parts;
}

void WriteRangeList(ByteWriter& writer, const RangeList& ranges) {
  writer.WriteVarint(ranges.size());
  uint64_t end_offset = 0;
  for (const ByteRange& range : ranges) {
    writer.WriteVarint(range.offset - end_offset);
    writer.WriteVarint(range.size);
    end_offset = range.GetEndOffset();
  }
}

RangeList ReadRangeList(ByteReader& reader) {
  uint64_t end_offset = 0;
  return ReadList(reader, kMaxRangesPerPart, [&](ByteReader&) {
    const ByteRange range{end_offset + reader.ReadVarint(kMaxObjectBytes),
                          reader.ReadVarint(kMaxObjectBytes)};
    end_offset = range.GetEndOffset();
    if (range.size == 0 || end_offset > kMaxObjectBytes) reader.Fail();
    return range;
  });
}

}  // namespace zenith
