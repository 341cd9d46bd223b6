// Seeded generators of valid entries, which favour the edge values of every field.
#pragma once

#include <random>

#include "format/entry.h"

namespace zenith {

class EntryGenerator {
 public:
  explicit EntryGenerator(uint64_t seed) : random_(seed) {}

  // Returns a number from 0 to `max_value`.
  uint64_t GenerateNumber(uint64_t max_value);
  std::string GenerateName();
  std::vector<Extent> GenerateExtents(size_t count);
  // A file with inline extents, or a symlink.
  Entry GenerateLeafEntry();
  // Up to `max_depth` levels of inline listings, with shards and extent page references too.
  ListingPtr GenerateListing(int max_depth);

 private:
  std::string GenerateText(size_t max_size);
  ObjectRef GenerateObjectRef();
  BlockRef GenerateBlock();

  std::mt19937_64 random_;
  std::vector<BlockRef> blocks_;
};

}  // namespace zenith
