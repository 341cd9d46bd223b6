#include "worker/prefetch/heuristics/file_predictor.h"

#include <algorithm>
#include <bit>

#include "worker/prefetch/heuristics/library_predictor.h"
#include "worker/prefetch/heuristics/tuning.h"

namespace zenith {

std::vector<BlockRef> PredictBlocksInFile(const TreeReader& reader, const ReadEvent& event) {
  const bool is_file_start = event.offset == 0 && !MayBeElfFile(*event.file);
  const uint64_t window_bytes =
      std::clamp(std::bit_floor(kWindowPerReadByte * event.file_read_bytes),
                 is_file_start ? kFileStartBytes : kMinWindowBytes,
                 event.is_sequential ? kMaxSequentialWindowBytes : kMaxWindowBytes);
  // The window's end advances in steps, so that a sequential reader's blocks share requests.
  const uint64_t step_bytes = window_bytes / 4;
  const uint64_t end_offset = (event.end_offset + window_bytes) / step_bytes * step_bytes;
  const uint64_t begin_offset = event.offset - std::min(event.offset, window_bytes / 2);
  std::vector<FileExtent> extents =
      reader.GetExtents(*event.file, begin_offset, end_offset - begin_offset)
          .value_or(std::vector<FileExtent>());
  std::ranges::sort(extents, {}, [&](const FileExtent& item) {
    return item.file_offset >= event.offset ? item.file_offset - event.offset
                                            : 2 * (event.offset - item.file_offset);
  });
  return ListBlocks(extents);
}

}  // namespace zenith
