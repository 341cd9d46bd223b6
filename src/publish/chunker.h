#pragma once

#include <cstddef>
#include <string_view>
#include <vector>

namespace zenith {

// The shortest run of zero bytes that is stored as an extent without a block.
inline constexpr size_t kMinZeroRunBytes = size_t{64} << 10;

struct Chunk {
  size_t size = 0;
  bool is_zero_run = false;

  friend bool operator==(const Chunk&, const Chunk&) = default;
};

// Splits `content` into consecutive, non-empty chunks that cover it exactly.
//
// Every maximal run of at least kMinZeroRunBytes zeros becomes one chunk. The rest is cut by
// content-defined chunking (a gear hash with normalized sizes, as in FastCDC), so an insertion
// moves only the boundaries near it. Those chunks average about `target_bytes` and never exceed
// twice that; only one that precedes a zero run or the end is shorter than half of it.
//
// Readers do not depend on the boundaries, but deduplication does: changing this function makes the
// next publish store its large files again. Requires target_bytes >= 1024. Thread-safe.
std::vector<Chunk> SplitIntoChunks(std::string_view content, size_t target_bytes);

}  // namespace zenith
