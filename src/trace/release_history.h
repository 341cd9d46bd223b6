// The traces of one release, and the rules by which reports change them.
// journal/trace-selection.md has the reasons.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <vector>

#include "trace/candidate_table.h"

namespace zenith {

// A report votes for the smallest trace that predicts it, with few misses and little waste. Any
// other report competes for a slot, with the votes that its program has collected as a candidate. A
// trace is confirmed once it has two reports. Not thread-safe.
class ReleaseHistory {
 public:
  static constexpr size_t kMaxTraceCount = kMaxTracesPerSet;

  // A trace expires `lifetime_seconds` after its last report. `records` belong to `traces`.
  ReleaseHistory(int64_t lifetime_seconds, const TraceSet& traces,
                 const std::vector<TraceRecord>& records);

  struct ReportResult {
    uint64_t trace_id = 0;  // Of the trace or the candidate that counts the report.
    bool has_changed_steps = false;
    bool is_candidate = false;
  };

  // `set` has one trace, which carries the present time. `earlier_trace_id` is the result for a
  // shorter report of the same job, whose vote is withdrawn. Without `may_change_steps` a report
  // can only vote.
  ReportResult AddReport(const TraceSet& set,
                         std::optional<uint64_t> earlier_trace_id = std::nullopt,
                         bool may_change_steps = true);

  // Adds those of `traces` that no present one resembles, as long as slots are free. They replace
  // the inherited traces that they contain or correct.
  void AddInheritedTraces(const TraceSet& traces);

  // `traces` are those of ListTraces, mapped to the release's new content.
  void ReplaceSteps(const TraceSet& traces);
  // Like ReplaceSteps, but the old content still exists. So a reported trace stays beside a new
  // version that would not predict its job.
  void UpgradeTraces(const TraceSet& traces, int64_t unix_seconds);

  void RemoveExpiredTraces(int64_t unix_seconds);

  // Removes the trace whose ComputeTraceDigest is `digest`, or all if that is empty. Returns their
  // number. Their programs start again without votes.
  size_t DeleteTraces(std::string_view digest);

  // Both have the same order: the most reported trace as of the last SortTraces comes first.
  TraceSet ListTraces() const;
  std::vector<TraceRecord> ListRecords() const;
  void SortTraces();

  uint64_t EstimateMemoryBytes() const;

 private:
  struct DemotedScan {
    uint64_t trace_id = 0;
    int64_t demotion_unix_seconds = 0;
  };

  StoredTrace* FindTrace(uint64_t trace_id);
  uint64_t AllocateId();
  // Returns the id of the trace or the candidate that counts `report`.
  uint64_t CountReport(StoredTrace report, bool may_change_steps);
  StoredTrace* FindTraceToReplace(const StoredTrace& report);
  // Returns the smallest trace that holds all but kMaxMissedFraction of `report`, or null.
  StoredTrace* FindContainingTrace(const StoredTrace& report);
  // True if the traces of up to `max_region_count` regions together hold nearly all of `report`.
  bool IsKnown(const StoredTrace& report, size_t max_region_count) const;
  // True if the page cache has hidden the start of the job, and the rest of it is known.
  bool IsRedundantWarmRun(const StoredTrace& report) const;

  // These apply the rules that decide which traces stay.
  void MergeDuplicates(uint64_t trace_id);
  void DemoteScans(uint64_t new_trace_id, int64_t unix_seconds);
  void DemoteUnconfirmedTraces();
  void DemoteLeastPopularTraces(uint64_t new_trace_id, int64_t unix_seconds);
  void DemoteTraces(absl::FunctionRef<bool(const StoredTrace&)> is_demoted);
  bool IsOverCapacity() const;
  void AgeReportCounts();

  const int64_t lifetime_seconds_;
  std::vector<StoredTrace> traces_;
  CandidateTable candidates_;
  std::optional<DemotedScan> last_scan_;
  uint64_t last_id_ = 0;
};

}  // namespace zenith
