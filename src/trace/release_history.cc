#include "trace/release_history.h"

#include <algorithm>
#include <cmath>

#include "base/clock.h"
#include "trace/trace_model.h"

namespace zenith {
namespace {

// Fractions of a footprint. Runs of one program differ by up to kRunVariation.
constexpr double kRunVariation = 0.03;
constexpr double kMinSameProgramFraction = 0.9;
constexpr double kMinUnknownFraction = 0.01;
// An inexact trace names some files that its job skips, and whole extents of rebuilt files.
constexpr double kMinCorrectedFileFraction = 0.85;
constexpr double kMinCorrectedRegionFraction = 0.5;
constexpr double kMinPredictedFraction = 0.7;
// Bounds how long past popularity protects a trace.
constexpr uint32_t kMaxWeightedReportCount = 16;
constexpr int64_t kHalfLivesPerLifetime = 10;

double GetWeight(const TraceAttributes& attributes, int64_t unix_seconds,
                 int64_t lifetime_seconds) {
  const double age_seconds = std::abs(static_cast<double>(unix_seconds) -
                                      static_cast<double>(attributes.last_report_unix_seconds));
  return std::min(attributes.report_count, kMaxWeightedReportCount) *
         std::exp2(-age_seconds * kHalfLivesPerLifetime / static_cast<double>(lifetime_seconds));
}

std::string_view GetFirstReadPath(const Profile& steps) {
  const auto found = std::ranges::find(steps, StepKind::kRead, &ProfileStep::kind);
  return found == steps.end() ? std::string_view() : found->path;
}

void AddVote(TraceAttributes& attributes, int64_t unix_seconds) {
  if (attributes.report_count < UINT32_MAX) ++attributes.report_count;
  attributes.last_report_unix_seconds = unix_seconds;
}

}  // namespace

ReleaseHistory::Member::Member(Trace trace)
    : record{.attributes = trace.attributes},
      steps(std::move(trace.steps)),
      regions(steps),
      files(steps, Footprint::kWholeFileRegionBytes) {}

ReleaseHistory::ReleaseHistory(int64_t lifetime_seconds, const TraceSet& traces,
                               const std::vector<TraceRecord>& records)
    : lifetime_seconds_(lifetime_seconds) {
  for (size_t index = 0; index < traces.traces.size(); ++index) {
    TraceRecord& record = members_.emplace_back(ExpandTrace(traces, index)).record;
    record = records.size() == traces.traces.size()
                 ? records[index]
                 : TraceRecord{index, record.attributes, !record.attributes.is_exact};
  }
}

bool ReleaseHistory::IsCorrection(const Member& report, const Member& inexact) {
  return inexact.files.GetFractionIn(report.files) >= kMinCorrectedFileFraction &&
         inexact.regions.GetFractionIn(report.regions) >= kMinCorrectedRegionFraction &&
         report.regions.GetFractionIn(inexact.regions) >= kMinPredictedFraction;
}

bool ReleaseHistory::IsCoveredBy(const Member& inexact, const Member& other) {
  return inexact.files.GetFractionIn(other.files) >= 1 - kRunVariation &&
         inexact.regions.GetFractionIn(other.regions) >= kMinCorrectedRegionFraction;
}

bool ReleaseHistory::IsMoreReliable(const Member& report, const Member& member) {
  return member.record.is_inherited ||
         (report.record.attributes.is_exact && !member.record.attributes.is_exact);
}

ReleaseHistory::Member* ReleaseHistory::FindTraceToReplace(const Member& report) {
  Member* nearest = nullptr;
  double max_similarity = 0;
  for (Member& member : members_) {
    if (!IsMoreReliable(report, member) || !IsCorrection(report, member)) continue;
    const double similarity =
        report.regions.GetSimilarity(member.regions) + report.files.GetSimilarity(member.files);
    if (similarity <= max_similarity) continue;
    max_similarity = similarity;
    nearest = &member;
  }
  return nearest;
}

ReleaseHistory::Member* ReleaseHistory::FindTraceToVoteFor(const Member& report) {
  Footprint unknown = report.regions;
  for (const Member& member : members_) unknown = unknown.Subtract(member.regions);
  if (report.regions.GetFractionIn(unknown) >= kMinUnknownFraction) return nullptr;

  Member* smallest = nullptr;
  for (Member& member : members_) {
    if (report.regions.GetFractionIn(member.regions) >= 1 - kRunVariation &&
        (smallest == nullptr || member.regions.size() < smallest->regions.size())) {
      smallest = &member;
    }
  }
  if (smallest == nullptr || report.files.GetFractionIn(smallest->files) < 1 - kRunVariation) {
    return nullptr;
  }
  // Programs that share large libraries differ only in the pages that they touch.
  if (report.record.attributes.is_exact &&
      Footprint(report.steps, kTracePageBytes)
              .GetFractionIn(Footprint(smallest->steps, kTracePageBytes)) < 1 - kRunVariation) {
    return nullptr;
  }
  // A job with a warm page cache does not read the start of its trace. A smaller program does.
  const bool is_partial = GetFirstReadPath(report.steps) != GetFirstReadPath(smallest->steps);
  return is_partial || smallest->regions.GetFractionIn(report.regions) >= kMinSameProgramFraction
             ? smallest
             : nullptr;
}

ReleaseHistory::ReportResult ReleaseHistory::AddReport(Trace trace,
                                                       std::optional<uint64_t> earlier_trace_id,
                                                       bool may_change_steps) {
  const int64_t unix_seconds = trace.attributes.last_report_unix_seconds;
  trace.attributes.report_count = 1;
  Member report(std::move(trace));
  ReportResult result;
  const auto earlier = std::ranges::find_if(
      members_, [&](const Member& member) { return member.record.id == earlier_trace_id; });
  if (earlier != members_.end()) {
    if (!may_change_steps) return {earlier_trace_id};
    if (earlier->record.attributes.report_count > 1) {
      --earlier->record.attributes.report_count;
    } else {
      members_.erase(earlier);
      result.has_changed_steps = true;
    }
  }

  Member* const equal = FindTraceToVoteFor(report);
  Member* const nearest =
      equal == nullptr || IsMoreReliable(report, *equal) ? FindTraceToReplace(report) : nullptr;
  if (may_change_steps && nearest != nullptr &&
      CountSteps() - nearest->steps.size() + report.steps.size() <= kMaxTraceSetSteps) {
    report.record.id = nearest->record.id;
    report.record.attributes.report_count = nearest->record.attributes.report_count;
    AddVote(report.record.attributes, unix_seconds);
    *nearest = std::move(report);
    return {nearest->record.id, true};
  }
  if (equal != nullptr) {
    AddVote(equal->record.attributes, unix_seconds);
    result.trace_id = equal->record.id;
    return result;
  }
  if (!may_change_steps) return result;
  while (members_.size() >= kMaxTraceCount ||
         CountSteps() + report.steps.size() > kMaxTraceSetSteps) {
    if (!EvictTrace(unix_seconds)) return result;
    result.has_changed_steps = true;
  }
  InsertMember(std::move(report));
  return {members_.back().record.id, true};
}

void ReleaseHistory::InsertMember(Member member) {
  // The clock keeps the id of an evicted trace from being used again.
  member.record.id = GetUnixNanoseconds() / 1000;
  for (const Member& other : members_) {
    member.record.id = std::max(member.record.id, other.record.id + 1);
  }
  members_.push_back(std::move(member));
}

bool ReleaseHistory::EvictTrace(int64_t unix_seconds) {
  constexpr double kMinProtectedWeight = 0.5;  // One report within a half-life.
  std::vector<TraceRecord> records = ListRecords();
  std::ranges::sort(records, {}, &TraceRecord::id);
  std::optional<std::pair<double, uint64_t>> lightest;
  size_t protected_count = 0;
  for (const TraceRecord& record : records) {
    const double weight = GetWeight(record.attributes, unix_seconds, lifetime_seconds_);
    if (weight >= kMinProtectedWeight && protected_count++ < kProtectedTraceCount) continue;
    if (!lightest || weight < lightest->first) lightest = {weight, record.id};
  }
  if (!lightest) return false;
  std::erase_if(members_,
                [&](const Member& member) { return member.record.id == lightest->second; });
  return true;
}

void ReleaseHistory::AddInheritedTraces(std::vector<Trace> traces) {
  std::vector<Member> added;
  for (Trace& trace : traces) {
    if (trace.steps.empty()) continue;
    trace.attributes.report_count =
        std::min(trace.attributes.report_count, kMaxWeightedReportCount);
    Member inherited(std::move(trace));
    inherited.record.is_inherited = true;
    std::erase_if(members_, [&](const Member& member) {
      return member.record.is_inherited && IsCoveredBy(member, inherited);
    });
    const bool is_known = std::ranges::any_of(members_, [&](const Member& member) {
      return !member.record.is_inherited && IsCoveredBy(inherited, member) &&
             IsCorrection(member, inherited);
    });
    if (!is_known) added.push_back(std::move(inherited));
  }
  for (Member& inherited : added) {
    if (members_.size() < kProtectedTraceCount &&
        CountSteps() + inherited.steps.size() <= kMaxTraceSetSteps) {
      InsertMember(std::move(inherited));
    }
  }
}

void ReleaseHistory::ReplaceSteps(std::vector<Trace> traces) {
  for (size_t index = 0; index < std::min(traces.size(), members_.size()); ++index) {
    Member& member = members_[index];
    if (traces[index].steps == member.steps) continue;
    Member mapped(std::move(traces[index]));
    mapped.record.id = member.record.id;
    mapped.record.is_inherited = true;
    member = std::move(mapped);
  }
  std::erase_if(members_, [](const Member& member) { return member.steps.empty(); });
}

void ReleaseHistory::RemoveExpiredTraces(int64_t unix_seconds) {
  std::erase_if(members_, [&](const Member& member) {
    return member.record.attributes.last_report_unix_seconds < unix_seconds - lifetime_seconds_;
  });
}

std::vector<Trace> ReleaseHistory::ListTraces() const {
  std::vector<Trace> traces;
  traces.reserve(members_.size());
  for (const Member& member : members_) traces.push_back({member.steps, member.record.attributes});
  return traces;
}

std::vector<TraceRecord> ReleaseHistory::ListRecords() const {
  std::vector<TraceRecord> records(members_.size());
  std::ranges::transform(members_, records.begin(), &Member::record);
  return records;
}

void ReleaseHistory::SortTraces() {
  std::ranges::stable_sort(members_, std::greater(), [](const Member& member) {
    return member.record.attributes.report_count;
  });
}

size_t ReleaseHistory::CountSteps() const {
  size_t step_count = 0;
  for (const Member& member : members_) step_count += member.steps.size();
  return step_count;
}

uint64_t ReleaseHistory::EstimateMemoryBytes() const {
  uint64_t byte_count = sizeof(*this);
  for (const Member& member : members_) {
    byte_count += sizeof(member) + (member.regions.size() + member.files.size()) * sizeof(uint64_t);
    for (const ProfileStep& step : member.steps) byte_count += sizeof(step) + step.path.size();
  }
  return byte_count;
}

}  // namespace zenith
