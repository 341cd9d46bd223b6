// Feeds the decoder of an export's index, also behind a valid header and checksum.
#include "format/export_index.h"

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  const std::string input(data, size);
  zenith::DecodeExportIndex(input).IgnoreError();
  std::string bytes = "ZEXP\x01" + input;
  bytes += zenith::ComputeHash(bytes).AsBytes();
  if (const auto index = zenith::DecodeExportIndex(bytes); index.ok()) {
    ZENITH_CHECK(zenith::DecodeExportIndex(EncodeExportIndex(*index)).value() == *index);
    for (const auto& exported : index->objects)
      ZENITH_CHECK(index->FindObject(exported.object.hash) == &exported);
  }
  return 0;
}
