// What `zenith import-cvmfs` parses before it has verified a signature or hash, and the attribute
// lists of catalogs.
#include <cstddef>
#include <cstdint>
#include <string_view>

#include "cvmfs/attribute_list.h"
#include "cvmfs/inflater.h"
#include "cvmfs/signed_files.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  namespace cvmfs = zenith::cvmfs;
  const std::string_view bytes(reinterpret_cast<const char*>(data), size);
  cvmfs::ParseManifest(bytes).IgnoreError();
  cvmfs::ParseWhitelist(bytes).IgnoreError();
  cvmfs::ParseAttributeList(bytes);
  cvmfs::Inflater()
      .Inflate(bytes, [](std::string_view) { return zenith::OkStatus(); })
      .IgnoreError();
  return 0;
}
