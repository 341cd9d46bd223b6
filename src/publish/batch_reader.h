#pragma once

#include <bit>

#include "catalog/tree_reader.h"
#include "publish/batch.h"
#include "publish/deltas/delta_finder.h"
#include "publish/origin_client.h"

namespace zenith {

// Turns the files of a batch into pieces: reads, chunks and hashes them, and finds their stored
// copies and their matches. Thread-safe. The arguments must outlive it.
class BatchReader {
 public:
  BatchReader(OriginClient& origin, const TreeReader& base_reader, DeltaFinder& delta_finder,
              size_t chunk_bytes)
      : origin_(origin),
        base_reader_(base_reader),
        delta_finder_(delta_finder),
        chunk_bytes_(std::bit_floor(chunk_bytes)) {}

  // Fails if a file holds a private key. Blocks until the preceding segment of a split file is
  // hashed, so calls must start in the order of the batches.
  Status ReadBatch(Batch& batch) const;

 private:
  Status ReadItems(Batch& batch) const;
  // `buffer` holds the segment and kKeyTextBytes more.
  Status ReadSegment(BatchItem& item, char* buffer, HashChainLink* hash_chain) const;
  Status FindCopies(Batch& batch) const;
  // Marks the pieces that the published file at the same path has too.
  Status MarkUnchangedPieces(BatchItem& item) const;
  // Unmarks the pieces whose packs the origin has lost, so that publishing again repairs them.
  Status UnmarkLostPieces(Batch& batch) const;

  OriginClient& origin_;
  const TreeReader& base_reader_;
  DeltaFinder& delta_finder_;
  // A power of two, because a purge searches for the edges of the chunks of each possible size.
  const size_t chunk_bytes_;
};

}  // namespace zenith
