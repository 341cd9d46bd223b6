#include "trace/service/state_file.h"

#include "base/byte_stream.h"

namespace zenith {

std::string EncodeStateFile(std::string_view magic, std::string_view content) {
  return std::string(magic).append(ComputeHash(content).AsBytes()).append(content);
}

StatusOr<std::string_view> DecodeStateFile(std::string_view magic, std::string_view bytes) {
  ByteReader reader(bytes);
  const bool has_magic = reader.ReadBytes(magic.size()) == magic;
  const Hash checksum = reader.ReadHash();
  const std::string_view content = reader.ReadBytes(reader.remaining_size());
  if (has_magic && checksum == ComputeHash(content)) return content;
  return DataLossError("the file is corrupt or not of format {}", magic);
}

}  // namespace zenith
