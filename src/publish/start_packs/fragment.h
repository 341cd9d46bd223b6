#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "publish/deltas/delta.h"
#include "publish/start_packs/traced_files.h"
#include "trace/trace_model.h"

namespace zenith {

// Bytes that become one extent or one delta: a whole piece, or a run of pages in one.
struct Fragment {
  bool IsWholePiece() const { return size == piece->size; }
  // All of its bytes, unless it is a delta.
  uint64_t GetLiteralBytes() const { return size - CountMatchedBytes(matches); }
  // Whether it needs a part of a new block. Precedes WriteFragments.
  bool HasNewBytes() const { return !extent && GetLiteralBytes() > 0; }
  // Calls `visit` for each extent that it keeps in a published block. Precedes WriteFragments.
  void VisitKeptExtents(const auto& visit) const {
    if (extent) visit(*extent);
    for (const FileExtent& match : matches) visit(match.extent);
  }

  void VisitKeptExtents(const auto& visit) {
    if (extent) visit(*extent);
    for (FileExtent& match : matches) visit(match.extent);
  }

  TracedFile* file = nullptr;
  PreparedPiece* piece = nullptr;
  const Entry* predecessor = nullptr;  // Of `file`, if it has one.
  uint64_t offset = 0;                 // In the file.
  uint32_t size = 0;
  TraceMask traces = 0;  // Those that read it.
  // Ascends with the index of the first of those traces, and then with the position in it.
  uint64_t order = 0;

  Hash hash;
  std::vector<Extent> copies;       // Where the origin stores these bytes.
  bool has_published_copy = false;  // `file->base` or `predecessor` uses copies[0].
  Matches matches;                  // Only if it has no copies.
  std::optional<Extent> extent;     // The copy that is kept, or the new one of its literals.
};

}  // namespace zenith
