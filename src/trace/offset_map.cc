#include "trace/offset_map.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <functional>
#include <string_view>

#include "base/text.h"
#include "trace/tuning.h"

namespace zenith {
namespace {

using Anchor = OffsetMap::Anchor;

constexpr uint64_t kMaxSectionCount = 1024;
constexpr uint64_t kMaxSectionNameTableBytes = 64 * kKiB;
constexpr uint64_t kMaxSymbolCount = 2'000'000;
constexpr uint64_t kMaxSymbolNameTableBytes = 128 * kMiB;
constexpr size_t kMaxNameBytes = 1024;  // Longer names are compared by this prefix.

// A hash of a name, and a file offset.
using NamedOffsets = std::vector<std::pair<size_t, uint64_t>>;

size_t HashName(std::string_view name_table, uint64_t offset) {
  const std::string_view name =
      name_table.substr(std::min<uint64_t>(offset, name_table.size()), kMaxNameBytes);
  return std::hash<std::string_view>()(name.substr(0, name.find('\0')));
}

class ElfFile {
 public:
  explicit ElfFile(RangeReader read) : read_(read) {
    const std::optional<Elf64_Ehdr> header = ReadElfHeader(read);
    if (!header || header->e_shentsize != sizeof(Elf64_Shdr)) return;
    sections_ = ReadElfRecords<Elf64_Shdr>(read, header->e_shoff,
                                           std::min<uint64_t>(header->e_shnum, kMaxSectionCount));
    section_names_ = ReadSection(header->e_shstrndx, kMaxSectionNameTableBytes);
  }

  // Returns null if the file has no section of `type`.
  const Elf64_Shdr* FindSection(uint32_t type) const {
    const auto found = std::ranges::find(sections_, type, &Elf64_Shdr::sh_type);
    return found == sections_.end() ? nullptr : &*found;
  }

  NamedOffsets ListSectionBounds() const {
    NamedOffsets bounds;
    for (const Elf64_Shdr& section : sections_) {
      if (section.sh_type == SHT_NOBITS || section.sh_size == 0) continue;
      const size_t name_hash = HashName(section_names_, section.sh_name);
      bounds.emplace_back(name_hash, section.sh_offset);
      bounds.emplace_back(~name_hash, section.sh_offset + section.sh_size);
    }
    return bounds;
  }

  NamedOffsets ListSymbols(const Elf64_Shdr& table) const {
    NamedOffsets symbols;
    const std::string names = ReadSection(table.sh_link, kMaxSymbolNameTableBytes);
    const uint64_t count = std::min<uint64_t>(table.sh_size / sizeof(Elf64_Sym), kMaxSymbolCount);
    for (const Elf64_Sym& symbol : ReadElfRecords<Elf64_Sym>(read_, table.sh_offset, count)) {
      if (symbol.st_size == 0 || symbol.st_shndx == SHN_UNDEF ||
          symbol.st_shndx >= sections_.size() || symbol.st_name >= names.size()) {
        continue;
      }
      const Elf64_Shdr& section = sections_[symbol.st_shndx];
      const uint64_t section_offset = symbol.st_value - section.sh_addr;
      if (section.sh_type == SHT_NOBITS || section_offset >= section.sh_size) continue;
      symbols.emplace_back(HashName(names, symbol.st_name), section.sh_offset + section_offset);
    }
    return symbols;
  }

 private:
  std::string ReadSection(uint64_t index, uint64_t max_bytes) const {
    if (index >= sections_.size()) return "";
    return read_(sections_[index].sh_offset, std::min(sections_[index].sh_size, max_bytes));
  }

