// The file `export` of a store that `zenith export` has written. See docs/format.md.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "format/entry.h"
#include "format/object_ref.h"

namespace zenith {

inline constexpr uint64_t kMaxExportIndexBytes = kGiB;

// The position of an object's bytes in a segment file.
struct ExportedObject {
  ObjectRef object;
  uint64_t segment_number = 0;
  uint64_t offset = 0;

  friend bool operator==(const ExportedObject&, const ExportedObject&) = default;
};

// Content of a pack that belongs to exported files. Small files share a block, so a position is the
// offset of a block in the pack times 2^32, plus an offset in the block's content.
struct ExportedRange {
  // `extent` must have a block.
  static ExportedRange FromExtent(const Extent& extent);
  friend auto operator<=>(const ExportedRange&, const ExportedRange&) = default;

  uint64_t pack_prefix = 0;
  uint64_t begin_position = 0;
  uint64_t end_position = 0;
};

// Sorts `ranges`, and joins those that overlap or are adjacent.
void MergeRanges(std::vector<ExportedRange>& ranges);

// Nothing but `manifest` is signed, so a reader verifies every object.
struct ExportIndex {
  // Returns null if the store lacks `hash`.
  const ExportedObject* FindObject(const Hash& hash) const;
  bool IsExported(const Extent& extent) const;
  friend bool operator==(const ExportIndex&, const ExportIndex&) = default;

  Hash store_id;  // Random, and the same in all later indexes of the store.
  std::string manifest;
  std::set<std::string> paths;          // As the user gave them.
  std::set<std::string> tags;           // Later exports follow them.
  std::map<uint64_t, Hash> revisions;   // The root catalogs of the exported revisions.
  std::string trace_index;              // Encoded, or empty.
  uint64_t last_segment_number = 0;     // Later segments are of an unfinished export.
  std::vector<ExportedObject> objects;  // In ascending order of their hashes.
  std::vector<ExportedRange> ranges;    // Merged.
};

std::string EncodeExportIndex(const ExportIndex& index);
// Returns kDataLoss if `bytes` are malformed, and kUnimplemented for a later version.
StatusOr<ExportIndex> DecodeExportIndex(std::string_view bytes);

inline std::string GetExportIndexPath(const std::string& store) { return store + "/export"; }
inline std::string GetSegmentDirectory(const std::string& store) { return store + "/segments"; }
inline std::string GetSegmentPath(const std::string& store, uint64_t segment_number) {
  return fmt::format("{}/{}", GetSegmentDirectory(store), segment_number);
}

}  // namespace zenith
