#include "trace/release_history.h"

#include <algorithm>
#include <functional>
#include <set>

#include "base/clock.h"
#include "base/thread_pool.h"
#include "trace/tuning.h"

namespace zenith {
namespace {

using namespace trace_tuning;

uint32_t GetReportCount(const StoredTrace& trace) { return trace.record.attributes.report_count; }

bool IsConfirmed(const StoredTrace& trace) { return GetReportCount(trace) > 1; }

bool IsTruncated(const StoredTrace& trace) { return trace.record.attributes.is_truncated; }

bool IsContainedIn(const StoredTrace& trace, const StoredTrace& other, double tolerance) {
  return trace.files.GetFractionIn(other.files) >= 1 - tolerance &&
         trace.regions.GetFractionIn(other.regions) >= 1 - tolerance;
}

// True if `trace` covers `job` with few misses and little waste. Only a scan predicts a scan. A
// truncated `job` has read more than it shows, so it proves no waste.
bool IsPredictedBy(const StoredTrace& job, const StoredTrace& trace) {
  return (trace.is_scan || !job.is_scan) && IsContainedIn(job, trace, kMaxMissedFraction) &&
         (IsContainedIn(trace, job, kMaxWastedFraction) ||
          trace.regions.size() <= job.regions.size() + kMaxFreeRegionCount ||
          (IsTruncated(job) && IsContainedIn(trace, job, kMaxTruncatedFraction)));
}

// True if `job` starts as `trace` does, but its worker's page cache has hidden the first read.
bool IsWarmRunOf(const StoredTrace& job, const StoredTrace& trace) {
  return job.skipped_files.CountCommonRegions(trace.first_file) > 0 &&
         job.files.GetFractionIn(trace.files) >= kMinPredictedFraction;
}

bool IsCorrection(const StoredTrace& report, const StoredTrace& inexact) {
  return !IsWarmRunOf(report, inexact) &&
         inexact.files.GetFractionIn(report.files) >= kMinCorrectedFileFraction &&
         inexact.regions.GetFractionIn(report.regions) >= kMinCorrectedRegionFraction &&
         report.regions.GetFractionIn(inexact.regions) >=
             (IsTruncated(inexact) ? 1 - kMaxTruncatedFraction : kMinPredictedFraction);
}

bool IsCoveredBy(const StoredTrace& inexact, const StoredTrace& other) {
  return inexact.files.GetFractionIn(other.files) >= 1 - kMaxMissedFraction &&
         inexact.regions.GetFractionIn(other.regions) >= kMinCorrectedRegionFraction;
}

bool IsMoreReliable(const StoredTrace& report, const StoredTrace& trace) {
  if (IsTruncated(report) != IsTruncated(trace)) return IsTruncated(trace);
  return trace.record.is_inherited ||
         (report.record.attributes.is_exact && !trace.record.attributes.is_exact);
}

// A job in a new order reports none of the absent names that other traces have hidden from it. Its
// next run requests them.
bool HasMoreNames(const StoredTrace& report, const StoredTrace& trace) {
  return !trace.record.attributes.is_exact &&
         report.step_count > trace.step_count + std::max(kMinAddedSteps, trace.step_count / 32);
}

// True if `trace` is rarely reported and `other` is a newer, similar trace. That occurs in a
// package tree, where each rebuilt package changes a job's paths.
bool IsSupersededBy(const StoredTrace& trace, const StoredTrace& other) {
  return GetReportCount(trace) <= kMaxSupersededReportCount && trace.record.id < other.record.id &&
         trace.record.attributes.last_report_unix_seconds <=
             other.record.attributes.last_report_unix_seconds &&
         trace.files.GetSimilarity(other.files) >= kMinSupersedingSimilarity;
}

void AddVotes(StoredTrace& trace, const TraceAttributes& votes) {
  TraceAttributes& attributes = trace.record.attributes;
  attributes.report_count += votes.report_count;
  attributes.last_report_unix_seconds =
      std::max(attributes.last_report_unix_seconds, votes.last_report_unix_seconds);
}

std::vector<StoredTrace> BuildStoredTraces(const TraceSet& set) {
  std::vector<std::optional<StoredTrace>> results(set.traces.size());
  RunInParallel(results.size(), GetThreadCount(set.CountSteps()), [&](size_t index) {
    results[index].emplace(set, index);
    return OkStatus();
  }).IgnoreError();
  std::vector<StoredTrace> traces;
  traces.reserve(results.size());
  for (std::optional<StoredTrace>& result : results) traces.push_back(*std::move(result));
  return traces;
}

}  // namespace

ReleaseHistory::ReleaseHistory(int64_t lifetime_seconds, const TraceSet& traces,
                               const std::vector<TraceRecord>& records)
    : lifetime_seconds_(lifetime_seconds), traces_(BuildStoredTraces(traces)) {
  for (size_t index = 0; index < traces.traces.size(); ++index) {
    TraceRecord& record = traces_[index].record;
    const TraceAttributes attributes = record.attributes;
    record = records.size() == traces.traces.size()
                 ? records[index]
                 : TraceRecord{index, attributes, !attributes.is_exact};
    // Only the bundle stores these three.
    record.attributes.is_truncated = attributes.is_truncated;
    record.attributes.is_page_exact = attributes.is_page_exact;
    record.attributes.is_sampled = attributes.is_sampled;
    last_id_ = std::max(last_id_, record.id);
  }
}

StoredTrace* ReleaseHistory::FindTrace(uint64_t trace_id) {
  const auto found = std::ranges::find_if(
      traces_, [&](const StoredTrace& trace) { return trace.record.id == trace_id; });
  return found == traces_.end() ? nullptr : &*found;
}

uint64_t ReleaseHistory::AllocateId() {
  // Deriving `last_id_` from the clock prevents reuse of an evicted trace's id.
  return last_id_ = std::max<uint64_t>(last_id_ + 1, GetUnixNanoseconds() / 1000);
}

ReleaseHistory::ReportResult ReleaseHistory::AddReport(const TraceSet& set,
                                                       std::optional<uint64_t> earlier_trace_id,
                                                       bool may_change_steps) {
  const auto list_contents = [this] {
    std::vector<std::tuple<uint64_t, bool, bool, bool>> contents;
    for (const TraceRecord& record : ListRecords()) {
      contents.emplace_back(record.id, record.is_inherited, record.attributes.is_exact,
                            record.attributes.is_truncated);
    }
    return contents;
  };
  const int64_t unix_seconds = set.traces.front().attributes.last_report_unix_seconds;
  const auto old_contents = list_contents();
  if (StoredTrace* const earlier = earlier_trace_id ? FindTrace(*earlier_trace_id) : nullptr) {
    if (!may_change_steps) return {*earlier_trace_id};
    --earlier->record.attributes.report_count;
    std::erase_if(traces_, [](const StoredTrace& item) { return GetReportCount(item) == 0; });
  }
  if (earlier_trace_id) candidates_.WithdrawReport(*earlier_trace_id);

  StoredTrace report(set, 0);
  report.record.attributes.report_count = 1;
  const uint64_t new_id = report.record.id = AllocateId();
  const uint64_t trace_id = CountReport(std::move(report), may_change_steps);
  if (may_change_steps) {
    DemoteScans(new_id, unix_seconds);
    MergeDuplicates(trace_id);
    DemoteUnconfirmedTraces();
    DemoteLeastPopularTraces(new_id, unix_seconds);
  }
  AgeReportCounts();
  return {trace_id, list_contents() != old_contents, FindTrace(trace_id) == nullptr};
}

uint64_t ReleaseHistory::CountReport(StoredTrace report, bool may_change_steps) {
  const auto vote = [attributes = report.record.attributes](StoredTrace& trace) {
    AddVotes(trace, attributes);
    return trace.record.id;
  };
  StoredTrace* const container = FindContainingTrace(report);
  const bool is_predicted = container != nullptr && IsPredictedBy(report, *container);
  if (may_change_steps && (!is_predicted || IsMoreReliable(report, *container))) {
    if (StoredTrace* const replaced = FindTraceToReplace(report)) {
      report.record.id = replaced->record.id;
      AddVotes(report, replaced->record.attributes);
      return (*replaced = std::move(report)).record.id;
    }
  }
  if (is_predicted && may_change_steps && HasMoreNames(report, *container)) {
    AddVotes(report, container->record.attributes);
    return (*container = std::move(report)).record.id;
  }
  if (is_predicted) return vote(*container);

  // A partial `report` may vote for `trace` only if their first files differ: a warm page cache
  // hides the first read, while a smaller program makes it. `trace` must be confirmed already,
  // because a false trace contains many jobs too.
  const auto may_explain = [&](const StoredTrace& trace) {
    return !report.is_scan && !trace.is_scan && IsConfirmed(trace) &&
           trace.first_file != report.first_file;
  };
  const bool is_contained = container != nullptr && may_explain(*container);
  if (is_contained && report.files.size() < kMinRecurringFileCount) return vote(*container);
  const bool is_partial = is_contained || IsRedundantWarmRun(report);
  StoredTrace* cold_run = nullptr;
  for (StoredTrace& trace : traces_) {
    if (is_partial && may_explain(trace) && IsWarmRunOf(report, trace) &&
        (cold_run == nullptr ||
         report.files.GetSimilarity(trace.files) > report.files.GetSimilarity(cold_run->files))) {
      cold_run = &trace;
    }
  }
  if (cold_run != nullptr) return vote(*cold_run);
  // `report` is no warm run of any trace, so it may be another program. If it is partial, it stays
  // in `candidates_` until it recurs.
  report.record.attributes.report_count += candidates_.TakeReportCount(report);
  if (may_change_steps && (!is_partial || IsConfirmed(report))) {
    return traces_.emplace_back(std::move(report)).record.id;
  }
  if (is_contained && container->regions.size() <= kMaxSizeRatio * report.regions.size()) {
    report.record.id = vote(*container);
  }
  candidates_.AddCandidate(report);
  return report.record.id;
}

bool ReleaseHistory::IsRedundantWarmRun(const StoredTrace& report) const {
  const auto reads_skipped_file = [&](const StoredTrace& trace) {
    return report.skipped_files.CountCommonRegions(trace.files) > 0;
  };
  return std::ranges::any_of(traces_, reads_skipped_file) && IsKnown(report, SIZE_MAX);
}

bool ReleaseHistory::IsKnown(const StoredTrace& report, size_t max_region_count) const {
  Footprint unknown_regions = report.regions;
  for (const StoredTrace& trace : traces_) {
    if (trace.regions.size() <= max_region_count) unknown_regions.RemoveRegions(trace.regions);
  }
  return unknown_regions.size() < kMaxUnknownFraction * report.regions.size();
}

StoredTrace* ReleaseHistory::FindTraceToReplace(const StoredTrace& report) {
  StoredTrace* nearest = nullptr;
  double max_similarity = 0;
  for (StoredTrace& trace : traces_) {
    if (!IsMoreReliable(report, trace) || !IsCorrection(report, trace)) continue;
    const double similarity =
        report.regions.GetSimilarity(trace.regions) + report.files.GetSimilarity(trace.files);
    if (similarity <= max_similarity) continue;
    max_similarity = similarity;
    nearest = &trace;
  }
  return nearest;
}

StoredTrace* ReleaseHistory::FindContainingTrace(const StoredTrace& report) {
  StoredTrace* smallest = nullptr;
  for (StoredTrace& trace : traces_) {
    if ((smallest == nullptr || trace.regions.size() < smallest->regions.size()) &&
        IsContainedIn(report, trace, kMaxMissedFraction)) {
      smallest = &trace;
    }
  }
  return smallest != nullptr && IsKnown(report, kMaxSizeRatio * smallest->regions.size()) ? smallest
                                                                                          : nullptr;
}

void ReleaseHistory::MergeDuplicates(uint64_t trace_id) {
  StoredTrace* const winner = FindTrace(trace_id);
  if (winner == nullptr || !IsConfirmed(*winner)) return;
  std::set<uint64_t> merged_ids;
  for (const StoredTrace& trace : traces_) {
    if (&trace == winner || IsMoreReliable(trace, *winner) || !IsPredictedBy(trace, *winner) ||
        trace.regions.GetFractionIn(winner->regions) <= 1 - kMaxUnknownFraction) {
      continue;
    }
    AddVotes(*winner, trace.record.attributes);
    merged_ids.insert(trace.record.id);
  }
  std::erase_if(traces_,
                [&](const StoredTrace& trace) { return merged_ids.contains(trace.record.id); });
}

void ReleaseHistory::DemoteTraces(absl::FunctionRef<bool(const StoredTrace&)> is_demoted) {
  std::erase_if(traces_, [&](const StoredTrace& trace) {
    if (!is_demoted(trace)) return false;
    candidates_.AddCandidate(trace);
    return true;
  });
}

// Demotes each scan that has no more reports than all other traces together, or only one.
// Heuristics predict a scan anyway, and its trace would make every site fetch all that it reads.
void ReleaseHistory::DemoteScans(uint64_t new_trace_id, int64_t unix_seconds) {
  uint64_t program_report_count = 0;
  for (const StoredTrace& trace : traces_) {
    if (!trace.is_scan) program_report_count += GetReportCount(trace);
  }
  DemoteTraces([&](const StoredTrace& trace) {
    if (!trace.is_scan || GetReportCount(trace) > std::max<uint64_t>(program_report_count, 1)) {
      return false;
    }
    if (trace.record.id != new_trace_id) last_scan_ = {trace.record.id, unix_seconds};
    return true;
  });
  // For kMaxBundleAgeSeconds after `last_scan_` was demoted, jobs may still replay it and report
  // files that they never read. Demote such traces too.
  if (!last_scan_ || unix_seconds > last_scan_->demotion_unix_seconds + kMaxBundleAgeSeconds)
    return;
  DemoteTraces([&](const StoredTrace& trace) {
    return trace.record.id > last_scan_->trace_id && !trace.record.attributes.is_exact &&
           !trace.record.is_inherited;
  });
}

// A trace with one report may be false. Keeps such traces, oldest first, while their cost fits
// `remaining_cost`, and demotes the others.
void ReleaseHistory::DemoteUnconfirmedTraces() {
  if (std::ranges::all_of(traces_, IsConfirmed)) return;
  std::vector<const StoredTrace*> ordered;
  for (const StoredTrace& trace : traces_) ordered.push_back(&trace);
  std::ranges::sort(ordered, {}, [](const StoredTrace* trace) {
    return std::pair(!IsConfirmed(*trace), trace->record.id);
  });
  Footprint kept_regions;
  size_t remaining_cost = 0;
  size_t max_region_count = 0;
  uint64_t report_count = 0;
  std::set<uint64_t> demoted_ids;
  for (const StoredTrace* trace : ordered) {
    const size_t cost = trace->regions.size() - trace->regions.CountCommonRegions(kept_regions) +
                        trace->step_count / kStepsPerRegion;
    if (IsConfirmed(*trace) || trace == ordered.front()) {
      kept_regions.AddRegions(trace->regions);
      remaining_cost =
          std::max(kUnconfirmedRegionRatio * kept_regions.size(), kMinUnconfirmedRegionCount);
      max_region_count =
          std::max(max_region_count, kUnconfirmedRegionRatio * trace->regions.size());
      report_count += GetReportCount(*trace);
    } else if (cost <= remaining_cost && (report_count < kMinRepresentativeReportCount ||
                                          trace->regions.size() <= max_region_count)) {
      kept_regions.AddRegions(trace->regions);
      remaining_cost -= cost;
    } else {
      demoted_ids.insert(trace->record.id);
    }
  }
  DemoteTraces([&](const StoredTrace& trace) { return demoted_ids.contains(trace.record.id); });
}

void ReleaseHistory::DemoteLeastPopularTraces(uint64_t new_trace_id, int64_t unix_seconds) {
  const auto get_weight = [&](const StoredTrace& trace) {
    const double report_count = GetReportCount(trace);
    // The new trace's latest report adds only kFirstReportWeight, so that a flood of different
    // reports evicts only idle traces.
    if (trace.record.id == new_trace_id) {
      return (report_count - 1) / kAdmissionRatio + kFirstReportWeight;
    }
    if (std::ranges::any_of(traces_, std::bind_front(IsSupersededBy, std::cref(trace)))) return 0.0;
    // One inexact report is weak evidence, so the oldest such trace yields to any new report.
    if (!IsConfirmed(trace) && !trace.record.attributes.is_exact) return 0.0;
    const double idle_seconds = std::abs(
        static_cast<double>(unix_seconds - trace.record.attributes.last_report_unix_seconds));
    return report_count /
           (1 + idle_seconds * kRecencyPeriodsPerLifetime / static_cast<double>(lifetime_seconds_));
  };
  while (IsOverCapacity()) {
    const uint64_t lightest_id =
        std::ranges::min_element(traces_, {}, [&](const StoredTrace& trace) {
          return std::pair(get_weight(trace), trace.record.id);
        })->record.id;
    DemoteTraces([&](const StoredTrace& trace) { return trace.record.id == lightest_id; });
  }
}

bool ReleaseHistory::IsOverCapacity() const {
  size_t step_count = 0;
  for (const StoredTrace& trace : traces_) step_count += trace.step_count;
  return step_count > kMaxTraceSetSteps ||
         traces_.size() > (step_count > kMaxSmallSetSteps ? kMaxLargeTraceCount : kMaxTraceCount);
}

void ReleaseHistory::AgeReportCounts() {
  uint64_t total_count = 0;
  for (const StoredTrace& trace : traces_) total_count += GetReportCount(trace);
  if (total_count <= kMaxTotalReportCount) return;
  for (StoredTrace& trace : traces_) {
    trace.record.attributes.report_count = HalveReportCount(GetReportCount(trace));
  }
  candidates_.HalveReportCounts();
}

void ReleaseHistory::AddInheritedTraces(const TraceSet& traces) {
  std::vector<StoredTrace> added;
  for (StoredTrace& inherited : BuildStoredTraces(traces)) {
    if (inherited.step_count == 0) continue;
    inherited.record.attributes.report_count =
        std::min(GetReportCount(inherited), kMaxInheritedReportCount);
    inherited.record.is_inherited = true;
    std::erase_if(traces_, [&](const StoredTrace& other) {
      return other.record.is_inherited && IsCoveredBy(other, inherited);
    });
    const bool is_known = std::ranges::any_of(traces_, [&](const StoredTrace& other) {
      return !other.record.is_inherited && IsCoveredBy(inherited, other) &&
             IsCorrection(other, inherited);
    });
    if (!is_known) added.push_back(std::move(inherited));
  }
  for (const StoredTrace& inherited : added) {
    // Skip `inherited` if it is a warm run of another added trace. It then lists only what changed
    // in the predecessor.
    if (std::ranges::any_of(added, std::bind_front(IsWarmRunOf, std::cref(inherited)))) continue;
    traces_.emplace_back(inherited).record.id = AllocateId();
    if (IsOverCapacity()) traces_.pop_back();
  }
}

void ReleaseHistory::ReplaceSteps(const TraceSet& traces) {
  std::vector<StoredTrace> mapped_traces = BuildStoredTraces(traces);
  for (size_t index = 0; index < std::min(mapped_traces.size(), traces_.size()); ++index) {
    StoredTrace& mapped = mapped_traces[index];
    if (mapped.encoded_steps == traces_[index].encoded_steps) continue;
    mapped.record.id = traces_[index].record.id;
    mapped.record.is_inherited = true;
    traces_[index] = std::move(mapped);
  }
  std::erase_if(traces_, [](const StoredTrace& trace) { return trace.step_count == 0; });
}

void ReleaseHistory::UpgradeTraces(const TraceSet& traces, int64_t unix_seconds) {
  std::vector<StoredTrace> old_traces = traces_;
  ReplaceSteps(traces);
  for (StoredTrace& old_trace : old_traces) {
    if (old_trace.record.is_inherited) continue;
    StoredTrace* const upgraded = FindTrace(old_trace.record.id);
    if (upgraded != nullptr &&
        old_trace.files.GetFractionIn(upgraded->files) >= kMinPredictedFraction) {
      // Mark `upgraded` as reported. The next report would replace an inherited trace, even if a
      // warm page cache had hidden some of its reads.
      upgraded->record.is_inherited = false;
    } else {
      traces_.emplace_back(std::move(old_trace)).record.id = AllocateId();
    }
  }
  DemoteLeastPopularTraces(AllocateId(), unix_seconds);
}

void ReleaseHistory::RemoveExpiredTraces(int64_t unix_seconds) {
  std::erase_if(traces_, [&](const StoredTrace& trace) {
    return trace.record.attributes.last_report_unix_seconds < unix_seconds - lifetime_seconds_;
  });
}

size_t ReleaseHistory::DeleteTraces(std::string_view digest) {
  if (digest.empty()) candidates_ = {};
  return std::erase_if(traces_, [&](const StoredTrace& trace) {
    return digest.empty() || ComputeTraceDigest(trace.DecodeTrace(), 0) == digest;
  });
}

TraceSet ReleaseHistory::ListTraces() const {
  PathInterner paths;
  std::vector<TraceSet::Member> traces;
  for (const StoredTrace& trace : traces_) {
    TraceSet set = trace.DecodeTrace();
    traces.push_back(InternTrace(paths, set.paths, std::move(set.traces.front())));
  }
  return MakeTraceSet(paths.table(), std::move(traces));
}

std::vector<TraceRecord> ReleaseHistory::ListRecords() const {
  std::vector<TraceRecord> records(traces_.size());
  std::ranges::transform(traces_, records.begin(), &StoredTrace::record);
  return records;
}

void ReleaseHistory::SortTraces() {
  std::ranges::stable_sort(traces_, std::greater(), GetReportCount);
}

uint64_t ReleaseHistory::EstimateMemoryBytes() const {
  uint64_t byte_count = sizeof(*this) + candidates_.EstimateMemoryBytes();
  for (const StoredTrace& trace : traces_) byte_count += trace.EstimateMemoryBytes();
  return byte_count;
}

}  // namespace zenith
