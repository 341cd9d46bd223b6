#include "worker/prefetch/heuristics/elf_dependencies.h"

#include <algorithm>

#include "base/text.h"

namespace zenith {
namespace {

constexpr uint64_t kMaxSegmentCount = 64;
constexpr uint64_t kMaxDynamicEntryCount = 512;
constexpr uint64_t kMaxNameBytes = 256;
constexpr uint64_t kMaxSearchPathBytes = 4096;

std::string ReadString(RangeReader read, uint64_t offset, uint64_t max_size) {
  std::string text = read(offset, max_size);
  const size_t end = text.find('\0');
  text.resize(end == std::string::npos ? 0 : end);
  return text;
}

std::string ReplaceOrigin(std::string_view directory) {
  for (const std::string_view prefix : {"$ORIGIN", "${ORIGIN}"}) {
    if (directory.starts_with(prefix)) return "." + std::string(directory.substr(prefix.size()));
  }
  return std::string(directory);
}

}  // namespace

std::optional<ElfLayout> ReadElfLayout(RangeReader read) {
  const std::optional<Elf64_Ehdr> header = ReadElfHeader(read);
  if (!header || header->e_phentsize != sizeof(Elf64_Phdr)) return std::nullopt;
  ElfLayout layout;
  const uint64_t count = std::min<uint64_t>(header->e_phnum, kMaxSegmentCount);
  for (const Elf64_Phdr& program : ReadElfRecords<Elf64_Phdr>(read, header->e_phoff, count)) {
    const ElfSegment segment{program.p_offset, program.p_filesz, program.p_vaddr};
    if (program.p_type == PT_LOAD) layout.loaded_segments.push_back(segment);
    if (program.p_type == PT_DYNAMIC) layout.dynamic_segment = segment;
  }
  return layout;
}

ElfDependencies ReadElfDependencies(const ElfLayout& layout, RangeReader read) {
  ElfDependencies result;
  if (!layout.dynamic_segment) return result;
  std::vector<Elf64_Dyn> entries = ReadElfRecords<Elf64_Dyn>(
      read, layout.dynamic_segment->offset,
      std::min(layout.dynamic_segment->size / sizeof(Elf64_Dyn), kMaxDynamicEntryCount));
  entries.erase(std::ranges::find(entries, DT_NULL, &Elf64_Dyn::d_tag), entries.end());
  const auto table = std::ranges::find(entries, DT_STRTAB, &Elf64_Dyn::d_tag);
  if (table == entries.end()) return result;
  const uint64_t address = table->d_un.d_ptr;
  const auto segment = std::ranges::find_if(layout.loaded_segments, [&](const ElfSegment& loaded) {
    return address >= loaded.address && address - loaded.address < loaded.size;
  });
  if (segment == layout.loaded_segments.end()) return result;
  const uint64_t table_offset = segment->offset + (address - segment->address);

  for (const Elf64_Dyn& entry : entries) {
    const uint64_t offset = table_offset + entry.d_un.d_val;
    if (entry.d_tag == DT_NEEDED) {
      std::string name = ReadString(read, offset, kMaxNameBytes);
      if (!name.empty()) result.needed_names.push_back(std::move(name));
    } else if (entry.d_tag == DT_RUNPATH || entry.d_tag == DT_RPATH) {
      const std::string search_path = ReadString(read, offset, kMaxSearchPathBytes);
      result.search_directories.clear();
      for (const std::string_view directory : SplitText(search_path, ':')) {
        if (!directory.empty()) result.search_directories.push_back(ReplaceOrigin(directory));
      }
    }
  }
  return result;
}

}  // namespace zenith
