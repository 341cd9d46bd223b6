// Fetches and decompresses the blocks that follow a sequential read.
#pragma once

#include <memory>

#include "worker/prefetch/heuristics/heuristic_context.h"
#include "worker/prefetch/heuristics/speculation_budget.h"

namespace zenith {

// A stream starts at the beginning of a file, and goes on while reads follow each other in a pack.
// The first read inside a window opens the next, twice as large, which continues into the following
// files once a job is running. Not thread-safe; never blocks.
class ReadAhead {
 public:
  explicit ReadAhead(const HeuristicContext& context);

  // Returns true if `event` starts or continues a stream.
  bool HandleRead(const ReadEvent& event);

 private:
  struct Window {
    uint64_t content_bytes = 0;
    bool has_successor = false;
  };
  using PackPosition = std::pair<Hash, uint32_t>;

  // Returns the size of the window that `event` opens, or 0.
  uint64_t RecordBlocks(const ReadEvent& event, bool is_in_stream);
  void OpenWindow(const ReadEvent& event, uint64_t content_bytes, bool may_leave_file);

  const HeuristicContext& context_;
  SpeculationBudget budget_;
  // The value is true if the block was read as part of a stream.
  RecentMap<PackPosition, bool> read_block_ends_{8192};
  RecentMap<Hash, std::shared_ptr<Window>> unread_blocks_{8192};
};

}  // namespace zenith
