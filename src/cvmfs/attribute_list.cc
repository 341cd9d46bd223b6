#include "cvmfs/attribute_list.h"

#include "base/byte_stream.h"

namespace zenith::cvmfs {

// The version and the count have one byte each. Each attribute has the size of its name in one
// byte, that of its value in as many little-endian bytes as the version says, and then both.
std::optional<ExtendedAttributes> ParseAttributeList(std::string_view bytes) {
  ExtendedAttributes attributes;
  if (bytes.empty()) return attributes;
  ByteReader reader(bytes);
  const auto read_number = [&reader](size_t size) {
    size_t number = 0;
    int shift = 0;
    for (const char byte : reader.ReadBytes(size)) {
      number |= size_t{static_cast<uint8_t>(byte)} << std::exchange(shift, shift + 8);
    }
    return number;
  };
  const size_t version = read_number(1);
  if (version != 1 && version != 2) return std::nullopt;
  for (size_t count = read_number(1); count > 0; --count) {
    const size_t name_size = read_number(1);
    const size_t value_size = read_number(version);
    const std::string_view name = reader.ReadBytes(name_size);
    if (name.find('\0') != std::string_view::npos) return std::nullopt;
    attributes.emplace(name, reader.ReadBytes(value_size));
  }
  if (reader.failed()) return std::nullopt;
  return attributes;
}

}  // namespace zenith::cvmfs
