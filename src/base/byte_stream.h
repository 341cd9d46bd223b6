// Building blocks of the binary formats: LEB128 varints, raw bytes and hashes.
#pragma once

#include <cstdint>
#include <limits>
#include <string>
#include <string_view>

#include "base/hash.h"

namespace zenith {

class ByteWriter {
 public:
  void WriteVarint(uint64_t value) {
    for (; value >= 0x80; value >>= 7) bytes_ += static_cast<char>(value | 0x80);
    bytes_ += static_cast<char>(value);
  }
  // Zigzag-encoded, so that small negative values stay short.
  void WriteSignedVarint(int64_t value) {
    WriteVarint((static_cast<uint64_t>(value) << 1) ^ static_cast<uint64_t>(value >> 63));
  }
  void WriteBytes(std::string_view bytes) { bytes_ += bytes; }
  // A varint length, then the bytes.
  void WriteString(std::string_view bytes) {
    WriteVarint(bytes.size());
    WriteBytes(bytes);
  }
  void WriteHash(const Hash& hash) { WriteBytes(hash.AsBytes()); }

  const std::string& bytes() const { return bytes_; }
  std::string TakeBytes() { return std::move(bytes_); }

 private:
  std::string bytes_;
};

// Reads untrusted bytes. After a read past the end or over its bound, failed() stays true and
// every read returns zero or empty, so a caller may check once per loop iteration or record.
class ByteReader {
 public:
  ByteReader() = default;
  explicit ByteReader(std::string_view bytes) : rest_(bytes) {}

  uint64_t ReadVarint(uint64_t max_value = std::numeric_limits<uint64_t>::max()) {
    uint64_t value = 0;
    for (int shift = 0; shift < 64 && !rest_.empty(); shift += 7) {
      const uint64_t byte = static_cast<uint8_t>(rest_.front());
      rest_.remove_prefix(1);
      if (shift == 63 && byte > 1) break;
      value |= (byte & 0x7f) << shift;
      if (byte >= 0x80) continue;
      if (value <= max_value) return value;
      break;
    }
    Fail();
    return 0;
  }
  int64_t ReadSignedVarint() {
    const uint64_t value = ReadVarint();
    return static_cast<int64_t>((value >> 1) ^ (0 - (value & 1)));
  }
  // The result points into the input.
  std::string_view ReadBytes(uint64_t size) {
    if (size > rest_.size()) Fail();
    const std::string_view bytes = rest_.substr(0, size);
    rest_.remove_prefix(bytes.size());
    return bytes;
  }
  std::string_view ReadString(uint64_t max_size = std::numeric_limits<uint64_t>::max()) {
    return ReadBytes(ReadVarint(max_size));
  }
  // Consumes the terminator, and returns the bytes before it.
  std::string_view ReadNulTerminated() {
    const std::string_view bytes = ReadBytes(rest_.find('\0'));
    ReadBytes(1);
    return bytes;
  }
  Hash ReadHash() {
    const std::string_view raw = ReadBytes(Hash::kSize);
    return failed_ ? Hash() : Hash::FromBytes(raw);
  }

  void Fail() {
    failed_ = true;
    rest_ = {};
  }
  bool failed() const { return failed_; }
  size_t remaining_size() const { return rest_.size(); }
  // True if every read succeeded and no byte is left.
  bool IsFullyConsumed() const { return !failed_ && rest_.empty(); }

 private:
  std::string_view rest_;
  bool failed_ = false;
};

}  // namespace zenith
