// The unit of work that flows through a publish.
#pragma once

#include <cstdint>
#include <functional>
#include <future>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "catalog/tree_reader.h"
#include "publish/deltas/delta.h"
#include "publish/source.h"

namespace zenith {

// The content of one future extent: a whole small file, a chunk of a large one, or a run of zeros.
struct Piece {
  // False if zeros or `start_extents` make up all of it.
  bool NeedsBlock() const {
    uint64_t covered_bytes = 0;
    for (const FileExtent& next : start_extents) covered_bytes += next.extent.length;
    return !is_zero_run && covered_bytes < bytes.size();
  }

  std::string_view bytes;  // In the buffer of its batch.
  bool is_zero_run = false;
  // The published file at the same path has these bytes at the same offset, stored as copies[0]
  // or as `matches`.
  bool is_unchanged = false;
  Hash hash;
  std::vector<Extent> copies;  // Where the origin already stores these bytes.
  // The parts that are read from start blocks, with ascending offsets from the start of the piece.
  std::vector<FileExtent> start_extents;
  // The parts that its predecessor has, with offsets in the file. Only if it has neither copies nor
  // start extents.
  Matches matches;
};

// A piece without its bytes, and its range in the file.
struct PreparedPiece {
  uint64_t offset = 0;
  uint64_t size = 0;
  Piece piece;
};

// Passes the hash of a file's content from one segment to the next.
struct HashChainLink {
  std::shared_ptr<Hasher> hasher;
  std::shared_future<void> previous_done;  // Not valid for the first segment.
  std::promise<void> done;
};

// An item of the source, or one segment of a file that is too large for a batch.
struct BatchItem {
  bool IsLastSegment() const {
    return offset + length == source.entry.size || !source.entry.is_file() || source.is_published;
  }

  SourceItem source;                  // The last segment of a file gains its content hash.
  std::shared_ptr<const Entry> base;  // The published entry at the same path, or null.
  // If set, returns the file's counterpart in an earlier release, or null.
  std::function<EntryPtr()> find_predecessor;
  uint64_t offset = 0;
  uint64_t length = 0;
  std::vector<Piece> pieces;  // They cover the segment, in order.
};

// Consecutive items of a source. A segment of a split file is alone in its batch.
struct Batch {
  std::vector<BatchItem> items;
  uint64_t content_bytes = 0;
  std::unique_ptr<char[]> buffer;
  std::optional<HashChainLink> hash_chain;  // Present if the item is a segment of a split file.
};

}  // namespace zenith
