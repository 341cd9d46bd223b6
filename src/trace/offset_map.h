// Maps the offsets of a file to those of its next build. journal/trace-inheritance.md compares the
// methods.
#pragma once

#include <cstdint>
#include <vector>

#include "format/elf_records.h"

namespace zenith {

// Returns the offset at the same fraction of a file whose size has changed. `old_size` is not 0.
inline uint64_t ScaleOffset(uint64_t offset, uint64_t old_size, uint64_t new_size) {
  return static_cast<uint64_t>(static_cast<__uint128_t>(offset) * new_size / old_size);
}

// A non-decreasing, piecewise linear function. Disjoint ranges thus stay disjoint, and a trace
// neither splits nor grows however often it is mapped. Immutable.
class OffsetMap {
 public:
  // Two offsets with corresponding content.
  struct Anchor {
    uint64_t old_offset = 0;
    uint64_t new_offset = 0;
  };

  // Interpolates between the ends of the files and the largest subset of `anchors` that has the
  // same order in both. `old_size` is not 0.
  OffsetMap(uint64_t old_size, uint64_t new_size, std::vector<Anchor> anchors = {});

  uint64_t MapOffset(uint64_t old_offset) const;

  uint64_t EstimateMemoryBytes() const { return sizeof(*this) + anchors_.size() * sizeof(Anchor); }

 private:
  std::vector<Anchor> anchors_;  // `old_offset` ascends strictly.
};

// Returns the bounds of the sections, and the starts of the symbols, that both files name. Accepts
// any bytes, and reads at most 200 MiB of each file. The result is empty unless both are ELF files.
std::vector<OffsetMap::Anchor> FindElfAnchors(RangeReader read_old, RangeReader read_new);

}  // namespace zenith
