#include "format/wire_fields.h"

namespace zenith {

void WriteObjectRef(ByteWriter& writer, const ObjectRef& ref) {
  writer.WriteHash(ref.hash);
  writer.WriteVarint(ref.size);
}

void WriteBlockRef(ByteWriter& writer, const BlockRef& block) {
  WriteObjectRef(writer, block.pack);
  writer.WriteVarint(block.pack_offset);
  writer.WriteVarint(block.stored_size);
  writer.WriteVarint(block.content_size);
  writer.WriteHash(block.hash);
}

void WriteTreePath(ByteWriter& writer, const TreePath& path) {
  writer.WriteVarint(path.size());
  for (const std::string& name : path) writer.WriteString(name);
}

ObjectRef ReadObjectRef(ByteReader& reader) {
  return {reader.ReadHash(), reader.ReadVarint(kMaxObjectBytes)};
}

BlockRef ReadBlockRef(ByteReader& reader) {
  BlockRef block;
  block.pack = ReadObjectRef(reader);
  block.pack_offset = static_cast<uint32_t>(reader.ReadVarint(kMaxObjectBytes));
  block.stored_size = static_cast<uint32_t>(reader.ReadVarint(kMaxBlockContentBytes));
  block.content_size = static_cast<uint32_t>(reader.ReadVarint(kMaxBlockContentBytes));
  block.hash = reader.ReadHash();
  if (!ValidateBlockRef(block).ok()) reader.Fail();
  return block;
}

TreePath ReadTreePath(ByteReader& reader) {
  return ReadList(reader, kMaxPathDepth, [](ByteReader& input) {
    const std::string_view name = input.ReadString(kMaxNameBytes);
    if (!IsValidName(name)) input.Fail();
    return std::string(name);
  });
}

Extent ReadExtentInBlock(ByteReader& reader, const BlockRef& block) {
  Extent extent;
  extent.block = block;
  extent.block_offset = static_cast<uint32_t>(reader.ReadVarint(block.content_size));
  extent.length = reader.ReadVarint(block.content_size - extent.block_offset);
  if (extent.length == 0) reader.Fail();
  return extent;
}

}  // namespace zenith
