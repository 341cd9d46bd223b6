#include "worker/prefetch/proof_quota.h"

#include <gtest/gtest.h>

#include <deque>

namespace zenith {
namespace {

constexpr uint64_t kSliceBytes = 2 * kMiB;

struct ReplayResult {
  uint64_t checkpoint_bytes = 0;
  size_t min_lookahead_slice_count = SIZE_MAX;  // After the first 500 slices.
};

// A job reads 5,000 slices in order. Runs of `run_length` slices of small files, whose watches
// prove every block, alternate with such runs of large files.
ReplayResult SimulateReplay(size_t run_length) {
  const PrefetchStream stream{.limits = kOrderedLimits};
  ProofQuota quota;
  ReplayResult result;
  std::deque<std::pair<uint64_t, uint64_t>> slices;  // Their positions and proven bytes.
  size_t slice_count = 0;
  for (int read_count = 0; read_count < 5000; ++read_count) {
    while (stream.GetAvailableBytes() > 0) {
      const uint64_t required_bytes = quota.BeginSlice(stream, false, kSliceBytes);
      const bool is_watched = slice_count++ / run_length % 2 == 0;
      if (!is_watched) result.checkpoint_bytes += required_bytes;
      slices.emplace_back(stream.budget->Spend({kCostPerFetchedByte * kSliceBytes}),
                          is_watched ? kSliceBytes : required_bytes);
      quota.EndSlice(slices.back().second);
    }
    if (read_count >= 500 || slices.empty())
      result.min_lookahead_slice_count = std::min(result.min_lookahead_slice_count, slices.size());
    if (slices.empty()) break;
    stream.budget->Confirm({kCostPerFetchedByte * slices.front().second}, slices.front().first);
    slices.pop_front();
  }
  return result;
}

TEST(ProofQuotaTest, WatchedFilesReplaceTheCheckpointsOfLargeFiles) {
  // A quota of kSteadyProvenPercent for each slice would need over 1,375 slices of checkpoints.
  EXPECT_LT(SimulateReplay(/*run_length=*/4).checkpoint_bytes, 300 * kSliceBytes);
}

TEST(ProofQuotaTest, ALongRunOfLargeFilesKeepsTheLookahead) {
  for (const size_t run_length : {1, 10, 50, 100, 200, 1000}) {
    EXPECT_GE(SimulateReplay(run_length).min_lookahead_slice_count * kSliceBytes,
              kOrderedLimits.initial_bytes / kCostPerFetchedByte)
        << run_length;
  }
}

}  // namespace
}  // namespace zenith
