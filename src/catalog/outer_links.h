// Hard links whose anchor lies above a subtree. Their distances count levels of the subtree's
// ancestors, so they name another anchor, and another file, once the subtree has other ancestors.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "catalog/tree_reader.h"

namespace zenith {

// Reads each distinct catalog once. `reader` must outlive it. Not thread-safe.
class AnchorScanner {
 public:
  explicit AnchorScanner(const TreeReader& reader) : reader_(reader) {}

  // Returns how many levels above `entry` the highest anchor of a link at or below it lies. That is
  // 1 for the directory that holds `entry`, and 0 if no anchor is outside `entry`.
  StatusOr<uint64_t> GetAnchorHeight(const Entry& entry) { return ScanEntry(entry, /*depth=*/0); }

 private:
  StatusOr<uint64_t> ScanEntry(const Entry& entry, size_t depth);
  // Returns the greatest height of the entries of `listing`.
  StatusOr<uint64_t> ScanListing(const Listing& listing, size_t depth);

  const TreeReader& reader_;
  absl::flat_hash_map<ObjectRef, uint64_t> heights_by_catalog_;
};

// Returns a copy of `entry` that shares no file with anything outside it. The names that one such
// file has within `entry` stay linked. `reader` must be able to load what `writer` has received.
StatusOr<Entry> DetachOuterLinks(const TreeReader& reader, const ObjectWriter& writer,
                                 const Entry& entry);

}  // namespace zenith
