// Turns the accesses of one job into a trace.
#pragma once

#include <absl/container/node_hash_map.h>

#include <cstdint>
#include <string>
#include <vector>

#include "format/trace.h"
#include "worker/prefetch/access_observer.h"

namespace zenith {

// Before merging, which at least halves the steps of a job that opens many files.
inline constexpr size_t kMaxRecordedSteps = 3 * kMaxProfileSteps;

ProfileStep MakeStep(const Access& access);

// Paths start at the root and have no leading slash. Not thread-safe.
class TraceRecorder {
 public:
  void RecordStep(const ProfileStep& step);

  // True if `read` probably serves one page fault, so that most of it is the kernel's read-ahead.
  bool IsMostlyReadAhead(const ProfileStep& read) const;

  // Merges the adjacent reads of each file, and leaves out repetitions and the lookups that other
  // steps imply.
  Profile BuildSteps() const;

  size_t step_count() const { return steps_.size(); }
  uint64_t memory_bytes() const { return memory_bytes_; }

 private:
  struct PathState {
    uint32_t index = 0;
    uint64_t file_size = 0;
    // The latest run of reads in ascending order.
    uint64_t run_begin_offset = 0;
    uint64_t run_end_offset = 0;
  };
  using PathMap = absl::node_hash_map<std::string, PathState>;

  PathMap states_by_path_;
  std::vector<const PathMap::value_type*> paths_;
  std::vector<TraceSet::Step> steps_;
  uint64_t memory_bytes_ = 0;
};

}  // namespace zenith
