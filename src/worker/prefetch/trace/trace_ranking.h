// Judges how well each trace of a release explains one job.

#pragma once

#include <array>

#include "absl/functional/function_ref.h"
#include "trace/trace_model.h"

namespace zenith {

// A trace's cost is the number of bits that it needs to encode the files that the job reads: none
// for the next one in its order, the logarithm of the distance for another one that it holds, and
// more for one that it lacks. So the smallest trace with the closest order leads, and neither a
// scan of the release nor a false trace displaces it. Pages do not count, because they differ
// between runs and builds of one program. Not thread-safe.
class TraceRanking {
 public:
  // `model` must outlive this object, and have a trace.
  explicit TraceRanking(const TraceModel& model);

  // Call when the job first uses a file that some trace reads; with `is_miss`, that was not
  // predicted. The job may have read the units for which `is_hidden` is true without a request.
  void ObserveFile(uint32_t path_index, bool is_miss, absl::FunctionRef<bool(uint32_t)> is_hidden);

  // A job that reads only parts of its packages often skips or reorders some, so it counts as
  // unordered later.
  void SetSparse(bool is_sparse) { is_sparse_ = is_sparse; }

  // The trace whose order the job follows best.
  int leader() const { return leader_; }
  // The index in the order of `trace` of the last observed file that it holds.
  uint32_t GetPosition(int trace) const { return scores_[trace].position; }
  // The traces that are not much larger than the best one.
  TraceMask eligible_traces() const { return eligible_traces_; }
  // Returns the best of those that read the file at `path_index`, or -1.
  int FindBestReader(uint32_t path_index) const;
  // True if `trace` had the last observed file next in its order.
  bool IsInOrder(int trace) const { return scores_[trace].is_in_order; }
  // The number of misses that lay in another package than the leader's order predicted.
  uint32_t GetDistantMissCount() const { return scores_[leader_].distant_miss_count; }
  // True while no trace tells when the job reads a file.
  bool IsUnordered() const { return is_unordered_; }

  // If some traces hold all of the job's files, the files on which the best of them agree are
  // predicted. Otherwise the job is a new program, and the union of the few traces that together
  // hold its files is.
  struct Selection {
    bool Holds(const TraceModel& model, uint32_t unit) const {
      const TraceUnit& item = model.units()[unit];
      if ((item.traces & traces) == 0) return false;
      return item.kind != StepKind::kRead ||
             (model.GetReaders(item.path_index) & agreeing_traces) == agreeing_traces;
    }
    friend bool operator==(const Selection&, const Selection&) = default;

    TraceMask traces = 0;           // One of these must hold the unit.
    TraceMask agreeing_traces = 0;  // All of these must read its file.
  };
  const Selection& selection() const { return selection_; }

 private:
  struct Score {
    double total_bits = 0;
    double recent_bits = 0;
    uint32_t lacked_count = 0;
    uint32_t jump_count = 0;  // Files out of order that were missed or far away.
    uint32_t distant_miss_count = 0;
    uint32_t in_order_count = 0;  // Of the files that advanced `position` since a jump.
    uint32_t position = 0;
    bool is_in_order = false;
  };

  bool IsNextInOrder(int trace, uint32_t position,
                     absl::FunctionRef<bool(uint32_t)> is_hidden) const;
  // Returns the member of `traces` with the lowest `bits`, or -1.
  int FindCheapestTrace(TraceMask traces, double Score::*bits) const;
  void SelectTraces();

  const TraceModel& model_;
  std::array<Score, kMaxTracesPerSet> scores_{};
  uint32_t observed_count_ = 0;
  TraceMask eligible_traces_ = 0;
  // The traces that have led, or were the best reader of a file that all earlier members lacked.
  TraceMask covering_traces_ = 0;
  int leader_ = 0;
  bool is_sparse_ = false;
  bool is_unordered_ = false;
  Selection selection_;
};

}  // namespace zenith
