// Decodes catalogs, extent pages and purge lists. Whatever decodes must survive a round trip.
#include "base/byte_stream.h"
#include "catalog/purge_list.h"
#include "format/catalog_codec.h"
#include "format/catalog_columns.h"
#include "format/references.h"

namespace zenith {
namespace {

void ReadPurgeList(std::string_view bytes) {
  const TreeReader reader([&](const ObjectRef&) { return std::string(bytes); });
  const Manifest manifest{.purge_list = MakeObjectRef(bytes)};
  GetInventoryId(reader, manifest).IgnoreError();
  LoadInventory(reader, manifest).IgnoreError();
  for (const Hash& pack : ListPurgedPacks(reader, manifest).value_or(std::vector<Hash>())) {
    // In the golden file, the block has the hash of its pack.
    const BlockRef block{{pack, 10}, 0, 10, 10, pack};
    RelocateExtent(reader, manifest, {block, 0, 1}).IgnoreError();
  }
}

void CheckObject(std::string_view bytes) {
  if (const auto listing = DecodeCatalog(bytes); listing.ok()) {
    ReadPurgeList(bytes);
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
