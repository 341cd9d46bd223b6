// Predicts the reads that no trace holds from a job's past ones. docs/prefetch.md gives the
// overview.
#pragma once

#include <deque>

#include "worker/prefetch/access_observer.h"
#include "worker/prefetch/heuristics/catalog_predictor.h"
#include "worker/prefetch/heuristics/directory_predictor.h"
#include "worker/prefetch/heuristics/library_predictor.h"

namespace zenith {

// The last few paths of one kind of access. Not thread-safe.
class RecentPaths {
 public:
  static constexpr size_t kCapacity = 4;

  void Add(const TreePath& path);
  size_t size() const { return paths_.size(); }
  // Returns how many leading names `path` shares with all of them.
  size_t GetCommonDepth(const TreePath& path) const;

 private:
  std::deque<TreePath> paths_;
};

// Filters reads down to those that touch new blocks, shows these to the predictors, and submits
// their guesses. The predictors for the LAN run on the reader's thread, because that takes less
// time than waking another. Not thread-safe; never blocks.
class Heuristics {
 public:
  // The state of the job's replay.
  struct TraceState {
    bool holds_access = false;
    bool is_followed = false;  // The job has read a traced file lately.
    absl::FunctionRef<bool(std::string_view path)> holds_path;
  };

  explicit Heuristics(HeuristicContext context) : context_(std::move(context)) {}

  void ObserveAccess(const Access& access, const TraceState& traces);

  // Returns the memory that grows with each read. Clearing the history only causes repeated
  // guesses.
  size_t GetHistoryBytes() const {
    return read_blocks_.GetMemoryBytes() + files_.GetMemoryBytes() + directories_.GetHistoryBytes();
  }
  void ClearHistory() {
    read_blocks_.Clear();
    files_.Clear();
    directories_ = {};
  }

 private:
  struct FileState {
    uint64_t read_bytes = 0;
    uint64_t max_offset = 0;  // Of any read.
  };

  void ObserveListing(const Access& access);
  // Returns nothing if `access` touches no new block.
  std::optional<ReadEvent> MakeEvent(const Access& access);
  // Finds the new packs of `event`, and credits its bytes to the budgets.
  void RecordUntracedRead(ReadEvent& event, const TraceState& traces);
  void PredictBlocks(const ReadEvent& event, const TraceState& traces);
  void PredictPacks(const ReadEvent& event);
  void SubmitUnreadBlocks(const PrefetchStreamPtr& stream, std::vector<BlockRef> blocks);

  const HeuristicContext context_;
  RecentSet<Hash> read_blocks_{16384};
  RecentMap<size_t, FileState> files_{16384};  // By a hash of the root and the path.
  RecentPaths recent_files_;
  RecentPaths recent_directories_;
  std::optional<ReadEvent> deferred_first_read_;  // Held until `is_in_job` is set.

  const PrefetchStreamPtr file_stream_ = MakeStream({.limits = kFileLimits});
  // Only a sequential reader uses its blocks before the cache of decompressed ones evicts them.
  const PrefetchStreamPtr sequential_stream_ =
      MakeStream({.budget = file_stream_->budget, .limits = kFileLimits, .should_decode = true});
  const PrefetchStreamPtr directory_stream_ =
      MakeStream({.limits = kDirectoryLimits, .should_decode = true});
  const PrefetchStreamPtr unlikely_pack_stream_ =
      MakeStream({.target = PrefetchTarget::kSite, .limits = kUnlikelyPackLimits});
  const PrefetchStreamPtr likely_pack_stream_ =
      MakeStream({PrefetchTarget::kSite, unlikely_pack_stream_->budget, kLikelyPackLimits});
  int remaining_startup_misses_ = 0;
  DirectoryPredictor directories_;
  CatalogPredictor catalogs_{context_};
  LibraryPredictor libraries_{context_};
};

}  // namespace zenith
