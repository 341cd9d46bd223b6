// Predicts one job's requests from the traces of one release, without I/O.

#pragma once

#include <deque>
#include <optional>

#include "absl/container/flat_hash_set.h"
#include "worker/prefetch/trace/trace_ranking.h"
#include "worker/prefetch/waste_budget.h"

namespace zenith {

// A trace predicts which units a job reads much better than when. So there are two kinds of
// prediction, which the caller takes as fast as their budgets allow, and never wait for the job.
// Not thread-safe.
class TraceReplay {
 public:
  enum class Kind {
    // After a miss: what follows it in a trace and, if it was out of order, the rest of its file,
    // its directory and the package that the job has entered.
    kNearby,
    // The order of the leading trace: from the job's position or, if it has none, from the start.
    kOrdered,
  };

  // `model` must outlive this object, and have a trace.
  explicit TraceReplay(const TraceModel& model);

  // The job has looked up or read a file that some trace reads. Call before ObserveUnit.
  void ObserveFile(uint32_t path_index);
  // The job has requested `unit`. Returns true if that had not been predicted. The job's use of
  // predicted units is invisible, so a read of one stands for its chunk, whose units are appended
  // to `inferred_units`. Those of a file whose read the kernel would report wait for that report.
  bool ObserveUnit(uint32_t unit, std::vector<uint32_t>& inferred_units);
  // Like both, for a read of a predicted `unit` that the kernel has only reported. `unit` itself is
  // appended too, unless it was before.
  void ObserveHiddenRead(uint32_t unit, std::vector<uint32_t>& inferred_units);

  // See ReadPattern::is_dense.
  void SetDense(bool is_dense) { is_dense_ = is_dense; }
  // Other jobs of the mount preload the same files, and then get the reports of their reads.
  void SetShared(bool is_shared) { is_shared_ = is_shared; }
  // True for a dense job that no trace describes. It probably uses what any similar trace does.
  bool IsNewDenseJob() const { return is_dense_ && ranking_.selection().agreeing_traces == 0; }

  // See TraceAttributes::is_sampled.
  bool IsLeaderSampled() const { return model_.GetAttributes(ranking_.leader()).is_sampled; }
  // True if a trace holds the job's files so far, nearly in its order.
  bool FollowsOneTrace() const;

  // See TraceRanking.
  bool IsUnordered() const { return ranking_.IsUnordered(); }
  uint32_t GetDistantMissCount() const { return ranking_.GetDistantMissCount(); }
  // Returns the available bytes of `budget` that predictions of `kind` must leave unspent.
  uint64_t GetReservedBytes(Kind kind, const WasteBudget& budget) const;

  // True if the leading trace holds `unit`, and the job follows the order of that trace.
  bool IsInFollowedOrder(uint32_t unit) const {
    const int leader = ranking_.leader();
    return !IsUnordered() && ranking_.IsInOrder(leader) &&
           (model_.units()[unit].traces >> leader & 1) != 0;
  }
  // Returns the next chunk, or nothing. No unit is returned twice.
  std::vector<uint32_t> TakeChunk(Kind kind);
  // Returns the units further ahead whose packs should cross the WAN now.
  std::vector<uint32_t> TakeDistantUnits();
  // Returns the units that were predicted or requested.
  std::vector<uint32_t> ListTakenUnits() const;
  // Makes every unit that the job has not read available to TakeChunk again.
  void ForgetChunks();

 private:
  struct UnitState {
    uint32_t chunk_number : 27 = 0;  // One more than its index in chunks_[chunk_kind], or 0.
    uint32_t chunk_kind : 1 = 0;
    uint32_t is_observed : 1 = 0;
    uint32_t is_inferred : 1 = 0;
    uint32_t is_distant : 1 = 0;
    uint32_t is_deferred : 1 = 0;  // It is inferred as soon as its file is used.
  };
  struct Chunk {
    std::vector<uint32_t> units;  // Empty once they are inferred.
    uint64_t cost_bytes = 0;
    bool has_content = false;
    bool is_read = false;
    bool has_extended_slow_start = false;
  };
  // The units from `index` to `end_index`, in the order of `trace` or, if that is -1, of the model.
  struct Cursor {
    int trace = -1;
    uint32_t index = 0;
    uint32_t end_index = 0;
    // If set, it takes the units of these traces instead of the ranking's selection.
    TraceMask traces = 0;
    // Programs differ most in the names that they probe, so only these traces' names are taken.
    TraceMask name_traces = 0;
  };

