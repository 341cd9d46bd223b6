// A delta stores a range of a changed file as **matches**, which are extents in the blocks of its
// predecessor, and **literals**, the bytes between those, which a new block holds back to back.
// Readers see ordinary extents.
#pragma once

#include <functional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "catalog/tree_reader.h"

namespace zenith {

// A purge finds the copies that no catalog names by the windows of this size at which a file is
// cut. With the smallest --block-size, a chunk of 2 KiB still holds one.
inline constexpr size_t kScanWindowBytes = 1024;

// A smaller range cannot hold a window each for its matches and its literals.
inline constexpr size_t kMinDeltaBytes = 2 * kScanWindowBytes;

// Disjoint, in ascending order, and each with a block.
using Matches = std::vector<FileExtent>;

uint64_t CountMatchedBytes(const Matches& matches);
// Whether `matches` cover at least half of a range of `size` bytes.
inline bool IsMostlyMatched(const Matches& matches, uint64_t size) {
  return 2 * CountMatchedBytes(matches) >= size;
}

// Calls `visit` with the file offset and the length of each literal in the given range of the file.
void VisitLiterals(const Matches& matches, uint64_t file_offset, uint64_t size,
                   const std::function<void(uint64_t offset, uint64_t length)>& visit);

// Appends the literals of `content`, which starts at `file_offset`, to `output`.
void AppendLiterals(const Matches& matches, uint64_t file_offset, std::string_view content,
                    std::string& output);

// Returns the extents of the range that starts at `file_offset`. `literals` is where all of its
// literals are stored, and has length 0 if there are none.
std::vector<FileExtent> ListDeltaExtents(const Matches& matches, uint64_t file_offset,
                                         Extent literals);

// Shortens or removes matches until the literals, and the matches in each block, hold a whole scan
// window of the file that is not one repeated byte. Without that, a purge could not find a short
// secret once its revisions have expired. `content` starts at `file_offset`. Idempotent.
void PreserveScanWindows(std::string_view content, uint64_t file_offset, Matches& matches);

}  // namespace zenith
