// Reads the fixed-size records of an untrusted ELF file.
#pragma once

#include <absl/functional/function_ref.h>
#include <elf.h>

#include <cstdint>
#include <cstring>
#include <optional>
#include <string>
#include <vector>

namespace zenith {

// Returns up to `size` bytes at `offset`: fewer at the end of the file, and none after an error.
using RangeReader = absl::FunctionRef<std::string(uint64_t offset, uint64_t size)>;

// Returns those of the `count` records at `offset` that the file holds. The caller bounds `count`.
template <typename Record>
std::vector<Record> ReadElfRecords(RangeReader read, uint64_t offset, uint64_t count) {
  const std::string bytes = read(offset, count * sizeof(Record));
  std::vector<Record> records(bytes.size() / sizeof(Record));
  if (!records.empty()) std::memcpy(records.data(), bytes.data(), records.size() * sizeof(Record));
  return records;
}

// Returns std::nullopt unless the file is a 64-bit little-endian ELF file.
inline std::optional<Elf64_Ehdr> ReadElfHeader(RangeReader read) {
  const std::vector<Elf64_Ehdr> headers = ReadElfRecords<Elf64_Ehdr>(read, 0, 1);
  if (headers.empty() || std::memcmp(headers[0].e_ident, ELFMAG, SELFMAG) != 0 ||
      headers[0].e_ident[EI_CLASS] != ELFCLASS64 || headers[0].e_ident[EI_DATA] != ELFDATA2LSB) {
    return std::nullopt;
  }
  return headers[0];
}

}  // namespace zenith
