// A job of a simulated storm, with the prefetcher that runs ahead of it.
#pragma once

#include <deque>
#include <random>

#include "fetch/peer_network.h"
#include "proxy/testing/storm_model.h"

namespace zenith::simulation {

inline constexpr uint64_t kBlockBytes = 40'000;
inline constexpr uint64_t kBlocksPerPack = 50;

// The release has packs 0 to this number, which serve as their own keys.
uint64_t CountPacks(const StormOptions& options);
inline size_t GetBlockIndex(ObjectKey pack, const BlockRange& block) {
  return pack * kBlocksPerPack + block.offset / kBlockBytes;
}

// Reads the packs of its variant in order. Each job cuts them into other runs, as real slices do.
class SimulatedJob {
 public:
  SimulatedJob(const StormOptions& options, uint32_t seed);

  // Consumes the finished fetches, promotes the one that the job waits for, and appends those that
  // now start to `new_fetches`. Returns when to call it again, unless it waits for a fetch.
  std::optional<MonotonicTime> Advance(MonotonicTime now,
                                       std::vector<ScheduledFetchPointer>& new_fetches);
  bool is_finished() const { return next_pack_ == pack_count_ && runs_.empty(); }

 private:
  struct Run {
    ScheduledFetchPointer fetch;
    bool is_started = false;
  };

  void SkipUnreadPacks();
  void AddRun(std::vector<ScheduledFetchPointer>& new_fetches);

  const StormOptions& options_;
  const uint64_t pack_count_;
  std::minstd_rand random_;
  uint64_t variant_ = 0;
  uint64_t next_pack_ = 0;
  uint64_t next_block_ = 0;
  std::deque<Run> runs_;
  uint64_t lookahead_bytes_ = 0;
  bool has_trace_ = false;                             // It arrives with the first block.
  std::optional<MonotonicTime> consumption_end_time_;  // Of the first of `runs_`.
  MonotonicTime idle_time_;                            // When it has consumed the previous run.
};

}  // namespace zenith::simulation
