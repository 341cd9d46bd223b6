#include "worker/prefetch/trace/trace_ranking.h"

#include <bit>
#include <cmath>

#include "worker/prefetch/tuning.h"

namespace zenith {
namespace {

// A file is next in order if it skips at most kMaxSkippedFiles or lies at most kMaxReorderedUnits
// back, since threads and read-ahead reorder reads.
constexpr uint32_t kMaxSkippedFiles = 16;
constexpr uint32_t kMaxReorderedUnits = 256;
// A file that a trace lacks costs log2(unit count) plus this many bits.
constexpr double kLackedFileBits = 2;
// The weight that each observation leaves to the earlier ones in `recent_bits`.
constexpr double kDecay = 0.9;
// A trace within this many bits of the leader is a contender. A jump costs at least 8 bits.
constexpr double kMaxContenderBits = 6;
// A trace stays consistent with a job while it lacks at most one in this many observed files.
constexpr uint32_t kReadsPerToleratedMiss = 50;
// A trace this many times as large as the best one describes another kind of job.
constexpr size_t kMaxSizeRatio = 4;
// A jump over less than 1/kMaxPackageFraction of a trace stays within a package.
constexpr double kMaxPackageFraction = 12;
// A job is unordered after this many jumps, unless they are rarer than one per kMaxFilesPerJump.
constexpr uint32_t kMinUnorderedJumpCount = 6;
constexpr uint32_t kMinSparseJumpCount = 24;
constexpr uint32_t kMaxFilesPerJump = 32;
// After this many files in order, the earlier jumps no longer count.
constexpr uint32_t kMinRecoveryFileCount = 96;

}  // namespace

TraceRanking::TraceRanking(const TraceModel& model) : model_(model) {
  for (size_t trace = 0; trace < model.trace_count(); ++trace) {
    const double report_count = std::max(model.GetAttributes(trace).report_count, 1U);
    const double bits = std::log2(static_cast<double>(model.GetOrder(trace).size() + 1)) -
                        std::min(std::log2(report_count), kMaxContenderBits / 2);
    scores_[trace] = {.total_bits = bits, .recent_bits = bits};
  }
}

bool TraceRanking::IsNextInOrder(int trace, uint32_t position,
                                 absl::FunctionRef<bool(uint32_t)> is_hidden) const {
  const uint32_t last_position = scores_[trace].position;
  if (position <= last_position) return last_position - position <= kMaxReorderedUnits;
  uint32_t skipped_count = 0;
  for (const uint32_t unit :
       model_.GetOrder(trace).subspan(last_position, position - last_position)) {
    // Count each skipped file once, by its unit at offset 0.
    const TraceUnit& item = model_.units()[unit];
    const bool is_skipped = item.kind == StepKind::kRead && item.offset == 0 && !is_hidden(unit);
    if (is_skipped && ++skipped_count > kMaxSkippedFiles) return false;
  }
  return true;
}

void TraceRanking::ObserveFile(uint32_t path_index, bool is_miss,
                               absl::FunctionRef<bool(uint32_t)> is_hidden) {
  ++observed_count_;
  for (int trace = 0; trace < static_cast<int>(model_.trace_count()); ++trace) {
    Score& score = scores_[trace];
    double bits = 0;
    if ((model_.GetReaders(path_index) >> trace & 1) == 0) {
      score.is_in_order = false;
      ++score.lacked_count;
      bits = std::log2(static_cast<double>(model_.units().size())) + kLackedFileBits;
    } else {
      const uint32_t position = model_.GetFilePosition(trace, path_index);
      // A miss before `score.position` is out of order: had the job passed it, it would have been
      // predicted.
      score.is_in_order =
          IsNextInOrder(trace, position, is_hidden) && !(is_miss && position < score.position);
      if (position > score.position) ++score.in_order_count;
      const double distance =
          std::abs(static_cast<double>(position) - std::exchange(score.position, position));
      if (!score.is_in_order) {
        bits = std::log2(std::max<double>(distance, kMaxReorderedUnits));
        // A predicted file counts as a jump only if `is_far`, because the report of a replayed job
        // keeps the order of packages but not of their files.
        const bool is_far =
            distance > std::max<double>(
                           static_cast<double>(model_.GetOrder(trace).size()) / kMaxPackageFraction,
                           4 * kMaxReorderedUnits);
        if (is_miss || is_far) ++score.jump_count;
        if (is_miss && is_far) ++score.distant_miss_count;
      }
    }
    if (!score.is_in_order) score.in_order_count = 0;
    if (score.in_order_count >= kMinRecoveryFileCount) {
      score.jump_count = score.distant_miss_count = 0;
      if (trace == leader_) is_unordered_ = false;
    }
    score.total_bits += bits;
    score.recent_bits = kDecay * score.recent_bits + bits;
  }
  const TraceMask earlier_traces = covering_traces_ | 1U << leader_;
  const bool is_uncovered =
      observed_count_ > 1 && (model_.GetReaders(path_index) & earlier_traces) == 0;
  if (const int reader = is_uncovered ? FindBestReader(path_index) : -1; reader >= 0)
    covering_traces_ = earlier_traces | 1U << reader;
  SelectTraces();
  const uint32_t jump_count = scores_[leader_].jump_count;
  is_unordered_ |= jump_count >= (is_sparse_ ? kMinSparseJumpCount : kMinUnorderedJumpCount) &&
                   kMaxFilesPerJump * jump_count >= observed_count_;
}

int TraceRanking::FindCheapestTrace(TraceMask traces, double Score::*bits) const {
  int cheapest = -1;
  for (; traces != 0; traces &= traces - 1) {
    const int trace = std::countr_zero(traces);
    if (cheapest < 0 || scores_[trace].*bits < scores_[cheapest].*bits) cheapest = trace;
  }
  return cheapest;
}

int TraceRanking::FindBestReader(uint32_t path_index) const {
  return FindCheapestTrace(model_.GetReaders(path_index) & eligible_traces_, &Score::recent_bits);
}

void TraceRanking::SelectTraces() {
  const auto select = [this](const auto& is_selected) {
    TraceMask traces = 0;
    for (size_t trace = 0; trace < model_.trace_count(); ++trace) {
      if (is_selected(scores_[trace], model_.GetOrder(trace).size())) traces |= 1U << trace;
    }
    return traces;
  };
  const int best =
      FindCheapestTrace(select([](const Score&, size_t) { return true; }), &Score::total_bits);
  eligible_traces_ = select([&](const Score&, size_t size) {
    return size <= kMaxSizeRatio * model_.GetOrder(best).size();
  });
  const TraceMask consistent_traces = select([&](const Score& score, size_t) {
    return score.lacked_count <= observed_count_ / kReadsPerToleratedMiss;
  });
  leader_ = FindCheapestTrace(consistent_traces & eligible_traces_, &Score::total_bits);
  // Select a union of traces if no trace is consistent, the job is unordered, or `best`, which
  // lacks some files, has a much closer order than `leader_`.
  if (leader_ < 0 || is_unordered_ ||
      scores_[leader_].total_bits > scores_[best].total_bits + kMaxContenderBits) {
    leader_ = is_unordered_ ? best : FindCheapestTrace(eligible_traces_, &Score::recent_bits);
    selection_ = {(eligible_traces_ & covering_traces_) | 1U << best | 1U << leader_};
    return;
  }
  const TraceMask contenders =
      consistent_traces & select([&](const Score& score, size_t) {
        return score.total_bits <= scores_[leader_].total_bits + kMaxContenderBits;
      });
  selection_ = {contenders & eligible_traces_, contenders};
}

}  // namespace zenith
