#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "publish/start_packs/traced_files.h"
#include "trace/trace_model.h"

namespace zenith {

// Traced bytes that become one extent: a whole piece, or a run of pages in one.
struct Fragment {
  bool IsWholePiece() const { return size == piece->size; }

  TracedFile* file = nullptr;
  PreparedPiece* piece = nullptr;
  const Entry* predecessor = nullptr;  // Of `file`, if it has one.
  uint64_t offset = 0;                 // In the file.
  uint32_t size = 0;
  TraceMask traces = 0;  // Those that read it. Never 0.
  // Ascends with the index of the first of those traces, and then with the position in it.
  uint64_t order = 0;

  Hash hash;
  std::vector<Extent> copies;       // Where the origin stores these bytes.
  bool has_published_copy = false;  // `file->base` or `predecessor` uses copies[0].
  std::optional<Extent> extent;     // The copy that is kept, or the new one.
};

}  // namespace zenith