  const RangeReader read_;
  std::vector<Elf64_Shdr> sections_;
  std::string section_names_;
};

void AppendMatches(const NamedOffsets& old_offsets, const NamedOffsets& new_offsets,
                   std::vector<Anchor>& anchors) {
  absl::flat_hash_map<size_t, uint64_t> unmatched(old_offsets.begin(), old_offsets.end());
  for (const auto& [name_hash, new_offset] : new_offsets) {
    if (const auto node = unmatched.extract(name_hash)) {
      anchors.push_back({node.mapped(), new_offset});
    }
  }
}

// Returns the longest subsequence of `anchors` in which both offsets ascend strictly.
std::vector<Anchor> SelectOrderedAnchors(std::vector<Anchor> anchors) {
  std::ranges::sort(anchors, {}, [](const Anchor& anchor) {
    return std::pair(anchor.old_offset, ~anchor.new_offset);
  });
  // Element N ends the subsequence of length N + 1 that has the smallest last `new_offset`.
  std::vector<size_t> last_indexes;
  std::vector<size_t> previous_indexes(anchors.size());
  for (size_t index = 0; index < anchors.size(); ++index) {
    const auto next = std::ranges::partition_point(last_indexes, [&](size_t last_index) {
      return anchors[last_index].new_offset < anchors[index].new_offset;
    });
    if (next != last_indexes.begin()) previous_indexes[index] = *std::prev(next);
    (next == last_indexes.end() ? last_indexes.emplace_back() : *next) = index;
  }
  std::vector<Anchor> selected(last_indexes.size());
  size_t index = last_indexes.empty() ? 0 : last_indexes.back();
  for (auto anchor = selected.rbegin(); anchor != selected.rend(); ++anchor) {
    *anchor = anchors[std::exchange(index, previous_indexes[index])];
  }
  return selected;
}

}  // namespace

OffsetMap::OffsetMap(uint64_t old_size, uint64_t new_size, std::vector<Anchor> anchors)
    : anchors_(1) {
  std::erase_if(anchors, [&](const Anchor& anchor) {
    return anchor.old_offset == 0 || anchor.old_offset >= old_size || anchor.new_offset > new_size;
  });
  anchors = SelectOrderedAnchors(std::move(anchors));
  anchors.push_back({old_size, new_size});
  for (const Anchor& anchor : anchors) {
    if (anchors_.size() >= 2) {
      const Anchor& earlier = anchors_[anchors_.size() - 2];
      if (anchor.old_offset - earlier.old_offset < trace_tuning::kMinAnchorDistanceBytes &&
          anchor.new_offset - earlier.new_offset < trace_tuning::kMinAnchorDistanceBytes) {
        anchors_.pop_back();
      }
    }
    anchors_.push_back(anchor);
  }
}

uint64_t OffsetMap::MapOffset(uint64_t old_offset) const {
  const auto next = std::ranges::upper_bound(anchors_, old_offset, {}, &Anchor::old_offset);
  const Anchor& previous = *std::prev(next);
  if (next == anchors_.end()) return previous.new_offset;
  return previous.new_offset + ScaleOffset(old_offset - previous.old_offset,
                                           next->old_offset - previous.old_offset,
                                           next->new_offset - previous.new_offset);
}

std::vector<Anchor> FindElfAnchors(RangeReader read_old, RangeReader read_new) {
  const ElfFile old_file(read_old);
  const ElfFile new_file(read_new);
  std::vector<Anchor> anchors;
  AppendMatches(old_file.ListSectionBounds(), new_file.ListSectionBounds(), anchors);
  // SHT_SYMTAB includes the symbols of SHT_DYNSYM, but a stripped file lacks it.
  for (const uint32_t type : {SHT_SYMTAB, SHT_DYNSYM}) {
    const Elf64_Shdr* old_table = old_file.FindSection(type);
    const Elf64_Shdr* new_table = new_file.FindSection(type);
    if (old_table == nullptr || new_table == nullptr) continue;
    AppendMatches(old_file.ListSymbols(*old_table), new_file.ListSymbols(*new_table), anchors);
    break;
  }
  return anchors;
}

}  // namespace zenith
