// The traces of one release, and the rules by which reports change them. See docs/traces.md.
#pragma once

#include <optional>
#include <vector>

#include "format/trace.h"
#include "trace/footprint.h"

namespace zenith {

// What the origin knows of a trace, apart from its steps.
struct TraceRecord {
  uint64_t id = 0;  // Ascends with the time at which the release got the trace.
  TraceAttributes attributes;
  bool is_inherited = false;  // Mapped from other content, and not corrected by a report since.

  friend bool operator==(const TraceRecord&, const TraceRecord&) = default;
};

// Not thread-safe.
class ReleaseHistory {
 public:
  static constexpr size_t kMaxTraceCount = 16;
  // No report evicts one of this many oldest traces that are still in use.
  static constexpr size_t kProtectedTraceCount = 12;

  // A trace expires `lifetime_seconds` after its last report. `records` belong to `traces`.
  ReleaseHistory(int64_t lifetime_seconds, const TraceSet& traces,
                 const std::vector<TraceRecord>& records);

  struct ReportResult {
    std::optional<uint64_t> trace_id;  // Of the trace that counts the report.
    bool has_changed_steps = false;
  };

  // `trace` carries the present time. `earlier_trace_id` is the result for a shorter report of the
  // same job, whose vote is withdrawn. Without `may_change_steps` a report can only vote.
  ReportResult AddReport(Trace trace, std::optional<uint64_t> earlier_trace_id = std::nullopt,
                         bool may_change_steps = true);

  // Adds those of `traces` that no present one resembles, as long as protected slots are free.
  // They replace the inherited traces that they contain or correct.
  void AddInheritedTraces(std::vector<Trace> traces);

  // `traces` are those of ListTraces, mapped to the release's new content.
  void ReplaceSteps(std::vector<Trace> traces);

  void RemoveExpiredTraces(int64_t unix_seconds);

  // Both have the same order: the most reported trace as of the last SortTraces comes first.
  std::vector<Trace> ListTraces() const;
  std::vector<TraceRecord> ListRecords() const;
  void SortTraces();

  uint64_t EstimateMemoryBytes() const;

 private:
  struct Member {
    explicit Member(Trace trace);

    TraceRecord record;
    Profile steps;
    Footprint regions;
    Footprint files;
  };

  static bool IsCorrection(const Member& report, const Member& inexact);
  static bool IsCoveredBy(const Member& inexact, const Member& other);
  static bool IsMoreReliable(const Member& report, const Member& member);
  Member* FindTraceToReplace(const Member& report);
  Member* FindTraceToVoteFor(const Member& report);
  void InsertMember(Member member);
  bool EvictTrace(int64_t unix_seconds);
  size_t CountSteps() const;

  const int64_t lifetime_seconds_;
  std::vector<Member> members_;
};

}  // namespace zenith
