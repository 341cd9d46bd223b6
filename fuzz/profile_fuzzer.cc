// Feeds the parsers that prediction applies to file content: access profiles and ELF tables.
#include <algorithm>

#include "format/profile.h"
#include "trace/offset_map.h"
#include "worker/prefetch/heuristics/elf_dependencies.h"

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  const std::string_view input(data, size);
  if (const auto profile = zenith::DecodeProfile(input); profile.ok()) {
    ZENITH_CHECK(zenith::DecodeProfile(zenith::EncodeProfile(*profile)).value() == *profile);
  }
  const auto read = [input](uint64_t offset, uint64_t count) {
    return std::string(input.substr(std::min<uint64_t>(offset, input.size()), count));
  };
  if (const auto layout = zenith::ReadElfLayout(read)) zenith::ReadElfDependencies(*layout, read);
  zenith::OffsetMap(size + 1, size, zenith::FindElfAnchors(read, read)).MapOffset(size / 2);
  return 0;
}
