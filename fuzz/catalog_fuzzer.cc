// Decodes catalogs and extent pages. Whatever decodes must survive a round trip.
#include "base/byte_stream.h"
#include "format/catalog_codec.h"
#include "format/catalog_columns.h"
#include "format/references.h"

namespace zenith {
namespace {

void CheckObject(std::string_view bytes) {
  if (const auto listing = DecodeCatalog(bytes); listing.ok()) {
    const auto decoded = DecodeCatalog(EncodeCatalog(**listing));
    ZENITH_CHECK(decoded.ok() && **decoded == **listing);
    ZENITH_CHECK(ListReferences(**decoded) == ListReferences(**listing));
  }
  if (const auto extents = DecodeExtentPage(bytes); extents.ok()) {
    ZENITH_CHECK(DecodeExtentPage(EncodeExtentPage(*extents)).value() == *extents);
  }
}

// Most mutations break the container, so `input` is also split into raw columns at a separator.
std::string WrapAsColumns(std::string_view magic, std::string_view input) {
  ByteWriter writer;
  writer.WriteBytes(magic);
  writer.WriteVarint(1);
  for (size_t i = 0; i < ColumnReaders::kCount; ++i) {
    const std::string_view column = input.substr(0, input.find('|'));
    input.remove_prefix(std::min(input.size(), column.size() + 1));
    // The last column holds hashes: one input byte stands for each.
    std::string bytes;
    for (const char byte : column)
      bytes.append(i + 1 == ColumnReaders::kCount ? Hash::kSize : 1, byte);
    writer.WriteVarint(bytes.size());
    writer.WriteString(bytes);
  }
  return writer.TakeBytes();
}

}  // namespace
}  // namespace zenith

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  zenith::CheckObject({data, size});
  zenith::CheckObject(zenith::WrapAsColumns(zenith::kCatalogMagic, {data, size}));
  zenith::CheckObject(zenith::WrapAsColumns(zenith::kExtentPageMagic, {data, size}));
  return 0;
}
