#include "format/export_index.h"

#include <algorithm>

#include "base/byte_stream.h"

namespace zenith {
namespace {

constexpr std::string_view kMagic = "ZEXP";
constexpr uint64_t kVersion = 1;
constexpr uint64_t kMaxOffset = uint64_t{1} << 62;

const Hash& GetHash(const ExportedObject& exported) { return exported.object.hash; }

// Calls `read_element` for each element of a list, while `reader` has not failed.
template <typename Function>
void ReadList(ByteReader& reader, const Function& read_element) {
  for (uint64_t count = reader.ReadVarint(); count > 0 && !reader.failed(); --count) read_element();
}

}  // namespace

const ExportedObject* ExportIndex::FindObject(const Hash& hash) const {
  const auto found = std::ranges::lower_bound(objects, hash, {}, GetHash);
  return found != objects.end() && found->object.hash == hash ? &*found : nullptr;
}

ExportedRange ExportedRange::FromExtent(const Extent& extent) {
  const BlockRef& block = *extent.block;
  const uint64_t begin_position = (uint64_t{block.pack_offset} << 32) + extent.block_offset;
  // The end of a block is the beginning of the next, so that their ranges merge.
  const bool ends_block = extent.block_offset + extent.length == block.content_size;
  return {block.pack.hash.GetPrefix(), begin_position,
          ends_block ? (uint64_t{block.pack_offset} + block.stored_size) << 32
                     : begin_position + extent.length};
}

void MergeRanges(std::vector<ExportedRange>& ranges) {
  std::ranges::sort(ranges);
  std::vector<ExportedRange> merged;
  for (const ExportedRange& range : ranges) {
    if (merged.empty() || merged.back().pack_prefix != range.pack_prefix ||
        merged.back().end_position < range.begin_position) {
      merged.push_back(range);
    }
    merged.back().end_position = std::max(merged.back().end_position, range.end_position);
  }
  ranges = std::move(merged);
}

bool ExportIndex::IsExported(const Extent& extent) const {
  if (!extent.block) return true;
  const auto [prefix, begin_position, end_position] = ExportedRange::FromExtent(extent);
  const auto next =
      std::ranges::upper_bound(ranges, ExportedRange{prefix, begin_position, UINT64_MAX});
  return next != ranges.begin() && std::prev(next)->pack_prefix == prefix &&
         std::prev(next)->end_position >= end_position;
}

std::string EncodeExportIndex(const ExportIndex& index) {
  ByteWriter writer;
  writer.WriteBytes(kMagic);
  writer.WriteVarint(kVersion);
  writer.WriteHash(index.store_id);
  writer.WriteString(index.manifest);
  for (const auto* texts : {&index.paths, &index.tags}) {
    writer.WriteVarint(texts->size());
    for (const std::string& text : *texts) writer.WriteString(text);
  }
  writer.WriteVarint(index.revisions.size());
  for (const auto& [number, root] : index.revisions) {
    writer.WriteVarint(number);
    writer.WriteHash(root);
  }
  writer.WriteString(index.trace_index);
  writer.WriteVarint(index.last_segment_number);
  writer.WriteVarint(index.objects.size());
  for (const auto& [object, segment_number, offset] : index.objects) {
    writer.WriteHash(object.hash);
    for (const uint64_t value : {object.size, segment_number, offset}) writer.WriteVarint(value);
  }
  writer.WriteVarint(index.ranges.size());
  for (const auto& [prefix, begin_position, end_position] : index.ranges) {
    for (const uint64_t value : {prefix, begin_position, end_position}) writer.WriteVarint(value);
  }
  writer.WriteHash(ComputeHash(writer.bytes()));
  return writer.TakeBytes();
}

StatusOr<ExportIndex> DecodeExportIndex(std::string_view bytes) {
  const std::string_view content =
      bytes.substr(0, std::max(bytes.size(), Hash::kSize) - Hash::kSize);
  if (!bytes.starts_with(kMagic) || ComputeHash(content).AsBytes() != bytes.substr(content.size()))
    return DataLossError("the index of the export is truncated or corrupt");
  ByteReader reader(content);
  reader.ReadBytes(kMagic.size());
  if (const uint64_t version = reader.ReadVarint(); version != kVersion)
    return UnimplementedError("the export has version {}; upgrade this program", version);
  ExportIndex index;
  index.store_id = reader.ReadHash();
  index.manifest = reader.ReadString();
  for (auto* texts : {&index.paths, &index.tags})
    ReadList(reader, [&] { texts->emplace(reader.ReadString()); });
  ReadList(reader, [&] {
    const uint64_t number = reader.ReadVarint();
    index.revisions[number] = reader.ReadHash();
  });
  index.trace_index = reader.ReadString();
  index.last_segment_number = reader.ReadVarint(kMaxOffset);
  ReadList(reader, [&] {
    const ExportedObject exported = {{reader.ReadHash(), reader.ReadVarint(kMaxObjectBytes)},
                                     reader.ReadVarint(index.last_segment_number),
                                     reader.ReadVarint(kMaxOffset)};
    if (!index.objects.empty() && GetHash(index.objects.back()) >= GetHash(exported)) reader.Fail();
    index.objects.push_back(exported);
  });
  ReadList(reader, [&] {
    index.ranges.push_back({reader.ReadVarint(), reader.ReadVarint(), reader.ReadVarint()});
  });
  if (!reader.IsFullyConsumed() || !std::ranges::is_sorted(index.ranges) || index.revisions.empty())
    return DataLossError("the index of the export is malformed");
  return index;
}

}  // namespace zenith
