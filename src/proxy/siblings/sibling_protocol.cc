#include "proxy/siblings/sibling_protocol.h"

#include "format/wire_fields.h"

namespace zenith {

std::string EncodeSharedObjectPage(const SharedObjectPage& page) {
  ByteWriter writer;
  writer.WriteVarint(page.end.instance_id);
  writer.WriteVarint(page.end.entry_number);
  writer.WriteVarint(page.objects.size());
  for (const auto& [object, ranges] : page.objects) {
    WriteObjectRef(writer, object);
    WriteRangeList(writer, ranges);
  }
  return writer.TakeBytes();
}

StatusOr<SharedObjectPage> DecodeSharedObjectPage(std::string_view bytes) {
  ByteReader reader(bytes);
  SharedObjectPage page{.end = {reader.ReadVarint(), reader.ReadVarint()},
                        .objects = ReadList(reader, kMaxObjectsPerPage, [&](ByteReader&) {
                          return ObjectPart{ReadObjectRef(reader), ReadRangeList(reader)};
                        })};
  return FinishDecoding(reader, std::move(page), "list of shared objects");
}

}  // namespace zenith
