// Predicts which other files of its directories a job reads.
#pragma once

#include <absl/functional/function_ref.h>

#include "worker/prefetch/heuristics/heuristic_context.h"
#include "worker/prefetch/heuristics/tuning.h"

namespace zenith {

// A job that reads files in the order of their packs gets the following ones. For a job that reads
// most of a package in an order of its own, entering a directory predicts its files, and then the
// largest subtree that the job has just entered, or of which it has entered a second child. The
// budget must cover all of a directory or subtree, so the scope grows with success and shrinks to
// nothing on scattered reads. Not thread-safe.
class DirectoryPredictor {
 public:
  struct Query {
    const TreeReader& reader;  // Must not block.
    const ReadEvent& event;
    uint64_t available_bytes = 0;
    // True for the blocks that are not to be predicted.
    absl::FunctionRef<bool(const BlockRef&)> was_read;
    absl::FunctionRef<bool(std::string_view path)> is_traced;
  };

  // Call both for the first read of each file.
  std::vector<BlockRef> PredictFollowingFiles(const Query& query);
  std::vector<BlockRef> PredictEnteredDirectories(const Query& query);
  // Call afterwards, for every read.
  void RecordRead(const ReadEvent& event);
  // True while the job reads files in the order of their packs.
  bool IsSequential() const { return sequential_bytes_ >= kFileStartBytes; }
  size_t GetHistoryBytes() const {
    return directories_.GetMemoryBytes() + read_block_ends_.GetMemoryBytes();
  }

 private:
  struct DirectoryState {
    bool are_files_predicted = false;
    bool is_subtree_predicted = false;
  };

  RecentMap<size_t, DirectoryState> directories_{8192};  // By a hash of the root and the path.
  RecentSet<std::pair<Hash, uint32_t>> read_block_ends_{8192};  // By pack and offset.
  uint64_t sequential_bytes_ = 0;   // Of the files read in order. Any other file halves it.
  uint64_t next_window_bytes_ = 0;  // The sequential_bytes_ at which the window is extended.
};

}  // namespace zenith
