// Reads which shared libraries an ELF file needs.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "format/elf_records.h"

namespace zenith {

struct ElfSegment {
  uint64_t offset = 0;
  uint64_t size = 0;
  uint64_t address = 0;
};

struct ElfLayout {
  std::vector<ElfSegment> loaded_segments;  // What a program can touch; no debug information.
  std::optional<ElfSegment> dynamic_segment;
};

struct ElfDependencies {
  std::vector<std::string> needed_names;
  // From DT_RUNPATH or DT_RPATH, with $ORIGIN replaced by ".".
  std::vector<std::string> search_directories;
};

// Returns std::nullopt unless the file is a 64-bit little-endian ELF file. Both functions accept
// any bytes, and read a bounded number.
std::optional<ElfLayout> ReadElfLayout(RangeReader read);
ElfDependencies ReadElfDependencies(const ElfLayout& layout, RangeReader read);

}  // namespace zenith
