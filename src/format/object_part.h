// Some byte ranges of an object. No hash verifies them, except those of the blocks that they hold.
#pragma once

#include "absl/container/flat_hash_map.h"
#include "base/byte_range.h"
#include "base/byte_stream.h"
#include "format/block.h"

namespace zenith {

// Of a part in any message.
inline constexpr size_t kMaxRangesPerPart = 128;

struct ObjectPart {
  bool IsWhole() const { return ranges.empty(); }
  uint64_t CountBytes() const { return IsWhole() ? object.size : CountRangeBytes(ranges); }
  RangeList ListRanges() const { return IsWhole() ? RangeList{{0, object.size}} : ranges; }
  friend auto operator<=>(const ObjectPart&, const ObjectPart&) = default;

  ObjectRef object;
  RangeList ranges;  // Empty for the whole object.
};

// Returns `ranges` of `object` as parts of up to `max_range_count` ranges each.
std::vector<ObjectPart> SplitIntoParts(const ObjectRef& object, const RangeList& ranges,
                                       size_t max_range_count = kMaxRangesPerPart);

// Collects blocks into one part per pack, in the order of each pack's first block.
class PartListBuilder {
 public:
  void AddBlock(const BlockRef& block);
  bool ContainsPack(const ObjectRef& pack) const { return indexes_.contains(pack); }
  std::vector<ObjectPart> BuildParts() const;

 private:
  absl::flat_hash_map<ObjectRef, size_t> indexes_;
  std::vector<ObjectPart> parts_;  // Their ranges are not merged yet.
};

void WriteRangeList(ByteWriter& writer, const RangeList& ranges);
// Marks `reader` as failed unless the ranges lie within kMaxObjectBytes.
RangeList ReadRangeList(ByteReader& reader);

}  // namespace zenith
