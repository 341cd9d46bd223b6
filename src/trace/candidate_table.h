// Counts the reports of the programs that have no trace in a release.
#pragma once

#include <algorithm>
#include <vector>

#include "trace/stored_trace.h"

namespace zenith {

// A candidate is a sketch of a program's reads, without steps. The report with which it enters the
// release supplies those. Takes at most 550 KiB, and is not stored on disk. Not thread-safe.
class CandidateTable {
 public:
  static constexpr size_t kMaxCandidateCount = 256;

  // Evicts the oldest of the least reported candidates if the table is full.
  void AddCandidate(const StoredTrace& trace);

  // Removes the candidate that resembles `report`. Returns its report count, or 0 if there is none.
  uint32_t TakeReportCount(const StoredTrace& report);

  // Subtracts one report from the newest candidate with the record id `trace_id`, if any.
  void WithdrawReport(uint64_t trace_id);

  void HalveReportCounts();
  uint64_t EstimateMemoryBytes() const;

 private:
  struct Candidate {
    uint64_t trace_id = 0;
    uint32_t report_count = 0;
    Footprint file_sketch;
    Footprint page_sketch;
  };

  std::vector<Candidate> candidates_;  // The most recently reported one is last.
};

// Halves `count`, but a count of at least 2 stays at least 2, so a confirmed trace stays confirmed.
inline uint32_t HalveReportCount(uint32_t count) {
  return std::max(count / 2, std::min(count, 2U));
}

}  // namespace zenith
