#include "trace/candidate_table.h"

#include <algorithm>

#include "trace/tuning.h"

namespace zenith {
namespace {

constexpr size_t kSketchSize = StoredTrace::kSketchSize;

}  // namespace

void CandidateTable::AddCandidate(const StoredTrace& trace) {
  if (candidates_.size() == kMaxCandidateCount) {
    // Evict only from the older half of `candidates_`, so that a new program has time to get its
    // second report.
    const auto older_end = candidates_.begin() + kMaxCandidateCount / 2;
    candidates_.erase(
        std::ranges::min_element(candidates_.begin(), older_end, {}, &Candidate::report_count));
  }
  candidates_.push_back({trace.record.id, trace.record.attributes.report_count,
                         trace.files.BuildSketch(kSketchSize), trace.page_sketch});
}

uint32_t CandidateTable::TakeReportCount(const StoredTrace& report) {
  const Footprint sketch = report.files.BuildSketch(kSketchSize);
  const auto get_similarity = [&](const Candidate& candidate) {
    return report.page_sketch.EstimateSimilarity(candidate.page_sketch, kSketchSize) <
                   trace_tuning::kMinCandidatePageSimilarity
               ? 0
               : sketch.EstimateSimilarity(candidate.file_sketch, kSketchSize);
  };
  const auto nearest = std::ranges::max_element(candidates_, {}, get_similarity);
  if (nearest == candidates_.end() ||
      get_similarity(*nearest) < trace_tuning::kMinCandidateFileSimilarity)
    return 0;
  const uint32_t report_count = nearest->report_count;
  candidates_.erase(nearest);
  return report_count;
}

void CandidateTable::WithdrawReport(uint64_t trace_id) {
  const auto found =
      std::ranges::find(candidates_.rbegin(), candidates_.rend(), trace_id, &Candidate::trace_id);
  if (found != candidates_.rend() && --found->report_count == 0)
    candidates_.erase(std::prev(found.base()));
}

void CandidateTable::HalveReportCounts() {
  for (Candidate& candidate : candidates_) {
    candidate.report_count = HalveReportCount(candidate.report_count);
  }
}

uint64_t CandidateTable::EstimateMemoryBytes() const {
  return candidates_.size() * (sizeof(Candidate) + 2 * kSketchSize * sizeof(uint64_t));
}

}  // namespace zenith
