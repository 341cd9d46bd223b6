// A summary of what a trace reads, for cheap comparisons.
#pragma once

#include <cstdint>
#include <vector>

#include "format/trace.h"

namespace zenith {

// A set of regions of files. Each region costs a cold worker about one request. Metadata steps are
// ignored, because the kernel's caches hide them at random. Takes 8 bytes per region, at most 16 MB
// for one trace.
class Footprint {
 public:
  static constexpr uint64_t kBlockRegionBytes = 128 * kKiB;
  static constexpr uint64_t kWholeFileRegionBytes = UINT64_MAX;

  Footprint() = default;
  Footprint(const PathTable& paths, std::span<const TraceSet::Step> steps,
            uint64_t region_bytes = kBlockRegionBytes);

  size_t size() const { return regions_.size(); }

  void AddRegions(const Footprint& other);
  void RemoveRegions(const Footprint& other);

  // Returns the number of these regions that `other` has too.
  size_t CountCommonRegions(const Footprint& other) const;

  // Returns the fraction of these regions that `other` has too, or 0 if there are none.
  double GetFractionIn(const Footprint& other) const;

  // Returns the size of the intersection divided by that of the union.
  double GetSimilarity(const Footprint& other) const;

  // Returns a MinHash sketch: the `max_size` regions with the lowest hashes.
  Footprint BuildSketch(size_t max_size) const;

  // Estimates GetSimilarity of the footprints from which this and `other` were built with
  // BuildSketch(`max_size`).
  double EstimateSimilarity(const Footprint& other, size_t max_size) const;

  friend bool operator==(const Footprint&, const Footprint&) = default;

 private:
  std::vector<uint64_t> regions_;  // Hashes that are valid in this process, in ascending order.
};

}  // namespace zenith
