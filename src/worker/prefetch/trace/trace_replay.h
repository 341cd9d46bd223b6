// Decides what to prefetch for one job from the traces of one release.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <deque>
#include <memory>
#include <random>
#include <vector>

#include "trace/trace_model.h"

namespace zenith {

// The consequences of an observation.
struct ReplayPlan {
  struct Item {
    uint32_t unit = 0;
    bool is_checkpoint = false;
  };

  std::vector<Item> requested;     // For the kernel's caches, in order.
  std::vector<Item> distant;       // Further ahead; only to be moved across the WAN.
  std::vector<uint32_t> inferred;  // Requested earlier, and now presumed to be used by the job.
  // The content of `requested`, and of what this job had requested of `inferred`.
  uint64_t requested_bytes = 0;
  uint64_t confirmed_bytes = 0;
};

// One job's allowance for unconfirmed chunks.
struct ReplayBudget {
  double available_bytes = 0;
  double spent_bytes = 0;
  double confirmed_bytes = 0;
};

// Units that were requested together. One of them is the checkpoint.
struct ReplayChunk {
  std::vector<uint32_t> units;
  std::optional<uint32_t> checkpoint;  // Reset when the chunk is confirmed.
  uint64_t cost_bytes = 0;
  uint64_t content_bytes = 0;
  uint64_t window_bytes = 0;             // Of the request that it belonged to.
  std::shared_ptr<ReplayBudget> budget;  // Of the job that requested it.
};

// Which units of a model the jobs of a mount have brought into the kernel's caches.
struct ResidentUnits {
  struct Unit {
    std::shared_ptr<ReplayChunk> chunk;  // Null unless the unit was prefetched.
    uint64_t generation = 0;
  };

  std::vector<Unit> units;
  uint64_t generation = 0;      // Increases with each job.
  uint64_t min_generation = 1;  // The kernel has evicted older units.
};

// After each unit that the job touches, this requests the following units on which all matching
// traces agree. The job's use of those is invisible, so each chunk of them has one checkpoint,
// which is left for the job to request. That confirms the chunk and doubles the window.
//
// Unconfirmed chunks are limited by a budget that only the job's progress refills, which bounds
// what wrong traces can cost. journal/trace-replay.md has the measurements. Not thread-safe.
class TraceReplay {
 public:
  // `model` and `resident` must outlive this object. Calls that share `resident`, this one
  // included, must not overlap.
  TraceReplay(const TraceModel& model, ResidentUnits& resident, uint64_t seed);

  // The job has requested `unit`. Appends to `plan`; to plan.distant only if `is_site_cold`.
  void ObserveUnit(uint32_t unit, bool is_site_cold, ReplayPlan& plan);

 private:
  struct UnitState {
    bool is_selected : 1 = false;
    bool is_observed : 1 = false;
    bool is_distant : 1 = false;
  };

  // Returns true if matching_traces_ has changed.
  bool MatchTraces(TraceMask traces);
  bool IsAgreed(uint32_t unit) const;
  bool IsResident(uint32_t unit) const;
  void DetectEviction(uint32_t observed_unit);
  void ConfirmChunk(ReplayChunk& chunk, ReplayPlan& plan);
  void RecordMiss(uint32_t unit);
  void RequestDistantUnits(uint32_t unit, ReplayPlan& plan);
  // Returns the outermost directory of `path` that the job had not been in, with a trailing slash.
  std::string_view EnterDirectories(std::string_view path);
  // Returns the agreed units that were neither selected nor observed, in the `window_bytes` after
  // `unit` and in the run of units under `directory` around it.
  std::vector<uint32_t> SelectUnits(uint32_t unit, uint64_t window_bytes,
                                    std::string_view directory) const;
  void RequestUnits(std::span<const uint32_t> units, uint64_t window_bytes, ReplayPlan& plan);

  const TraceModel& model_;
  ResidentUnits& resident_;
  const uint64_t generation_;
  std::minstd_rand random_;
  std::vector<UnitState> states_;
  std::deque<TraceMask> recent_masks_;
  TraceMask matching_traces_ = 0;
  absl::flat_hash_set<std::string_view> entered_directories_;
  const std::shared_ptr<ReplayBudget> budget_;
  uint64_t progress_bytes_ = 0;
  uint64_t distant_bytes_ = 0;
  uint64_t next_distant_progress_bytes_ = 0;
  uint32_t resident_miss_count_ = 0;
};

}  // namespace zenith
