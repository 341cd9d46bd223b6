// zstd frames. Thread-safe: each thread keeps its own zstd contexts.
#pragma once

#include <span>
#include <string>
#include <string_view>

#include "base/status.h"

namespace zenith {

// Returns `data` as one zstd frame. `has_raw_literals` omits the Huffman stage, which makes the
// frame larger and faster to decompress; every zstd decoder reads it.
std::string Compress(std::string_view data, int level, bool has_raw_literals = false);

// Fills `output` exactly. A malformed frame, or content of another size, is kDataLoss.
Status DecompressInto(std::string_view frame, std::span<char> output);
StatusOr<std::string> Decompress(std::string_view frame, size_t content_size);
// Returns the size of the frame, which may be skippable, at the start of `data`.
StatusOr<size_t> GetFirstFrameSize(std::string_view data);
// Decompresses the frame at the start of `data`, which must state a size up to `max_content_size`.
StatusOr<std::string> DecompressFirstFrame(std::string_view data, size_t max_content_size);

}  // namespace zenith