  bool IsTaken(uint32_t unit) const {
    return states_[unit].chunk_number != 0 || states_[unit].is_observed;
  }
  void FillNearbyChunk();
  void FillOrderedChunk();
  // Returns the packages of the eligible traces, the most profitable one to prefetch last.
  std::vector<Cursor> RankPackages() const;
  // Raises the limit of `slow_start_` if its earlier traces lack `read_unit`: once per chunk of
  // kOrdered, and for a miss in the leader's order while that limit is reached.
  void ExtendSlowStart(uint32_t read_unit);
  void InferChunks(uint32_t read_unit, std::vector<uint32_t>& inferred_units);
  void InferUnit(uint32_t unit, std::vector<uint32_t>& inferred_units);
  void RecordFileUse(uint32_t path_index, std::vector<uint32_t>& inferred_units);
  // A job reads either all files of one class with read(2), or maps all of them.
  size_t GetFileClass(uint32_t path_index) const;
  // True if the job's reads are reported, and have not shown it to be dense.
  bool IsSparse() const { return !reported_classes_.empty() && !is_dense_; }
  // Returns the outermost directory of `path` that the job had not been in, with a trailing slash.
  std::string_view EnterDirectories(std::string_view path);
  void AddNearbyCursors(uint32_t path_index, std::string_view entered_directory);
  void AddUrgentCursors(std::span<const Cursor> cursors);
  bool IsSelected(const Cursor& cursor, uint32_t unit) const;
  // Returns the largest subtree of at most `max_bytes` around `unit`, or else its part of its file.
  Cursor FindGroup(uint32_t unit, uint64_t max_bytes) const;
  Cursor FindFileGroup(uint32_t unit) const;
  uint64_t GetMaxPackageBytes() const;
  // Adds units to the last chunk of `kind` while `remaining_bytes` last.
  void TakeUnits(Cursor& cursor, Kind kind, int64_t& remaining_bytes);

  const TraceModel& model_;
  TraceRanking ranking_;
  std::vector<UnitState> states_;
  std::array<std::vector<Chunk>, 2> chunks_;  // By kind.
  absl::flat_hash_set<std::string_view> entered_directories_;
  std::deque<Cursor> nearby_cursors_;  // The most urgent first.
  std::array<Cursor, 2> groups_;  // By kind: the rest of the group that the last chunk ended in.
  std::vector<bool> observed_files_;  // By path: those that the ranking has seen.
  std::vector<bool> used_files_;      // By path: those that were requested or reported.
  absl::flat_hash_set<size_t> reported_classes_;
  Cursor ordered_cursor_;
  // The rest of RankPackages. It replaces `ordered_cursor_` for an unordered, dense job.
  std::optional<std::vector<Cursor>> packages_;
  bool was_unordered_ = false;
  bool is_dense_ = false;
  bool is_shared_ = false;
  // Limits the content that only a new leader predicts, because a single file can change the
  // leader.
  struct SlowStart {
    bool IsExhausted() const { return new_bytes >= max_new_bytes; }

    TraceMask earlier_traces = UINT32_MAX;
    size_t first_chunk_index = 0;
    uint64_t new_bytes = 0;         // Content that was taken and that `earlier_traces` lack.
    bool is_last_chunk_new = true;  // Over half of the last chunk counted towards `new_bytes`.
    uint64_t max_new_bytes = UINT64_MAX / 2;
  };
  SlowStart slow_start_{.is_last_chunk_new = false};
  uint64_t ordered_bytes_ = 0;   // Of all chunks of kOrdered.
  uint64_t progress_bytes_ = 0;  // The cost of the observed and the inferred units.
  uint64_t distant_bytes_ = 0;
  uint64_t next_distant_progress_bytes_ = 0;
};

}  // namespace zenith
