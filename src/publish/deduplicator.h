#pragma once

#include <memory>
#include <vector>

#include "base/recent_map.h"
#include "publish/batch.h"
#include "publish/reuse_policy.h"
#include "publish/tree_assembler.h"

namespace zenith {

// Gives every piece an extent: a copy at the origin, an earlier piece of this publish, or a new
// location in the pack writer. A delta gets its matches, and such a location for its literals. It
// holds two windows of 64 MiB of content for the ReusePolicy, and remembers the last one to two
// million new pieces. Not thread-safe. The arguments must outlive it.
class Deduplicator {
 public:
  Deduplicator(const ReuseOptions& reuse_options, const LayoutOptions& layout_options,
               PackWriter& pack_writer, TreeAssembler& assembler, PublishStats& stats);

  // Takes the batches in source order.
  Status AddBatch(std::shared_ptr<Batch> batch);
  // Passes the remaining items to the assembler.
  Status Finish();

 private:
  using Window = std::vector<std::shared_ptr<Batch>>;

  // A piece that this publish stores.
  struct LocalPiece {
    // The values of new_bytes_, new_shared_bytes_ and written_bytes_ before it.
    uint64_t position = 0;
    uint64_t shared_position = 0;
    uint64_t written_position = 0;
    PieceLocation location;  // Without a block until its window is written.
  };

  // Shows the open window to the policy, and writes the one before it.
  Status CloseWindow();
  ReuseCandidate MakeCandidate(const Piece& piece, uint64_t file_size);
  void AppendCandidates(const Piece& piece, uint64_t file_size,
                        std::vector<ReuseCandidate>& candidates);
  Status WriteWindow(const Window& window);
  PlannedExtent WritePiece(const Piece& piece, int decision, uint64_t file_size);
  // Removes the matches that `decisions` abandon. `piece` starts at `offset` in its file.
  void ApplyDecisions(std::span<const int> decisions, uint64_t offset, Piece& piece);
  void WriteDelta(const Piece& piece, uint64_t offset, uint64_t file_size,
                  std::vector<PlannedExtent>& extents);

  ReusePolicy policy_;
  // The blocks and packs of this publish do not exist yet when the policy runs, so ranges of
  // positions of these sizes stand in for them.
  const uint64_t block_bytes_;
  const uint64_t region_bytes_;
  const uint64_t restart_bytes_;
  PackWriter& pack_writer_;
  TreeAssembler& assembler_;
  PublishStats& stats_;

  Window open_window_;
  uint64_t open_window_bytes_ = 0;
  Window closed_window_;
  uint64_t new_bytes_ = 0;
  uint64_t new_shared_bytes_ = 0;  // Those in pieces that share a block.
  uint64_t written_bytes_ = 0;
  RecentMap<Hash, LocalPiece> local_pieces_;
};

}  // namespace zenith
